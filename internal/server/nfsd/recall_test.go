package nfsd

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func getRecallSequence(callback nfsv4.CbCompound4args) uint32 {
	recall := callback.Argarray[1].(*nfsv4.NfsCbArgop4_OP_CB_LAYOUTRECALL).Opcblayoutrecall.CloraRecall
	return recall.(*nfsv4.Layoutrecall4_LAYOUTRECALL4_FILE).LorLayout.LorStateid.Seqid
}

func TestRecallReachesAClientThatDiscardedGrants(t *testing.T) {
	_, address := startCluster(t)
	holder, writer := mount(t, address), mount(t, address)
	for _, counts := range []struct{ used, discarded int }{{0, 1}, {9, 1}, {5, 20}} {
		_, grant := holder.acquireLayout()
		expected := grant.LogrStateid.Seqid + 1
		for index := range counts.used + counts.discarded {
			reply := holder.run(newLookup("file"), newLayoutGet(grant.LogrStateid, nil))
			if index < counts.used {
				expected = getLastResult[*nfsv4.NfsResop4_OP_LAYOUTGET](reply).Oplayoutget.(*nfsv4.Layoutget4res_NFS4_OK).LogrResok4.LogrStateid.Seqid + 1
			}
		}
		var highest atomic.Uint32 // One above the server's number.
		holder.answerCallback.Store(new(func(callback nfsv4.CbCompound4args) nfsv4.Nfsstat4 {
			sequence := getRecallSequence(callback)
			highest.Store(max(highest.Load(), sequence))
			if sequence == highest.Load()-1 {
				t.Errorf("a recall has the layout's current sequence number %d", sequence)
			}
			switch {
			case sequence > expected:
				return nfsv4.NFS4ERR_DELAY
			case sequence < expected:
				return nfsv4.NFS4ERR_OLD_STATEID
			default:
				return nfsv4.NFS4ERR_NOMATCHING_LAYOUT
			}
		}))
		require.NoError(t, <-writer.startWrite("new"))
	}
}

func TestRecallDoesNotOvertakeAPendingGrant(t *testing.T) {
	_, address := startCluster(t)
	holder, writer := mount(t, address), mount(t, address)
	_, grant := holder.acquireLayout()
	holder.run(newLookup("file"), newLayoutGet(grant.LogrStateid, nil))
	holder.answerCallback.Store(new(func(nfsv4.CbCompound4args) nfsv4.Nfsstat4 {
		time.Sleep(500 * time.Millisecond) // Linux waits for the referring call.
		return nfsv4.NFS4ERR_DELAY
	}))
	outcome := writer.startWrite("new")
	for range 3 {
		expectEqual(t, "sequence number of the recall", getRecallSequence(<-holder.callbacks), grant.LogrStateid.Seqid+2)
	}
	holder.callbackStatus.Store(int32(nfsv4.NFS4ERR_NOMATCHING_LAYOUT))
	holder.answerCallback.Store(nil)
	require.NoError(t, <-outcome)
}

func TestSlowAnswerReleasesALayoutOnceTheSlotOfItsGrantIsUnused(t *testing.T) {
	_, address := startCluster(t)
	holder, writer := mount(t, address), mount(t, address)
	_, grant := holder.acquireLayout()
	firstSlot := holder.sequence
	holder.sequence.SaSlotid, holder.sequence.SaSequenceid = 1, 0
	holder.run(newLookup("file"), newLayoutGet(grant.LogrStateid, nil))
	holder.sequence = firstSlot
	holder.answerCallback.Store(new(func(nfsv4.CbCompound4args) nfsv4.Nfsstat4 {
		time.Sleep(referringCallWait)
		return nfsv4.NFS4ERR_NOMATCHING_LAYOUT
	}))
	outcome := writer.startWrite("new")
	for count := range int32(4) {
		testcluster.WaitUntil(t, "the server asks for a SEQUENCE", func() bool { return holder.slotRecallCount.Load() > count })
		holder.sequence.SaHighestSlotid = uint32(min(1, 3-count)) // Only the last one shows that the grant has arrived.
		holder.sequence.SaSequenceid++
		holder.send(nfsv4.NFS4_OK, &nfsv4.NfsArgop4_OP_SEQUENCE{Opsequence: holder.sequence})
	}
	require.NoError(t, <-outcome)
	holder.acquireLayout() // A fenced client would get none.
}

func TestAnswerThatMayPrecedeAGrantReleasesNothing(t *testing.T) {
	_, address := startCluster(t)
	holder, writer := mount(t, address), mount(t, address)
	_, grant := holder.acquireLayout()
	holder.answerCallback.Store(new(func(nfsv4.CbCompound4args) nfsv4.Nfsstat4 {
		time.Sleep(500 * time.Millisecond) // Linux stops waiting for the referring call.
		return nfsv4.NFS4ERR_NOMATCHING_LAYOUT
	}))
	outcome := writer.startWrite("new")
	for sequence := uint32(0); sequence < grant.LogrStateid.Seqid+3; {
		select {
		case callback := <-holder.callbacks:
			sequence = getRecallSequence(callback)
		case err := <-outcome:
			t.Fatalf("the conflicting write ended with error %v while the grant was in transit", err)
		}
	}
	holder.callbackStatus.Store(int32(nfsv4.NFS4ERR_NOMATCHING_LAYOUT))
	holder.answerCallback.Store(nil)
	require.NoError(t, <-outcome)
}

