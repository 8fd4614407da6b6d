package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/bench/nodefault"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	testImage history.ImageID = 1
	// blockingPeriod is how long a scenario gives a request that must stay blocked to complete anyway.
	blockingPeriod = time.Second
)

// firstBlock and nextBlocks lie in one extent, and distantBlock in another.
var (
	firstBlock   = history.Span{Offset: 0, FirstGranule: 0, GranuleCount: 1}
	nextBlocks   = history.Span{Offset: 4096, FirstGranule: 1, GranuleCount: 15}
	distantBlock = history.Span{Offset: 512 << 20, FirstGranule: 16, GranuleCount: 1}
)

// scenario scripts one interleaving, and records it for the same checker that
// judges the workloads. The servers reach the first unit through a proxy, so
// that their own I/O and preempts can be delayed while the hosts' I/O is not.
type scenario struct {
	*testcluster.Cluster
	t         *testing.T
	isMutated bool
	injector  *nodefault.Injector

	proxyAddress string
	proxyGate    netfault.Gate
	proxiedBytes atomic.Int64 // Received for the unit.

	journal     *history.Journal
	lastEpoch   history.Epoch
	hostCount   int
	takeovers   []history.Takeover
	relocations []history.Relocation
}

// startScenario starts a cluster with testImage, from a build without disabledProtection if that is set.
func startScenario(t *testing.T, disabledProtection mutation.Protection, unitCount int, leaseTime time.Duration) *scenario {
	s := &scenario{t: t, isMutated: disabledProtection != "", journal: history.OpenJournal(make([]byte, 1<<20))}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	s.requireSuccess(err)
	t.Cleanup(func() { listener.Close() })
	s.proxyAddress = listener.Addr().String()
	options := testcluster.Options{
		UnitCount: unitCount, AgentCount: 1,
		ConfigureUnit: func(unit *config.Unit) { unit.FaultResidueSize = unit.Size },
		ConfigureServer: func(server *config.Server) {
			server.Units[0].Replicas[0].ISCSIAddress, server.LeaseTime.Duration = s.proxyAddress, leaseTime
		},
	}
	if s.isMutated {
		options.Binary = testcluster.BuildBinary(t, "mutation")
		options.Environment = []string{mutation.EnvironmentVariable + "=" + string(disabledProtection)}
	}
	s.Cluster = testcluster.Open(t, options)
	go s.serveProxy(listener)
	s.StartAll()
	s.injector = nodefault.NewInjector(s.Cluster.Cluster, rand.New(rand.NewPCG(1, 1)), log.New(t.Output(), "", log.Lmicroseconds), new(nodefault.Timeline),
		func(context.Context, *localcluster.Node, string) {})
	s.CreateImage(testImage.String(), config.GiB)
	return s
}

func (s *scenario) serveProxy(listener net.Listener) {
	for {
		initiator, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer initiator.Close()
			unit, err := s.proxyGate.DialContext(s.t.Context(), "tcp", s.Units[0].ISCSIAddress)
			if err != nil {
				return
			}
			go func() {
				defer unit.Close()
				_, _ = io.Copy(io.MultiWriter(unit, byteCounter{&s.proxiedBytes}), initiator)
			}()
			_, _ = io.Copy(initiator, unit)
		}()
	}
}

type byteCounter struct{ *atomic.Int64 }

