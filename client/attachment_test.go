package client_test

import (
	"context"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

var (
	guestOptions = client.OpenOptions{Guest: true, GuestID: "vm", Owner: "vm"}
	// holdingConfig keeps completed writes in the client until a sync or a recall.
	holdingConfig = client.Config{HoldTimeout: time.Hour}
)

func TestLiveMembers(t *testing.T) {
	runOnCluster(t, preventFences, map[string]func(*testing.T, *testcluster.Cluster){
		"IdleGuestKeepsItsImage":       testIdleGuestKeepsItsImage,
		"ReaderAfterFenceTakesNothing": testReaderAfterFenceTakesNothing,
		"EndedMemberIsSyncedAtOpen":    testEndedMemberIsSyncedAtOpen,
		"DetachedOwnerStaysLive":       testDetachedOwnerStaysLive,
		"HolderIsWriteThrough":         testHolderIsWriteThrough,
		"ImplicitDestination":          testImplicitDestination,
		"MoveGivesImageBack":           testMoveGivesImageBack,
		"ForcedChangesRevoke":          testForcedChangesRevoke,
		"UnknownOwnerCannotResume":     testUnknownOwnerCannotResume,
	})
}

func TestSilentMembers(t *testing.T) {
	runOnCluster(t, nil, map[string]func(*testing.T, *testcluster.Cluster){
		"GuestOpenFencesOldGuest":       testGuestOpenFencesOldGuest,
		"EmptySyncNeedsALiveKey":        testEmptySyncNeedsALiveKey,
		"ReturningGuestRevokesTool":     testReturningGuestRevokesTool,
		"EndedGuestReplaysAfterTool":    testEndedGuestReplaysAfterTool,
		"DestinationBesideSilentSource": testDestinationBesideSilentSource,
	})
}

func startGuest(t *testing.T, cluster *testcluster.Cluster, settings client.Config) (*testHost, testFile) {
	host := startHost(t, cluster, settings)
	return host, host.openWithOptions(host.createFile(imageOptions), guestOptions)
}

// newAgentConfig is for a client whose users outlive it until hasEnded is set.
func newAgentConfig(t *testing.T, hasEnded *atomic.Bool) client.Config {
	return client.Config{
		Instance: "agent", RetentionDirectory: t.TempDir(), HoldTimeout: time.Hour,
		IsOwnerLive: func(context.Context, uint64, string) bool { return !hasEnded.Load() },
	}
}

func listRevocations(cluster *testcluster.Cluster, image string) []admin.Event {
	return slices.DeleteFunc(testcluster.CallAdmin(cluster, admin.ListEvents, admin.ListEventsRequest{}), func(event admin.Event) bool {
		return event.Kind != "revocation" || event.Subject != image
	})
}

func testIdleGuestKeepsItsImage(t *testing.T, cluster *testcluster.Cluster) {
	host, guest := startGuest(t, cluster, client.Config{})
	for _, otherHost := range []*testHost{host, startHost(t, cluster, client.Config{})} {
		for _, options := range []client.OpenOptions{{}, {Guest: true, GuestID: "vm"}} {
			file := otherHost.openWithOptions(guest.Name(), options)
			file.requireData(0, make([]byte, blockSize))
			require.ErrorIs(t, file.tryWrite(0, secondData), fs.ErrPermission)
			require.ErrorIs(t, file.Truncate(newContext(t), 0), client.ErrInUse)
			if !file.IsReadOnly() {
				t.Errorf("an open with %+v beside a live guest is writable", options)
			}
		}
		for _, options := range []client.OpenOptions{{RequireWritable: true}, {Exclusive: true}} {
			_, err := otherHost.Open(newContext(t), guest.Name(), options)
			require.ErrorIs(t, err, client.ErrInUse)
		}
	}
	guest.save(0, firstData)
	if events := listRevocations(cluster, guest.Name()); len(events) > 0 {
		t.Errorf("revocations are %+v, expected none", events)
	}
}

// After a replay the client holds the layout without its stateid, and the reader's request is the first to need it.
func testReaderAfterFenceTakesNothing(t *testing.T, cluster *testcluster.Cluster) {
	host, guest := startGuest(t, cluster, holdingConfig)
	guest.write(0, firstData)
	host.fence()
	guest.sync()
	host.openFile(guest.Name()).requireData(0, firstData)
	if reads := host.Statistics().MediatedReadBytes; reads > 0 {
		t.Errorf("%d bytes were read through the server, expected the holder's layout to serve them", reads)
	}
	guest.save(32*mebibyte, secondData)
}

func testEndedMemberIsSyncedAtOpen(t *testing.T, cluster *testcluster.Cluster) {
	var hasEnded atomic.Bool
	settings, wasAsked := newAgentConfig(t, &hasEnded), make(chan struct{}, 1)
	isOwnerLive := settings.IsOwnerLive
	settings.IsOwnerLive = func(ctx context.Context, id uint64, owner string) bool {
		select {
		case wasAsked <- struct{}{}:
		default:
		}
		return isOwnerLive(ctx, id, owner)
	}
	host := startHost(t, cluster, settings)
	for _, next := range []*testHost{host, startHost(t, cluster, client.Config{})} {
		guest := host.openWithOptions(host.createFile(imageOptions), guestOptions)
		guest.write(0, firstData)
		hasEnded.Store(true)
		for len(wasAsked) > 0 {
			<-wasAsked
		}
		closeResult := make(chan error, 1)
		go func() {
			<-wasAsked // The embedder closes the File only once the open is waiting.
			closeResult <- guest.Close(t.Context())
		}()
		successor := next.openWithOptions(guest.Name(), client.OpenOptions{Guest: true, RequireWritable: true})
		require.NoError(t, <-closeResult)
		successor.requireData(0, firstData)
		successor.save(0, secondData)
	}
	if rejoinCount := host.Statistics().RejoinCount; rejoinCount > 0 {
		t.Errorf("the host was fenced %d times, expected 0", rejoinCount)
	}
}

func testDetachedOwnerStaysLive(t *testing.T, cluster *testcluster.Cluster) {
	host, guest := startGuest(t, cluster, newAgentConfig(t, new(atomic.Bool)))
	guest.write(0, firstData)
	host.crash()
	host.connect()
	_, err := startHost(t, cluster, client.Config{}).Open(newContext(t), guest.Name(), client.OpenOptions{Guest: true, RequireWritable: true})
	require.ErrorIs(t, err, client.ErrInUse)
	resumed := host.openWithOptions(guest.Name(), client.OpenOptions{Owner: "vm", Resume: true})
	resumed.save(blockSize, secondData)
	resumed.requireData(0, firstData)
}

func testHolderIsWriteThrough(t *testing.T, cluster *testcluster.Cluster) {
	for _, settings := range []client.Config{holdingConfig, {HoldTimeout: time.Hour, DisableDirectIO: true}} {
		_, source := startGuest(t, cluster, settings)
		other := startHost(t, cluster, client.Config{})
		source.save(0, firstData)
		source.write(0, secondData)
		destination, observer := other.openDestination(source.Name()), other.openReadOnly(source.Name())
		observer.requireData(0, secondData)

		source.write(0, thirdData)
		observer.requireData(0, thirdData)
		source.write(64*mebibyte+1, firstData[:100]) // A part of a sector, in a new extent.
		observer.requireData(64*mebibyte+1, firstData[:100])
		require.NoError(t, source.WriteZeroes(newContext(t), 0, blockSize))
		observer.requireData(0, make([]byte, blockSize))

		require.NoError(t, destination.Close(newContext(t)))
		seed, actual := byte(0), make([]byte, blockSize)
		testcluster.WaitUntil(t, "the source holds its writes again", func() bool {
			seed++
			source.write(0, newRandomBytes(seed, blockSize))
			_, err := observer.ReadAt(actual, 0)
			return err == nil && !slices.Equal(actual, newRandomBytes(seed, blockSize))
		})
	}
}

func testImplicitDestination(t *testing.T, cluster *testcluster.Cluster) {
	_, source := startGuest(t, cluster, client.Config{})
	other := startHost(t, cluster, client.Config{})
	otherGuest := other.openWithOptions(source.Name(), client.OpenOptions{Guest: true, GuestID: "another", MayBeIncoming: true})
	require.ErrorIs(t, otherGuest.tryWrite(0, firstData), client.ErrInUse)
	destination := other.openWithOptions(source.Name(), client.OpenOptions{Guest: true, GuestID: "vm", MayBeIncoming: true})
	source.save(0, firstData)
	destination.save(0, secondData)
	require.ErrorIs(t, source.Sync(newContext(t)), client.ErrOwnershipLost)
}

func testMoveGivesImageBack(t *testing.T, cluster *testcluster.Cluster) {
	host, source := startGuest(t, cluster, client.Config{})
	other := startHost(t, cluster, client.Config{})
	for _, hasEnded := range []bool{true, false} {
		source.save(0, firstData)
		destination := other.openDestination(source.Name())
		destination.save(blockSize, secondData)
		require.ErrorIs(t, source.tryWrite(0, thirdData), client.ErrOwnershipLost)
		if hasEnded {
			require.NoError(t, destination.Close(newContext(t)))
		}
		if _, err := cluster.TryCLI("image", "move", source.Name(), "--to", host.name); err == nil {
			t.Error("a move without --force has succeeded after the destination's write")
		}
		require.ErrorIs(t, source.tryWrite(0, thirdData), client.ErrOwnershipLost)
		cluster.RunCLI("image", "move", source.Name(), "--to", host.name, "--force")
		source.save(0, thirdData)
		if !hasEnded {
			require.ErrorIs(t, destination.tryRead(), client.ErrOwnershipLost)
		}
	}
}

func testForcedChangesRevoke(t *testing.T, cluster *testcluster.Cluster) {
	for _, getArguments := range []func(name string) []string{
		func(name string) []string {
			return []string{"image", "resize", name, "--size", "1MiB", "--allow-shrink"}
		},
		func(name string) []string { return []string{"image", "rename", name, name + "-renamed"} },
		func(name string) []string { return []string{"image", "delete", name} },
	} {
		_, guest := startGuest(t, cluster, client.Config{})
		guest.save(0, firstData)
		arguments := getArguments(guest.Name())
		if _, err := cluster.TryCLI(arguments...); err == nil || !strings.Contains(err.Error(), "--force") {
			t.Fatalf("%q returned %v, expected a refusal that names --force", arguments, err)
		}
		guest.save(0, secondData)
		cluster.RunCLI(append(arguments, "--force")...)
		if guest.tryRead() == nil || guest.Sync(newContext(t)) == nil || guest.tryWrite(0, thirdData) == nil {
			t.Errorf("a request succeeded after %q with --force", arguments)
		}
		if events := listRevocations(cluster, guest.Name()); len(events) != 1 || !strings.Contains(events[0].Cause, "operator") {
			t.Errorf("revocations after %q are %+v, expected one by the operator", arguments, events)
		}
	}
}

func testUnknownOwnerCannotResume(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{})
	name := host.createFile(imageOptions)
	_, err := host.Open(newContext(t), name, client.OpenOptions{Owner: "vm", Resume: true, Guest: true})
	require.ErrorIs(t, err, client.ErrOwnershipLost)
	_, err = host.Open(newContext(t), name, client.OpenOptions{Guest: true, ExpectedID: 1})
	if attachments := testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: name}).Attachments; err == nil || len(attachments) > 0 {
		t.Errorf("an open with a wrong ExpectedID returned %v, and left the attachments %v", err, attachments)
	}
}

