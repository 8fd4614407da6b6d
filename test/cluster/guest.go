package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/wait"
)

// errInterrupted is the result of a request whose client has died. Its outcome is unknown.
var errInterrupted = errors.New("the host's process has ended")

// Guest is one attachment of an image, whose requests are recorded for the promise checker.
type Guest struct {
	Image    *Image
	Host     *Host
	Recorder *history.Recorder

	owner  string
	origin origin // That of the image when the guest was opened.
	random *rand.Rand
	// lifetime ends when the guest is stopped, loses the image, or its host loses power.
	lifetime context.Context
	cancel   context.CancelFunc
	// mayLoseImage is set once another attachment may have taken the image. Until then every error fails the run.
	mayLoseImage bool
	restoreCount int       // That of the cluster when the guest was opened.
	incomingTime time.Time // When a destination was opened. It is zero for other guests, and after the first sync.
	isSuperseded bool
	isIdle       bool // Suspends the random requests.
	failure      error

	mutex sync.Mutex // Held during a batch of requests.
	// file belongs to the client whose process has fileLifetime.
	file         *client.File
	fileLifetime context.Context
	unsynced     []history.Write
}

// Request is an operation on a run of granules. A sync has no Span.
type Request struct {
	Operation client.Operation
	Span      history.Span
}

// OpenGuest attaches image on host. The guest sends no request by itself until StartLoad.
func (image *Image) OpenGuest(host *Host, options client.OpenOptions) (*Guest, error) {
	c := image.cluster
	connected, fileLifetime, _ := host.WaitForClient(context.Background())
	image.lastEpoch++
	g := &Guest{Image: image, Host: host, owner: fmt.Sprintf("%d.%d", image.ID, image.lastEpoch), random: c.NewRandom(), fileLifetime: fileLifetime, restoreCount: c.restoreCount}
	g.Recorder = c.Journal.NewRecorder(image.describeAttachment(image.lastEpoch))
	g.origin = image.origin
	g.lifetime, g.cancel = context.WithCancel(context.Background())
	if !options.ReadOnly && !image.isShared {
		options.Owner = g.owner
	}
	if options.Incoming {
		g.incomingTime = time.Now()
	}
	host.guests = append(host.guests, g)
	c.LogEvent("open %v", g)
	var err error
	if g.file, err = connected.Open(fileLifetime, image.Name, options); fileLifetime.Err() != nil || errors.Is(err, client.ErrDataLost) && g.precedesRestore() {
		err = errInterrupted
	}
	if err != nil {
		c.LogEvent("the open of %v has failed: %v", g, err)
		g.markEnded()
		return nil, err
	}
	if !options.ReadOnly {
		image.guests, image.writerHandles = append(image.guests, g), append(image.writerHandles, g.Recorder.Handle())
	}
	return g, nil
}

func (g *Guest) String() string { return fmt.Sprintf("guest %s of %v on %v", g.owner, g.Image, g.Host) }

// HasEnded reports whether the guest sends no more requests.
func (g *Guest) HasEnded() bool { return g.lifetime.Err() != nil }

func (g *Guest) markEnded() {
	g.cancel()
	isSelf := func(other *Guest) bool { return other == g }
	g.Host.guests, g.Image.guests = slices.DeleteFunc(g.Host.guests, isSelf), slices.DeleteFunc(g.Image.guests, isSelf)
}

// StartLoad makes the guest send random requests until it ends.
func (g *Guest) StartLoad() {
	maxThinkTime := Choose(g.random, 100*time.Millisecond, 400*time.Millisecond, 2*time.Second)
	syncPercent := Choose(g.random, 5, 30, 70)
	go func() {
		for wait.Sleep(g.lifetime, DrawDuration(g.random, maxThinkTime)) {
			batch := drawBatch(g.random, g.Image)
			if g.random.IntN(100) < syncPercent {
				batch = append(batch, Request{Operation: client.OperationSync})
			}
			if !g.isIdle {
				g.Execute(batch...)
			}
		}
	}()
}

// Execute submits requests together, and reports whether all have succeeded. Mutations must not overlap other requests.
func (g *Guest) Execute(requests ...Request) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.executeLocked(requests...)
}

// Save writes span and syncs.
func (g *Guest) Save(span history.Span) bool {
	return g.Execute(Request{client.OperationWrite, span}, Request{Operation: client.OperationSync})
}

// ReadAll reads and checks every granule.
func (g *Guest) ReadAll() bool {
	var requests []Request
	for index := range uint32(regionCount) {
		requests = append(requests, Request{client.OperationRead, g.Image.getRegion(index)})
	}
	return g.Execute(requests...)
}

func (g *Guest) executeLocked(requests ...Request) bool {
	if g.HasEnded() || !g.handleResult(g.resumeAttachment()) {
		return false
	}
	fileLifetime, results := g.fileLifetime, make(chan error, len(requests))
	var batch []*client.Request
	for _, request := range requests {
		submitted, recordSuccess := g.beginRequest(request)
		submitted.OnComplete = func(_ *client.Request, err error) {
			if err != nil {
				err = fmt.Errorf("%v at offset %d: %w", request.Operation, request.Span.Offset, err)
			} else if fileLifetime.Err() == nil {
				recordSuccess()
			}
			results <- err
		}
		batch = append(batch, submitted)
	}
	g.file.Submit(batch...)
	var firstError error
	for range requests {
		if err := <-results; firstError == nil || err != nil && errors.Is(firstError, client.ErrNoSpace) {
			firstError = err
		}
	}
	return g.handleResult(firstError)
}

