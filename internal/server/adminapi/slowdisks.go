package adminapi

import (
	"fmt"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
)

// flushPart is one part of the time of a flush. The primary's disk works in parallel with the other two.
type flushPart struct {
	label, description string
	seconds            float64
}

// splitFlushTime returns no part for a third-party unit, and only the first without a mirror.
func splitFlushTime(unit admin.Unit) (parts []flushPart) {
	for _, primary := range unit.Replicas {
		if !primary.IsPrimary || unit.IsExternal {
			continue
		}
		parts = append(parts, flushPart{"primary_disk", "the local disk", primary.DiskFlushSeconds})
		for _, secondary := range unit.Replicas {
			if !secondary.IsPrimary {
				parts = append(parts, flushPart{"mirror_link", "the mirror link", primary.MirrorLinkSeconds},
					flushPart{"secondary_disk", "the secondary's disk", secondary.DiskFlushSeconds})
			}
		}
	}
	return parts
}

func listSlowDiskWarnings(units []admin.Unit) (warnings []string) {
	for _, unit := range units {
		for _, replica := range unit.Replicas {
			if !replica.IsDiskSlow {
				continue
			}
			parts := convertSlice(splitFlushTime(unit), func(part flushPart) string { return fmt.Sprintf("%.1f ms on %s", 1000*part.seconds, part.description) })
			warnings = append(warnings, fmt.Sprintf("replica %s has a slow disk: a flush of unit %s takes %s", replica.Name, unit.Name, strings.Join(parts, ", ")))
		}
	}
	return warnings
}