// The old guest still reaches the units, and the new one only reads.
func testGuestOpenFencesOldGuest(t *testing.T, cluster *testcluster.Cluster) {
	host, old := startGuest(t, cluster, client.Config{})
	old.save(0, firstData)
	host.serverGate.Hold()
	successor := startHost(t, cluster, client.Config{}).openWithOptions(old.Name(), guestOptions)
	successor.requireData(0, firstData)

	old.write(0, secondData)
	waitForSync := old.start(client.Request{Operation: client.OperationSync})
	testcluster.WaitUntil(t, "the unit refuses the key", func() bool { return host.Statistics().RejoinCount > 0 })
	host.serverGate.Release()
	require.ErrorIs(t, waitForSync(), client.ErrOwnershipLost)
	successor.requireData(0, firstData)
}

func testEmptySyncNeedsALiveKey(t *testing.T, cluster *testcluster.Cluster) {
	host, hasLayout := startGuest(t, cluster, client.Config{})
	hasLayout.save(0, firstData)
	hasNoLayout := host.openWithOptions(host.createFile(imageOptions), guestOptions)
	onlyReads := host.openWithOptions(host.createFile(imageOptions), guestOptions)
	onlyReads.requireData(0, make([]byte, blockSize))
	host.serverGate.Hold()
	hasLayout.sync() // A unit is proof enough.

	other := startHost(t, cluster, client.Config{})
	var waits []func() error
	for _, old := range []testFile{hasLayout, hasNoLayout} {
		other.openWithOptions(old.Name(), guestOptions)
		waits = append(waits, old.start(client.Request{Operation: client.OperationSync}))
	}
	other.openWithOptions(onlyReads.Name(), guestOptions).write(blockSize, secondData)
	host.serverGate.Release()
	for _, waitForSync := range waits {
		require.ErrorIs(t, waitForSync(), client.ErrOwnershipLost)
	}
	require.ErrorIs(t, onlyReads.tryRead(), client.ErrOwnershipLost)
}

