package cli_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// The rebuild cannot copy a block that is corrupt on the primary, so the replaced replica has its only intact copy.
func TestReplacedCopyOfACorruptBlockIsKept(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"log", "ring"} {
		t.Run(engine, func(t *testing.T) {
			o := newOperator(t, testcluster.Options{
				ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2, SpareSlotCount: 2, HealingTimeout: time.Hour,
				ConfigureUnit: func(unit *config.Unit) { unit.StoreEngine = engine },
			})
			getStatus := func() admin.Status { return testcluster.CallAdmin(o.Cluster, admin.GetStatus, admin.Empty{}) }
			waitForSecondary := func(name string) {
				testcluster.WaitUntil(t, name+" is in sync", func() bool {
					replicas := getStatus().Units[0].Replicas
					return replicas[1].Name == name && replicas[1].IsInSync
				})
			}
			waitForWarning := func() {
				testcluster.WaitUntil(t, "unit0b keeps its copy", func() bool {
					if strings.Contains(o.RunCLI("events"), "erased") {
						t.Fatal("the only intact copy of the block has been erased")
					}
					return slices.ContainsFunc(getStatus().Warnings, func(warning string) bool {
						return strings.HasPrefix(warning, "slot unit0b may have the only intact copy")
					})
				})
			}
			data := generateData(1, mebibyte)
			o.importImage("vm1", "unit0", data)
			primary, _ := o.getReplicas()
			o.corruptImageBlock(t, primary, 7)
			o.RunCLI("disk", "fail", "unit0b")
			waitForSecondary("spare0")
			time.Sleep(3 * time.Second) // The slot's watcher polls once a second.
			waitForWarning()

			o.RunCLI("disk", "restore", "unit0b")
			o.RunCLI("disk", "fail", "spare0")
			waitForSecondary("unit0b")
			requireImageContents(t, o.CLI, "vm1", data)
		})
	}
}
