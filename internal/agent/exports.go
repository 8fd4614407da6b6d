package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"unicode/utf8"

	"github.com/fencefs/fencefs/internal/nbd"
)

const (
	// tagSeparator divides an export name into image and tag. No path contains it.
	tagSeparator = "//"
	maxTagLength = 64
)

// exports implements nbd.Exports for one connection.
type exports struct {
	attachments *attachmentTable
	peer        process
	opened      *attachment
}

func (e *exports) ListNames(ctx context.Context) ([]string, error) {
	entries, err := e.attachments.cluster.ReadDirectory(ctx, "")
	var names []string
	for _, entry := range entries {
		if !entry.IsDirectory {
			names = append(names, entry.Name)
		}
	}
	return names, err
}

func (e *exports) GetSize(ctx context.Context, name string) (int64, error) {
	key, err := e.parseName(name)
	if err != nil {
		return 0, err
	}
	// NBD_OPT_INFO must agree with a following NBD_OPT_GO, which would use this file.
	if file := e.attachments.findOpenFile(key); file != nil {
		return file.Size(), nil
	}
	info, err := e.attachments.cluster.Stat(ctx, key.Image)
	return info.Size, explainMissingImage(key.Image, err)
}

func (e *exports) OpenDevice(_ context.Context, name string) (nbd.Device, error) {
	key, err := e.parseName(name)
	if err != nil {
		return nil, err
	}
	if e.opened, err = e.attachments.addConnection(key); err != nil {
		return nil, explainMissingImage(key.Image, err)
	}
	return newDevice(e.opened), nil
}

func (e *exports) parseName(name string) (attachmentKey, error) {
	image, tag, _ := strings.Cut(name, tagSeparator)
	switch {
	case image == "":
		return attachmentKey{}, errors.New("export name is empty; use the name of an image")
	case !utf8.ValidString(name):
		return attachmentKey{}, fmt.Errorf("export name %.255q is not UTF-8", name)
	case len(tag) > maxTagLength:
		return attachmentKey{}, fmt.Errorf("export name has a tag of %d bytes, the limit is %d", len(tag), maxTagLength)
	}
	return attachmentKey{Image: image, Peer: e.peer, Tag: tag}, nil
}

func explainMissingImage(image string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("image %.255q does not exist; see `fencefs image list`", image)
	}
	return err
}