func testReturningGuestRevokesTool(t *testing.T, cluster *testcluster.Cluster) {
	host, guest := startGuest(t, cluster, holdingConfig)
	guest.save(0, firstData)
	guest.write(0, secondData)
	host.isolate()
	tool := startHost(t, cluster, client.Config{}).openFile(guest.Name())
	tool.requireData(0, firstData)
	host.reconnect()
	guest.sync()
	require.ErrorIs(t, tool.tryRead(), client.ErrOwnershipLost)
	require.ErrorIs(t, tool.tryWrite(0, thirdData), client.ErrOwnershipLost)
	guest.requireData(0, secondData)
}

func testEndedGuestReplaysAfterTool(t *testing.T, cluster *testcluster.Cluster) {
	var hasEnded atomic.Bool
	host, guest := startGuest(t, cluster, newAgentConfig(t, &hasEnded))
	unobserved := host.openWithOptions(host.createFile(imageOptions), guestOptions)
	taken := host.openWithOptions(host.createFile(imageOptions), guestOptions)
	for _, file := range []testFile{guest, taken} {
		file.save(0, firstData)
		file.write(0, secondData)
	}
	unobserved.write(0, secondData)
	host.crash()
	hasEnded.Store(true)
	other := startHost(t, cluster, client.Config{})
	reader, writer := other.openFile(guest.Name()), other.openFile(taken.Name())

	host.connect()
	for _, tool := range []testFile{reader, writer} {
		host.openReadOnly(tool.Name()) // It waits for the first attempt to replay.
		tool.requireData(0, firstData)
	}
	writer.save(blockSize, thirdData)
	_, err := host.Open(newContext(t), taken.Name(), client.OpenOptions{Owner: "vm", Resume: true})
	require.ErrorIs(t, err, client.ErrOwnershipLost)
	writer.requireData(0, firstData)

	require.NoError(t, reader.Close(newContext(t)))
	observer, actual := other.openReadOnly(guest.Name()), make([]byte, blockSize)
	testcluster.WaitUntil(t, "the write is replayed", func() bool {
		_, err := observer.ReadAt(actual, 0)
		return err == nil && slices.Equal(actual, secondData)
	})
	other.openFile(unobserved.Name()).requireData(0, secondData)
}