func (g *Guest) beginRequest(request Request) (submitted *client.Request, recordSuccess func()) {
	span, recorder := request.Span, g.Recorder
	submitted = &client.Request{Operation: request.Operation, Offset: int64(span.Offset)}
	length := int(span.GranuleCount) * g.Image.granuleSize
	var write history.Write
	switch request.Operation {
	case client.OperationRead:
		read := new(history.Read)
		recorder.BeginRead(read, span)
		submitted.Data = slices.Repeat([]byte{0xee}, length) // The checker rejects a sector that the client leaves as it is.
		return submitted, func() {
			g.origin.translate(span, submitted.Data)
			recorder.EndRead(read, submitted.Data)
		}
	case client.OperationSync:
		return submitted, g.recordSync
	case client.OperationWrite:
		submitted.Data = make([]byte, length)
		write = recorder.BeginWrite(span, submitted.Data)
		if group := g.Image.pendingGroup; group != nil {
			group.recordWrite(g.Image, span, submitted.Data)
		}
	default:
		if submitted.Length = int64(length); span.GranuleCount == granulesPerRegion && !g.Image.isShared {
			submitted.Length = regionStride // A discard of that size frees extents.
		}
		write = recorder.BeginZeroing(span)
	}
	return submitted, func() {
		recorder.AcknowledgeWrite(write)
		if g.unsynced = append(g.unsynced, write); g.Image.isShared {
			g.recordSync() // A completed write to a shared file is saved.
		}
	}
}

// recordSync records the success of a sync. The writes of its own batch have completed before it.
func (g *Guest) recordSync() {
	for _, write := range g.unsynced {
		g.Recorder.SaveWrite(write)
	}
	g.unsynced, g.incomingTime = nil, time.Time{}
}

// resumeAttachment opens the image again if the host's process has restarted.
func (g *Guest) resumeAttachment() error {
	if g.fileLifetime.Err() == nil {
		return nil
	}
	connected, fileLifetime, err := g.Host.WaitForClient(g.lifetime)
	if err != nil {
		return err
	}
	options := client.OpenOptions{Owner: g.owner, Resume: true, ResumeWrites: true}
	if g.Image.isShared {
		options = client.OpenOptions{}
	}
	file, err := connected.Open(fileLifetime, g.Image.Name, options)
	switch {
	case fileLifetime.Err() != nil:
		return errInterrupted
	case err != nil:
		g.fileLifetime = fileLifetime
		return fmt.Errorf("resume: %w", err)
	}
	g.file, g.fileLifetime = file, fileLifetime
	return nil
}

// handleResult reports whether err is a success of a client that is still alive. An error of such a client ends the guest.
func (g *Guest) handleResult(err error) bool {
	if g.fileLifetime.Err() != nil {
		return false
	}
	if errors.Is(err, client.ErrNoSpace) && g.Image.cluster.hasFilledDisk {
		return false // Only that request fails.
	}
	if err != nil {
		g.Image.cluster.LogEvent("%v has failed: %v", g, err)
		g.failure = err
		g.checkFailure()
		if !g.HasEnded() {
			g.markEnded()
			go func() { _ = g.closeFile() }() // It repeats the failure.
		}
	}
	return err == nil
}

func (g *Guest) precedesRestore() bool { return g.restoreCount != g.Image.cluster.restoreCount }

// isRevokedDestination reports whether g has not written yet, and the servers have revoked it for its host's silence.
func (g *Guest) isRevokedDestination() bool {
	return !g.incomingTime.IsZero() && slices.ContainsFunc(CallUntilSuccess(g.Image.cluster, admin.ListEvents, admin.ListEventsRequest{}), func(event admin.Event) bool {
		return event.Subject == g.Image.Name && strings.HasPrefix(event.Cause, string(metadata.CauseSilentDestination)) &&
			event.Time.Sub(g.incomingTime) >= config.NewServer().LeaseTime.Duration // No run has a lower idle_fence_timeout.
	})
}

// checkFailure requires that only lost ownership or a restore has failed the guest.
func (g *Guest) checkFailure() {
	isLoss := errors.Is(g.failure, client.ErrOwnershipLost) || errors.Is(g.failure, client.ErrDataLost)
	if g.failure != nil && (!isLoss || !g.mayLoseImage && !g.precedesRestore() && !g.isRevokedDestination()) {
		g.Image.cluster.Fail("unexpected error: %v: %v", g, g.failure)
	}
}

// Stop shuts the guest down once its requests have completed, without a sync.
func (g *Guest) Stop() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.HasEnded() {
		return
	}
	g.Image.cluster.LogEvent("stop %v", g)
	g.markEnded()
	if g.fileLifetime.Err() == nil && g.handleResult(g.closeFile()) {
		g.recordSync() // Close syncs.
	}
}

func (g *Guest) closeFile() error {
	err := g.file.Close(g.fileLifetime)
	if connected, _, waitError := g.Host.WaitForClient(g.fileLifetime); waitError == nil && g.file.HasAttachment() {
		err = errors.Join(err, connected.Detach(g.fileLifetime, g.Image.Name, g.owner))
	}
	return err
}
