package adminapi

import (
	"iter"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
)

func isInPage(page admin.Page, name string) bool {
	return name > page.After && strings.HasPrefix(name, page.Prefix)
}

func isPageFull(itemCount int, limit uint32) bool { return limit != 0 && itemCount >= int(limit) }

// filterItems returns the first limit items that are selected, or all of those if limit is 0.
func filterItems[Item any](items []Item, limit uint32, isSelected func(Item) bool) []Item {
	items = slices.DeleteFunc(items, func(item Item) bool { return !isSelected(item) })
	if isPageFull(len(items), limit) {
		return items[:limit]
	}
	return items
}

// scanImagePage iterates over the selected images of a page, and reads no name before or after it.
func (l leader) scanImagePage(page admin.Page, isSelected func(metadata.File) bool) iter.Seq2[string, metadata.File] {
	return func(yield func(string, metadata.File) bool) {
		imageCount := 0
		for name, file := range l.state.ScanNames(metadata.RootID, max(page.Prefix, page.After)) {
			if !strings.HasPrefix(name, page.Prefix) || isPageFull(imageCount, page.Limit) {
				return
			}
			if isInPage(page, name) && file.Type == metadata.TypeRegular && isSelected(file) {
				if imageCount++; !yield(name, file) {
					return
				}
			}
		}
	}
}
