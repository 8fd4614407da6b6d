package nbd

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// The metadata contexts of QEMU's dirty bitmaps (docs/interop/nbd.rst in QEMU).
const (
	bitmapContextPrefix  = "qemu:dirty-bitmap:"
	firstBitmapContextID = allocationContextID + 1
	stateDirty           = 1 << 0
)

// BitmapExports is Exports of which some have dirty bitmaps.
type BitmapExports interface {
	// ListBitmaps returns the names of the bitmaps of an export.
	ListBitmaps(ctx context.Context, export string) ([]string, error)
	// OpenBitmap precedes OpenDevice. The client is shown the text of an error.
	OpenBitmap(ctx context.Context, export, name string) (Bitmap, error)
}

// Bitmap tells which blocks of an export have changed.
type Bitmap interface {
	// ListRuns describes a non-empty prefix of the given range.
	ListRuns(ctx context.Context, offset, length int64) ([]Run, Errno)
	// GetIdentity distinguishes the bitmap from any other that has had its name and export name.
	GetIdentity() string
	Close()
}

// Run is a range of a Bitmap.
type Run struct {
	Length  int64
	IsDirty bool
}

// matchBitmaps returns the bitmaps that queries select. A listing also accepts a namespace, and no query, for all of them.
func (h *handshake) matchBitmaps(ctx context.Context, export string, queries []string, isList bool) ([]string, error) {
	exports, hasBitmaps := h.exports.(BitmapExports)
	listsAll := isList && (len(queries) == 0 || slices.Contains(queries, "qemu:") || slices.Contains(queries, bitmapContextPrefix))
	if !hasBitmaps || !listsAll && !slices.ContainsFunc(queries, func(query string) bool { return strings.HasPrefix(query, bitmapContextPrefix) }) {
		return nil, nil
	}
	names, err := exports.ListBitmaps(ctx, export)
	return slices.DeleteFunc(names, func(name string) bool { return !listsAll && !slices.Contains(queries, bitmapContextPrefix+name) }), err
}

func (h *handshake) openBitmaps(ctx context.Context, export string) error {
	h.closeBitmaps() // Those of a failed option.
	for _, name := range h.bitmapNames {
		bitmap, err := h.exports.(BitmapExports).OpenBitmap(ctx, export, name)
		if err != nil {
			return fmt.Errorf("open context %q: %w", bitmapContextPrefix+name, err)
		}
		h.bitmaps = append(h.bitmaps, bitmap)
	}
	return nil
}

func listIdentities(bitmaps []Bitmap) (identities []string) {
	for _, bitmap := range bitmaps {
		identities = append(identities, bitmap.GetIdentity())
	}
	return identities
}

func (h *handshake) closeBitmaps() {
	for _, bitmap := range h.bitmaps {
		bitmap.Close()
	}
	h.bitmaps = nil
}
