package cluster

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server"
	"github.com/fencefs/fencefs/internal/server/restore"
)

// loseAllServers erases every server at one instant, whatever other faults are active, and restores from the archive.
func loseAllServers(t *Task) {
	if mutation.IsDisabled(mutation.StartArchive) || t.isLosingServers {
		return
	}
	t.isLosingServers = true
	defer func() { t.isLosingServers = false }()
	if !WaitUntil(t.faultPhase, func() bool { return !slices.ContainsFunc(t.Servers, func(n *Node) bool { return n.isClaimed }) }) {
		return
	}
	for range t.Servers {
		t.ClaimNode(t.Servers...)
	}
	// A healthy archive lags by a millisecond. This leaves the leader with changes that some or all archives lack.
	restoreLinks := t.CutLinks(t.Servers, Choose(t.Random, nil, t.ListReplicas(), t.ListReplicas(), Choose(t.Random, t.Units...)))
	t.Sleep(DrawDuration(t.Random, 5*time.Second))
	t.EraseServers()
	restoreLinks()
	t.HoldFault()
	t.RestoreServers(Choose(t.Random, t.Servers...))
	t.Sleep(DrawDuration(t.Random, 10*time.Second))
}

// EraseServers cuts the power of all servers, and gives them empty disks.
func (c *Cluster) EraseServers() {
	for _, n := range c.Servers {
		n.CutPower()
	}
	for _, n := range c.Servers {
		n.ReplaceDisk(n.NewEmptyDisk())
	}
}

// RestoreServers repeats `fencefs server restore` on founder until it succeeds, and starts all servers.
// Its only flag names the replicas whose disks were replaced, which the fault model allows only beside a current mirror, and the targets of rebuilds.
func (c *Cluster) RestoreServers(founder *Node) {
	c.restoreCount++
	WaitUntil(context.Background(), func() bool {
		var options restore.Options
		for _, replica := range c.ListReplicas() {
			if replica.hasReplacedDisk || c.isRebuildTarget(replica) {
				options.LostReplicas = append(options.LostReplicas, replica.Name)
			}
		}
		err := founder.RunRestore(options)
		if err != nil {
			time.Sleep(2 * time.Second)
		}
		return err == nil
	})
	c.restoreCount++
	for _, n := range c.Servers {
		n.Start()
	}
}

// RunRestore runs `fencefs server restore` without a backup, on a server that is down.
func (n *Node) RunRestore(options restore.Options) error { return n.RunRestoreOf(nil, options) }

// RunRestoreOf is RunRestore with a backup, unless that is nil.
func (n *Node) RunRestoreOf(backup io.Reader, options restore.Options) error {
	runServer, result := n.run, make(chan error)
	n.run = func(p *Process) error {
		settings := config.NewServer()
		result <- p.runDaemon(pki.RoleServer, &settings, &settings.Node, func(node *daemon.Node) error {
			plan, err := server.Restore(p.Context, settings, node, backup, options)
			n.restoreNotes = plan.Notes
			n.cluster.LogEvent("restore on %v with %+v: notes %q, error: %v", n, options, plan.Notes, err)
			return err
		})
		<-p.Context.Done()
		return nil
	}
	n.Start()
	err := <-result
	n.Kill()
	n.run = runServer
	return err
}

// growMetadata creates and renames empty images with long names, so that the archive takes snapshots and grows.
func growMetadata(t *Task) {
	var names []string
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			for range t.Random.IntN(60) {
				name := t.CreateEmptyImage()
				if t.Random.IntN(4) == 0 {
					if _, err := CallAdmin(t.Cluster, admin.RenameImage, admin.RenameImageRequest{Name: name, NewName: name + "r"}); err != nil {
						continue // Either name may exist.
					}
					name += "r"
				}
				names = append(names, name)
			}
		})
	}
	group.Wait()
	t.AddCheck(Check{"every created or renamed image exists", func(c *Cluster) error {
		listed := c.listImageNames()
		if index := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(listed, name) }); index >= 0 {
			return fmt.Errorf("image %s is missing", names[index])
		}
		return nil
	}})
}

// CreateEmptyImage returns the name of a new image, which takes about 0.5 KiB of metadata.
func (c *Cluster) CreateEmptyImage() string {
	request := c.newEmptyImageRequest()
	CallUntilSuccess(c, admin.CreateImage, request)
	return request.Name
}

func (c *Cluster) newEmptyImageRequest() admin.CreateImageRequest {
	c.emptyImageCount++
	return admin.CreateImageRequest{Name: fmt.Sprintf("%0200d", c.emptyImageCount), SizeBytes: imageSize, Verifier: c.emptyImageCount}
}

func (c *Cluster) listImageNames() (names []string) {
	for _, image := range CallUntilSuccess(c, admin.ListImages, admin.ListImagesRequest{}) {
		names = append(names, image.Name)
	}
	return names
}
