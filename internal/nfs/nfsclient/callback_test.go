package nfsclient

import (
	"slices"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/require"
)

// The fore channel is tested against real servers, by the tests of package client.

type recallRecorder struct {
	Handler
	recalls []Recall
}

func (r *recallRecorder) RecallLayout(recall Recall) { r.recalls = append(r.recalls, recall) }

func runCallback(t *testing.T, arguments []byte) ([]Recall, []byte, error) {
	var recorder recallRecorder
	connection := Connection{config: Config{Handler: &recorder}}
	reply, err := connection.handleCallback(t.Context(), &oncrpc.Request{Procedure: nfs.CompoundProcedure, Arguments: arguments})
	return recorder.recalls, reply, err
}

var testRecall = Recall{File: 7, Range: base.FileRange{Start: 4096, End: 12288}, StateID: StateID{3, [12]byte{9}}}

// encodeTestRecall uses the codec generated from the RFC, not this package's.
func encodeTestRecall(t testing.TB) []byte {
	arguments, err := nfs.Marshal(&nfsv4.CbCompound4args{Minorversion: 1, Argarray: []nfsv4.NfsCbArgop4{
		&nfsv4.NfsCbArgop4_OP_CB_SEQUENCE{Opcbsequence: nfsv4.CbSequence4args{
			CsaSequenceid:         5,
			CsaReferringCallLists: []nfsv4.ReferringCallList4{{RclReferringCalls: make([]nfsv4.ReferringCall4, 2)}},
		}},
		&nfsv4.NfsCbArgop4_OP_CB_LAYOUTRECALL{Opcblayoutrecall: nfsv4.CbLayoutrecall4args{
			CloraType: nfs.LayoutTypeSCSI,
			CloraRecall: &nfsv4.Layoutrecall4_LAYOUTRECALL4_FILE{LorLayout: nfsv4.LayoutrecallFile4{
				LorFh: nfs.EncodeFilehandle(testRecall.File), LorOffset: 4096, LorLength: 8192,
				LorStateid: nfsv4.Stateid4{Seqid: 3, Other: testRecall.StateID.Other},
			}},
		}},
	}})
	require.NoError(t, err)
	return arguments
}

func TestRecallIsDeliveredOnlyIfComplete(t *testing.T) {
	arguments := encodeTestRecall(t)
	if recalls, _, err := runCallback(t, arguments); err != nil || !slices.Equal(recalls, []Recall{testRecall}) {
		t.Errorf("got recalls %v and error %v, expected %v", recalls, err, testRecall)
	}
	for length := range arguments {
		if recalls, _, err := runCallback(t, arguments[:length]); err == nil || len(recalls) > 0 {
			t.Errorf("a callback cut to %d bytes gave recalls %v and error %v", length, recalls, err)
		}
	}
}

func TestCallbackMustStartWithItsOnlySequence(t *testing.T) {
	sequence := &nfsv4.NfsCbArgop4_OP_CB_SEQUENCE{}
	for expected, operations := range map[nfsv4.Nfsstat4][]nfsv4.NfsCbArgop4{
		nfsv4.NFS4ERR_OP_NOT_IN_SESSION: {&nfsv4.NfsCbArgop4_OP_CB_RECALL{}},
		nfsv4.NFS4ERR_SEQUENCE_POS:      {sequence, sequence},
		nfsv4.NFS4ERR_OP_ILLEGAL:        {sequence, &nfsv4.NfsCbArgop4_OP_CB_ILLEGAL{}},
	} {
		arguments, err := nfs.Marshal(&nfsv4.CbCompound4args{Minorversion: minorVersion, Argarray: operations})
		require.NoError(t, err)
		_, reply, err := runCallback(t, arguments)
		require.NoError(t, err)
		var result nfsv4.CbCompound4res
		if require.NoError(t, nfs.Unmarshal(reply, &result)); result.Status != expected {
			t.Errorf("status is %v, expected %v", nfs.Error(result.Status), nfs.Error(expected))
		}
	}
}

func FuzzCallback(f *testing.F) {
	f.Add(encodeTestRecall(f))
	f.Fuzz(func(t *testing.T, arguments []byte) {
		_, reply, err := runCallback(t, arguments)
		var result nfsv4.CbCompound4res
		if decodeError := nfs.Unmarshal(reply, &result); err == nil && result.Status == nfsv4.NFS4_OK && decodeError != nil {
			t.Errorf("reply %x: %v", reply, decodeError)
		}
	})
}
