package cluster

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
)

func bindCall[Request any](endpoint admin.Endpoint[Request, admin.Empty], request Request) func(*Cluster) error {
	return func(c *Cluster) error {
		_, err := CallAdmin(c, endpoint, request)
		return err
	}
}

// racingCommands act on one image and its only snapshot, which the claims of the random operations never allow at one time.
var racingCommands = map[string]func(*Cluster) error{
	"clone":    bindCall(admin.CloneSnapshot, admin.CloneSnapshotRequest{Name: "image@old", CloneNames: []string{"clone"}}),
	"delete":   bindCall(admin.DeleteSnapshot, admin.SnapshotRequest{Name: "image@old"}),
	"rollback": bindCall(admin.RollBackImage, admin.SnapshotRequest{Name: "image@old", Force: true}),
	"snapshot": bindCall(admin.CreateSnapshots, admin.CreateSnapshotsRequest{Names: []string{"image@new"}}),
}

// Without a fault, a command has taken effect if and only if it has succeeded.
func raceCommands(c *Cluster, first, second string, delay time.Duration) {
	image := c.createModelFile("image", 64<<10)
	c.RequireSuccess(image.resize(3 << 20))
	old := image.createSnapshot("old")
	image.save(client.OperationWrite, 32<<10, 64<<10, 2)
	image.save(client.OperationWrite, 2<<20, 64<<10, 3)
	hasSucceeded := map[string]bool{}
	var group sync.WaitGroup
	for _, name := range []string{first, second} {
		group.Go(func() {
			err := racingCommands[name](c)
			hasSucceeded[name] = hasSucceeded[name] || err == nil
		})
		time.Sleep(delay)
	}
	group.Wait()
	c.LogEvent("%s, and %v later %s: %v", first, delay, second, hasSucceeded)
	if !hasSucceeded[first] && !hasSucceeded[second] {
		c.Fail("both commands have failed")
	}

	var files []*modelFile
	if !hasSucceeded["delete"] {
		files = append(files, old)
	}
	if hasSucceeded["snapshot"] {
		snapshot := &modelFile{c, "image@new", image.expected}
		if hasSucceeded["rollback"] && bytes.Equal(snapshot.readAll(), old.expected) {
			snapshot.expected = old.expected
		}
		files = append(files, snapshot)
	}
	if files = append(files, image); hasSucceeded["rollback"] {
		image.expected = old.expected
	}
	if hasSucceeded["clone"] {
		files = append(files, &modelFile{c, "clone", old.expected})
	}
	deleteInOrder(files...)
}

func TestRacingCommandsOnOneSnapshot(t *testing.T) {
	MarkParallel(t)
	names := slices.Sorted(maps.Keys(racingCommands))
	for _, first := range names {
		t.Run(first, func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{ReplicaCounts: []int{2}}, func(c *Cluster) {
				for _, second := range names {
					for delay := time.Duration(0); delay < 10*time.Millisecond; delay += 1300 * time.Microsecond {
						c.RequireProgress("the race", func() { raceCommands(c, first, second, delay) })
					}
				}
			})
		})
	}
}

