package adminapi

import (
	"errors"
	"net/http"
	"slices"

	"github.com/fencefs/fencefs/internal/admin"
)

// isRemedy reports whether the change at path must succeed while no unit can store the archive (safety rule 16): it adds,
// revives or gives up a unit or a server. A restore that undoes one loses no data.
func isRemedy(path string) bool {
	switch path {
	case admin.AddUnit.Path, admin.AddExternalUnit.Path, admin.DrainUnit.Path, admin.RemoveUnit.Path, admin.RecheckUnit.Path,
		admin.AddUnitReplica.Path, admin.RemoveUnitReplica.Path, admin.AddServer.Path, admin.AcknowledgeDisk.Path,
		admin.FenceHost.Path, admin.ProtectBackup.Path:
		return true
	default:
		return slices.Contains(healingPaths, path)
	}
}

// isNotFound reports whether err says that a name does not exist. A caller that repeats a deletion takes that for its success.
func isNotFound(err error) bool {
	refusal, isRefusal := errors.AsType[*admin.Error](err)
	return isRefusal && refusal.StatusCode == http.StatusNotFound
}
