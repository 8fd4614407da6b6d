package writeback

import (
	"errors"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

func TestSecondFailureKeepsARegrant(t *testing.T) {
	var s State
	s.RequireRecovery()
	require.Equal(t, []bool{s.MustRecover(), s.MustRegrant()}, []bool{true, false})
	s.ChangeEpoch(true)
	s.RequireRecovery()
	require.Equal(t, []bool{s.MustRecover(), s.MustRegrant()}, []bool{true, true})
	s.ChangeEpoch(false)
	require.Equal(t, []bool{s.MustRecover(), s.MustRegrant()}, []bool{true, false})
	s.EndRecovery()
	require.Equal(t, s, State{})
}

func TestRejectionOutlastsARecovery(t *testing.T) {
	var s State
	cause, retryTime := errors.New("disk is full"), time.Unix(100, 0)
	s.Reject(cause, retryTime)
	s.RequireRecovery()
	s.Mediate()
	s.EndRecovery()
	require.ErrorIs(t, s.GetRejection(), cause)
	require.Equal(t, []bool{s.IsRejected(), s.IsMediated(), s.IsSaveDue(retryTime), s.IsSaveDue(retryTime.Add(1))}, []bool{true, true, false, true})
	s.ResetRoute()
	require.NoError(t, s.GetRejection())
	require.Equal(t, []bool{s.IsRejected(), s.IsMediated(), s.IsSaveDue(retryTime.Add(1))}, []bool{false, false, false})
}
