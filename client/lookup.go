package client

import "context"

// LookUpID returns the File.ID of the file or image that name denotes now.
func (c *Client) LookUpID(ctx context.Context, name string) (uint64, error) {
	attributes, err := c.resolvePath(ctx, name)
	if err != nil {
		return 0, newPathError("look up", name, err)
	}
	return uint64(attributes.File), nil
}
