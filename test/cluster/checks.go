package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// Check is a step of the last phase. It runs without faults, and must return nil within progressTimeout.
type Check struct {
	Name string
	Run  func(*Cluster) error
}

// AddCheck adds a check to this run. It runs once the guests' data has been verified, before the images are deleted.
func (c *Cluster) AddCheck(check Check) { c.addedChecks = append(c.addedChecks, check) }

func (c *Cluster) listChecks() []Check {
	return slices.Concat(
		[]Check{{"the guests continue", checkGuestsContinue}, {"other hosts read the saved data", checkSavedData}, {"no snapshot has changed", checkSnapshots}},
		c.addedChecks,
		[]Check{
			{"the mirrors are equal", checkMirrors},
			{"no write has landed late", checkLandings},
			{"the metadata is consistent", checkMetadata},
			{"deleted images release all space", checkSpaceIsReleased},
			{"the units have no layer left", checkLayersAreReleased},
		})
}

// healAndCheck is the last phase.
func (c *Cluster) healAndCheck() {
	c.LogEvent("heal all faults")
	c.endFaultPhase()
	c.RequireProgress("the last operation", func() {
		WaitUntil(context.Background(), func() bool {
			return len(c.tasks) == 0 && !slices.ContainsFunc(c.Images, func(image *Image) bool { return image.isClaimed })
		})
	})
	c.WaitUntilSettled()
	c.hasFilledDisk = false
	for _, check := range c.listChecks() {
		c.LogEvent("check that %s", check.Name)
		c.RequireProgress("the check that "+check.Name, func() {
			if err := check.Run(c); err != nil {
				c.Fail("check that %s: %v", check.Name, err)
			}
		})
		c.checkJournal()
	}
}

// checkJournal judges all requests so far.
func (c *Cluster) checkJournal() {
	var report history.Report
	if err := errors.Join(report.CheckJournals(c.Journal.Bytes()), describeViolation(report)); err != nil {
		exitWithFailure("%v", err)
	}
}

func describeViolation(report history.Report) error {
	if len(report.Violations) > 0 {
		return fmt.Errorf("violation of %s: %s", report.Violations[0].Promise, report.Violations[0].Detail)
	}
	return report.Err()
}

// checkGuestsContinue also requires that a holder which still works keeps its image.
func checkGuestsContinue(c *Cluster) error {
	for _, image := range c.Images {
		for _, guest := range slices.Clone(image.guests) {
			guest.Save(image.GetSpan(0, 1)) // An error fails the run, unless the guest may have lost the image.
		}
		if holder := image.Holder; holder.ReadAll() && holder.Save(image.GetSpan(0, 1)) {
			if _, err := image.TakeOver(c.chooseOtherHost(image.random, holder.Host)); !errors.Is(err, client.ErrInUse) {
				return fmt.Errorf("a second guest beside %v was not refused with ErrInUse", holder)
			}
		}
	}
	return nil
}

// checkSavedData has every host read and write every image.
func checkSavedData(c *Cluster) error {
	for _, image := range c.Images {
		for index, host := range c.Hosts {
			image.StopGuests()
			guest, err := image.TakeOver(host)
			if err != nil {
				return fmt.Errorf("open %v on %v: %w", image, host, err)
			}
			if !guest.ReadAll() || !guest.Save(image.GetSpan(uint32(index%regionCount)*granulesPerRegion, 1)) {
				return fmt.Errorf("%v cannot read and write", guest)
			}
		}
		image.StopGuests()
	}
	return nil
}

func checkMirrors(c *Cluster) error {
	c.WaitUntilHealthy()
	// The leader may be zeroing freed space, which reaches the replicas at different times.
	WaitUntil(context.Background(), func() bool { return CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).UnzeroedBytes == 0 })
	for _, replicas := range c.Units {
		if err := compareDigests(func() []uint32 { return c.computeDigests(replicas) }); err != nil {
			return fmt.Errorf("replicas %v: %w", replicas, err)
		}
	}
	return nil
}

// compareDigests returns nil only for equal digests. The replicas are read in sequence while the leader's archive and
// the maintenance of layers can write, so a difference is an error once no digest has changed for pollInterval.
func compareDigests(readDigests func() []uint32) error {
	var previous []uint32
	for digests := readDigests(); slices.Min(digests) != slices.Max(digests); previous, digests = digests, readDigests() {
		if slices.Equal(digests, previous) {
			return fmt.Errorf("the digests are %x", digests)
		}
		time.Sleep(pollInterval)
	}
	return nil
}

func (c *Cluster) computeDigests(replicas []*Node) []uint32 {
	digests := make([]uint32, len(replicas))
	for index, replica := range replicas {
		c.RequireSuccess(replica.CallDaemon(http.MethodGet, control.DigestPath, nil, &digests[index]))
	}
	return digests
}

func checkLandings(c *Cluster) error {
	var records []history.UnitRecord
	for _, replica := range c.ListReplicas() {
		records = append(records, history.UnitRecord{Name: replica.Name, Unit: replica.UnitName, Landings: replica.listLandings()})
	}
	var report history.Report
	if report.CheckLandings(records, nil, c.relocations...); report.LandingCount == 0 {
		return errors.New("the units have recorded nothing")
	}
	return describeViolation(report)
}

func checkMetadata(c *Cluster) error {
	if report := CallUntilSuccess(c, admin.CheckClusterDeeply, admin.Empty{}); !report.IsConsistent {
		return fmt.Errorf("'fencefs check --deep' reports %q", report.Problems)
	}
	return nil
}

func checkSpaceIsReleased(c *Cluster) error {
	for _, image := range slices.Clone(c.Images) {
		image.Delete()
	}
	WaitUntil(context.Background(), func() bool {
		status := CallUntilSuccess(c, admin.GetStatus, admin.Empty{})
		return status.AllocatedBytes == 0 && status.UnzeroedBytes == 0
	})
	return nil
}
