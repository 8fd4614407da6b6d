package testcluster

import (
	"regexp"
	"slices"

	"github.com/fencefs/fencefs/internal/admin"
)

var machineWarningPattern = regexp.MustCompile(`has a slow disk|its disk is slow|has room for`)

// ListClusterWarnings returns the warnings of status, without those about the speed and the free space of the test machine's disk.
func ListClusterWarnings(status admin.Status) []string {
	return slices.DeleteFunc(slices.Clone(status.Warnings), machineWarningPattern.MatchString)
}
