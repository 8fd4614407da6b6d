package unit

import (
	"slices"

	"github.com/fencefs/fencefs/internal/unit/control"
)

// recordOmission stores the request in the state file, whose space is reserved.
func (u *unit) recordOmission(request *control.OmissionRequest) error {
	return u.changeAsPrimary(request.Stamp, func() error {
		// Earlier statuses share the old slice.
		omissions := slices.Clone(u.state.Shared.Omissions)
		index := slices.IndexFunc(omissions, func(other control.Omission) bool { return other.TargetTag == request.TargetTag })
		if index < 0 {
			omissions = append(omissions, request.Omission)
		} else {
			omissions[index].RelocationNumber = max(omissions[index].RelocationNumber, request.RelocationNumber)
		}
		u.state.Shared.Omissions = omissions
		u.version++
		return nil
	})
}
