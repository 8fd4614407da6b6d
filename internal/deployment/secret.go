package deployment

import "github.com/fencefs/fencefs/internal/pki"

// RotateSecret replaces the servers' secret, and returns the paths of their copies.
func (d Directory) RotateSecret(description *Description) (paths []string, err error) {
	err = pki.RotateSecret(d.joinPath(secretFileName))
	if err != nil {
		return nil, err
	}
	for _, server := range description.Servers {
		err = d.copySecret(server.Name)
		if err != nil {
			return paths, err
		}
		paths = append(paths, d.joinPath(server.Name, secretFileName))
	}
	return paths, nil
}

func (d Directory) copySecret(serverName string) error {
	secret, err := pki.LoadSecret(d.joinPath(secretFileName))
	if err != nil {
		return err
	}
	return secret.Save(d.joinPath(serverName, secretFileName))
}