func (c byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

func (s *scenario) requireSuccess(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// attachment is an open image whose requests run in the background.
type attachment struct {
	*load.Attachment
	ctx   context.Context
	epoch history.Epoch
}

// completion is closed when a request ends. Its error, if it is unexpected, is in the journal.
type completion <-chan struct{}

func startRequest(request func() error) completion {
	completed := make(chan struct{})
	go func() {
		defer close(completed)
		_ = request()
	}()
	return completed
}

func (a attachment) startSave(spans ...history.Span) completion {
	return startRequest(func() error { return a.Save(a.ctx, spans...) })
}

func (a attachment) startRead(span history.Span) completion {
	return startRequest(func() error { return a.Read(a.ctx, span) })
}

func (s *scenario) waitFor(requests ...completion) {
	s.t.Helper()
	for _, completed := range requests {
		select {
		case <-completed:
		case <-time.After(testcluster.Timeout):
			s.t.Fatalf("a request did not complete within %v", testcluster.Timeout)
		}
	}
}

// waitUnlessBlocked waits for a request that only a mutated build lets complete at this point.
func (s *scenario) waitUnlessBlocked(request completion) {
	s.t.Helper()
	if s.isMutated {
		s.waitFor(request)
	}
	select {
	case <-request:
	case <-time.After(blockingPeriod):
	}
}

func (s *scenario) newAttachment(image history.ImageID, device load.Device) attachment {
	s.lastEpoch++
	description := history.Attachment{Image: image, Epoch: s.lastEpoch, GranuleSize: 4096, WritableGranuleCount: 17}
	return attachment{load.NewAttachment(device, s.journal, description), s.t.Context(), s.lastEpoch}
}

// openOnAgent attaches image through the agent, and takes it by saving firstBlock.
func (s *scenario) openOnAgent(image history.ImageID) attachment {
	export, err := nbd.Dial(s.t.Context(), nbd.ClientConfig{Network: "unix", Address: s.Agents[0].NBDSocket, ExportName: image.String()})
	s.requireSuccess(err)
	holder := s.newAttachment(image, load.NBDDevice{Client: export})
	s.waitFor(holder.startSave(firstBlock))
	return holder
}

// dialNewHost returns a client in this process, whose direct I/O bypasses the proxy.
func (s *scenario) dialNewHost(settings client.Config) *client.Client {
	s.hostCount++
	settings.Servers, settings.TLS = s.AdminConfig.NFSAddresses, s.NewHostTLSConfig(fmt.Sprint("client", s.hostCount))
	settings.DialUnit = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == s.proxyAddress {
			address = s.Units[0].ISCSIAddress
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	host, err := client.Dial(s.t.Context(), settings)
	s.requireSuccess(err)
	s.t.Cleanup(func() { _ = host.Close(s.t.Context()) }) // The context has ended, so this does not wait.
	return host
}

// dialLoggedInHost returns a new host that has a session with the first unit, and keeps it through an image of its own.
// Once proxyGate has held a request of the leader for 600 ms, the leader gives no host the parameters of a first login there.
func (s *scenario) dialLoggedInHost() *client.Client {
	const ownImage history.ImageID = 100
	s.CreateImage(ownImage.String(), config.MiB)
	testcluster.CallAdmin(s.Cluster, admin.RelocateImage, admin.RelocateImageRequest{Name: ownImage.String(), Unit: s.Units[0].Unit})
	host := s.dialNewHost(client.Config{})
	own := s.openOnHost(host, ownImage, client.OpenOptions{})
	testcluster.WaitUntil(s.t, "the host has written directly to the first unit", func() bool {
		s.waitFor(own.startSave(firstBlock))
		return host.Statistics().DirectWriteBytes > 0
	})
	return host
}

func (s *scenario) openOnNewHost(image history.ImageID, settings client.Config) attachment {
	return s.openWithOptions(image, settings, client.OpenOptions{})
}

func (s *scenario) openDestination(image history.ImageID) attachment {
	return s.openWithOptions(image, client.Config{}, client.OpenOptions{Incoming: true})
}

func (s *scenario) openWithOptions(image history.ImageID, settings client.Config, options client.OpenOptions) attachment {
	return s.openOnHost(s.dialNewHost(settings), image, options)
}

func (s *scenario) openOnHost(host *client.Client, image history.ImageID, options client.OpenOptions) attachment {
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.Timeout)
	defer cancel()
	file, err := host.Open(ctx, image.String(), options)
	s.requireSuccess(err)
	return s.newAttachment(image, load.FileDevice{File: file})
}

func (s *scenario) injectFault(action workload.Action, victim *localcluster.Node) (heal func()) {
	s.t.Helper()
	healFault, err := s.injector.InjectFault(s.t.Context(), action, victim)
	s.requireSuccess(err)
	return func() { s.requireSuccess(healFault()) }
}

// startTakeover makes a new host open image and save span, while holder cannot return its layout.
// The open waits for the holder's fence, so the successor is usable only after the completion.
func (s *scenario) startTakeover(image history.ImageID, holder attachment, span history.Span) (attachment, completion) {
	return s.startTakeoverOnHost(s.dialNewHost(client.Config{}), image, holder, span)
}

func (s *scenario) startTakeoverOnHost(host *client.Client, image history.ImageID, holder attachment, span history.Span) (attachment, completion) {
	device := new(load.FileDevice)
	successor := s.newAttachment(image, device)
	s.takeovers = append(s.takeovers, history.Takeover{Image: image, OldEpoch: holder.epoch, NewEpoch: successor.epoch})
	return successor, startRequest(func() (err error) {
		device.File, err = host.Open(successor.ctx, image.String(), client.OpenOptions{})
		if err != nil {
			s.t.Errorf("the successor's open of %v: %v", image, err)
			return err
		}
		s.journal.Depose(holder.Handle())
		defer s.journal.Supersede(holder.Handle(), span)
		return successor.Save(successor.ctx, span)
	})
}

func (s *scenario) getUnitControls() control.FaultClient {
	return control.FaultClient{MetricsURL: s.Units[0].MetricsURL}
}

func (s *scenario) getUnitCounters() control.Counters {
	counters, err := s.getUnitControls().GetCounters(s.t.Context())
	s.requireSuccess(err)
	return counters
}

func (s *scenario) waitForPendingFence() {
	testcluster.WaitUntil(s.t, "a fence is pending", func() bool {
		return testcluster.CallAdmin(s.Cluster, admin.GetStatus, admin.Empty{}).PendingFenceCount > 0
	})
}

func (s *scenario) checkPromises() (report history.Report) {
	units, err := s.injector.CollectLandings(s.t.Context())
	s.requireSuccess(errors.Join(err, report.CheckJournals(s.journal.Bytes())))
	report.CheckLandings(units, s.takeovers, s.relocations...)
	return report
}

func (s *scenario) requirePromisesKept() {
	s.t.Helper()
	if report := s.checkPromises(); report.Err() != nil {
		s.t.Fatalf("%+v", report)
	}
}