// The image has more extents and bytes than one step of a rollback or a cleanup takes.
func TestRollbackAndCleanupOfALargeImageSurviveCrashes(t *testing.T) {
	const extentCount, extentStride = 1200, 2 << 20
	MarkParallel(t)
	for seed := range *seedCount / 12 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			MarkParallel(t)
			hooks := deployment.Hooks{ConfigureUnit: func(unit *config.Unit) { unit.Size = 3 * config.GiB }}
			Run(t, Options{Seed: seed, ReplicaCounts: []int{2}, Hooks: hooks}, func(c *Cluster) {
				random, image := c.NewRandom(), &modelFile{Cluster: c, name: "image"}
				callOnce(c, admin.CreateImage, admin.CreateImageRequest{Name: image.name, SizeBytes: extentCount * extentStride, ExtentSizeBytes: 1 << 20})
				writeExtents := func(count int, value byte) {
					file := image.open(c.Hosts[0], client.OpenOptions{})
					for index := range count {
						_, err := file.WriteAt(slices.Repeat([]byte{value}, base.BlockSize), int64(index)*extentStride)
						c.RequireSuccess(err)
					}
					image.close(file)
				}
				verifyExtents := func(m *modelFile, count int, value byte) {
					file, actual := m.open(c.Hosts[1], client.OpenOptions{ReadOnly: true}), make([]byte, base.BlockSize)
					for index := range extentCount {
						if index == count {
							value = 0
						}
						_, err := file.ReadAt(actual, int64(index)*extentStride)
						if c.RequireSuccess(err); bytes.Count(actual, []byte{value}) != len(actual) {
							c.Fail("extent %d of %s has %d, expected %d", index, m.name, actual[0], value)
						}
					}
					m.close(file)
				}
				runWithCrashes := func(run func()) {
					defer c.DelayLinks(c.Servers, c.ListReplicas(), 100*time.Millisecond)() // The steps then outlast several crashes.
					var group sync.WaitGroup
					group.Go(run)
					for range 4 {
						victim := Choose(random, c.FindLeader(), c.Units[0][0], c.Units[0][1])
						if time.Sleep(DrawDuration(random, 1500*time.Millisecond)); victim != nil {
							victim.CutPower()
							victim.Start()
						}
						c.WaitUntilHealthy()
					}
					c.RequireProgress("the command", group.Wait)
				}

				writeExtents(extentCount/2, 1)
				first := image.createSnapshot("first")
				writeExtents(extentCount, 2)
				second := image.createSnapshot("second")
				writeExtents(extentCount, 3)
				runWithCrashes(func() { CallUntilSuccess(c, admin.RollBackImage, admin.SnapshotRequest{Name: first.name}) })
				verifyExtents(image, extentCount/2, 1)
				writeExtents(extentCount/4, 1)
				runWithCrashes(func() { deleteUntilAbsent(c, admin.DeleteSnapshot, admin.SnapshotRequest{Name: first.name}) })
				verifyExtents(second, extentCount, 2)
				runWithCrashes(func() { deleteUntilAbsent(c, admin.DeleteSnapshot, admin.SnapshotRequest{Name: second.name}) })
				c.RequireProgress("the release of the later extents", func() {
					WaitUntil(context.Background(), func() bool {
						return CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).AllocatedBytes <= extentCount/2<<20
					})
				})
				verifyExtents(image, extentCount/2, 1)
				image.delete()
			})
		})
	}
}

// A copy is an ordinary image, so a guest can write it after any step of the spread. No clone may have that write.
func TestClonesOfASpreadSnapshotEqualItAfterCrashesAndWritesToACopy(t *testing.T) {
	MarkParallel(t)
	for seed := range *seedCount / 6 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{Seed: seed, ReplicaCounts: []int{2, 2, 2}}, func(c *Cluster) {
				c.RequireProgress("the script", func() { spreadWithFaults(c, int(seed%4)) })
			})
		})
	}
}

func spreadWithFaults(c *Cluster, writeStep int) {
	random, template := c.NewRandom(), c.createModelFile("template", oddSize)
	snapshot := template.createSnapshot("a")
	template.save(client.OperationWrite, 0, 64<<10, 2)
	listCopies := func() []string {
		return slices.DeleteFunc(c.listImageNames(), func(name string) bool { return !strings.HasPrefix(name, "template.a.") })
	}
	var written *client.File
	for step, isDone := 0, false; !isDone; step++ {
		var crash sync.WaitGroup
		if victim := Choose(random, c.FindLeader(), Choose(random, c.ListReplicas()...)); victim != nil && step < 8 {
			crash.Go(func() {
				time.Sleep(DrawDuration(random, 30*time.Millisecond))
				victim.CutPower()
				victim.Start()
			})
		}
		progress, err := CallAdmin(c, admin.SpreadSnapshot, admin.NameRequest{Name: snapshot.name})
		crash.Wait()
		c.WaitUntilHealthy()
		isDone = progress.IsDone || written != nil && err != nil && strings.Contains(err.Error(), "is not known to equal")
		if copies := listCopies(); step >= writeStep && written == nil && len(copies) > 0 {
			changed := &modelFile{c, copies[0], slices.Clone(snapshot.expected)}
			written = changed.open(c.Hosts[0], client.OpenOptions{})
			changed.execute(written, client.OperationWrite, base.BlockSize, 2<<20, 3) // It stays unsynced.
		}
	}
	c.WaitUntilSettled() // A unit that has just crashed refuses a clone.
	var files []*modelFile
	for index := range 6 {
		files = append(files, snapshot.createClone(fmt.Sprint("clone", index)))
		files[index].save(client.OperationWrite, index*base.SectorSize, base.BlockSize, 4)
	}
	template.close(written)
	for _, name := range listCopies() {
		deleteUntilAbsent(c, admin.DeleteSnapshot, admin.SnapshotRequest{Name: admin.JoinSnapshotName(name, "a")})
		deleteUntilAbsent(c, admin.DeleteImage, admin.DeleteImageRequest{Name: name, Force: true})
	}
	deleteInOrder(append([]*modelFile{snapshot, template}, files...)...)
}