func TestSlowAnswerReleasesOnlyAcknowledgedGrants(t *testing.T) {
	_, address := startCluster(t)
	holder, writer := mount(t, address), mount(t, address)
	_, grant := holder.acquireLayout()
	firstSlot := holder.sequence
	holder.sequence.SaSlotid, holder.sequence.SaSequenceid = 1, 0 // This slot is not reused.
	holder.run(newLookup("file"), newLayoutGet(grant.LogrStateid, nil))
	holder.sequence = firstSlot
	holder.answerCallback.Store(new(func(nfsv4.CbCompound4args) nfsv4.Nfsstat4 {
		time.Sleep(referringCallWait)
		return nfsv4.NFS4ERR_NOMATCHING_LAYOUT
	}))
	holder.run(newLookup("file"), newLayoutReturn(grant.LogrStateid)) // Its sequence number precedes the second grant.
	outcome := writer.startWrite("new")
	recalled := grant.LogrStateid
	for range 3 {
		select {
		case callback := <-holder.callbacks:
			recalled.Seqid = getRecallSequence(callback)
		case err := <-outcome:
			t.Fatalf("the conflicting write ended with error %v while the second grant was in transit", err)
		}
	}
	holder.run(newLookup("file"), newLayoutReturn(recalled))
	for range 5 {
		select {
		case <-holder.callbacks:
		case err := <-outcome:
			require.NoError(t, err)
			return
		}
	}
	t.Fatal("the recall is still repeated after a return that acknowledges every grant")
}

// expectEarlyDelay requires that a request ends with NFS4ERR_DELAY before its time in the queue is over.
func expectEarlyDelay(t *testing.T, outcome <-chan error) {
	t.Helper()
	select {
	case err := <-outcome:
		if !errors.Is(err, nfs.Error(nfsv4.NFS4ERR_DELAY)) {
			t.Fatalf("error = %v, expected NFS4ERR_DELAY", err)
		}
	case <-time.After(companion.MaxWait - 2*time.Second):
		t.Fatal("the request keeps its slot while a recall cannot reach its sender")
	}
}

func (c *testClient) reconnectAfterFailover(t *testing.T, cluster *testcluster.Cluster, address string) {
	cluster.GetLeader().Kill()
	testcluster.WaitUntil(t, "a new leader answers", func() bool {
		c.attach(dialFrom(t, "127.0.0.1", address))
		_, err := c.trySend()
		return err == nil
	})
}

func TestRequestDoesNotWaitForItsSendersMissingBackChannel(t *testing.T) {
	cluster, address := startCluster(t)
	c := mount(t, address)
	c.acquireLayout()
	c.reconnectAfterFailover(t, cluster, address)
	expectEarlyDelay(t, c.startRequest(newLookup("file"), newSetAttribute(nfsv4.FATTR4_SIZE, 0, 0)))
}

func TestRefusedRecallEndsAQueuedRequestOnAnotherFile(t *testing.T) {
	_, address := startCluster(t)
	draining, other := mount(t, address), mount(t, address)
	draining.acquireLayout()
	other.run(newOpen("other", shareDirect, 0, &nfsv4.Createhow4_UNCHECKED4{}), newSetAttribute(nfsv4.FATTR4_SIZE, 0, base.BlockSize), newLayoutGet(currentStateID, nil))
	queued := draining.startRequest(newLookup("other"), newWrite(anonymousStateID, 0, "a"))
	<-other.callbacks
	draining.isDraining.Store(true)
	outcome := other.startWrite("b")
	expectEarlyDelay(t, queued)
	draining.callbackStatus.Store(int32(nfsv4.NFS4ERR_NOMATCHING_LAYOUT))
	draining.isDraining.Store(false)
	require.NoError(t, <-outcome)
}

func TestUndeliveredRecallDoesNotDelayACompletedWrite(t *testing.T) {
	cluster, address := startCluster(t)
	c, file := mount(t, address), newLookup("file")
	open, _ := c.acquireLayout()
	request := c.newRequest(file, newWrite(open, 2*base.BlockSize, "a"))
	c.send(nfsv4.NFS4_OK, request...)
	c.reconnectAfterFailover(t, cluster, address)

	// The recall of the truncater's own layout shows that the truncation is queued.
	truncater := mount(t, address)
	truncater.run(file, newLayoutGet(truncater.openFile(0), func(a *nfsv4.Layoutget4args) { a.LogaOffset, a.LogaLength = base.BlockSize, base.BlockSize }))
	truncater.startRequest(file, newSetAttribute(nfsv4.FATTR4_SIZE, 0, 0))
	<-truncater.callbacks
	c.send(nfsv4.NFS4_OK, request...)
}