func testDestinationBesideSilentSource(t *testing.T, cluster *testcluster.Cluster) {
	host, source := startGuest(t, cluster, holdingConfig)
	source.write(0, firstData)
	host.isolate()
	destination := startHost(t, cluster, client.Config{}).openDestination(source.Name())
	host.reconnect()
	source.sync()
	source.write(blockSize, secondData) // Its replay has made it write-through.
	destination.requireData(0, slices.Concat(firstData, secondData))
	destination.save(0, thirdData)
}

func TestHolderRevokesAnExpiredDestination(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, ConfigureServer: func(server *config.Server) {
		server.LeaseTime, server.IdleFenceTimeout = server.RecallTimeout, server.RecallTimeout
	}})
	_, source := startGuest(t, cluster, client.Config{})
	other := startHost(t, cluster, client.Config{})
	destination := other.openDestination(source.Name())
	other.isolate()
	testcluster.WaitUntil(t, "a write of the holder revokes the destination", func() bool {
		source.write(0, firstData)
		return len(listRevocations(cluster, source.Name())) > 0
	})
	other.reconnect()
	require.ErrorIs(t, destination.tryWrite(0, secondData), client.ErrOwnershipLost)
	testcluster.WaitUntil(t, "the metric counts the revocation", func() bool {
		response, err := http.Get(cluster.Servers[0].MetricsURL)
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return strings.Contains(string(metrics), `fencefs_server_revocations_total{cause="destination silent for idle_fence_timeout"} 1`)
	})
}

// A client with Config.IsOwnerLive sends no release, like one whose release has failed.
func TestRemoveReleasesAnEndedMember(t *testing.T) {
	var isLive atomic.Bool
	isLive.Store(true)
	host := startHost(t, startOneUnit(t), client.Config{IsOwnerLive: func(context.Context, uint64, string) bool { return isLive.Load() }})
	file := host.openFileAs(host.createFile(imageOptions), "vm")
	file.save(0, firstData)
	require.NoError(t, file.Close(newContext(t)))
	require.ErrorIs(t, host.Remove(newContext(t), file.Name()), client.ErrInUse)
	isLive.Store(false)
	require.NoError(t, host.Remove(newContext(t), file.Name()))
}
