package unit_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

const sectorsPerBlock = base.BlockSize / base.SectorSize

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if err == nil || !errors.Is(err, expected) && err.Error() != expected.Error() {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

// session is an initiator that addresses the unit in 4 KiB blocks, each filled with one byte value.
type session struct {
	*initiator.Session
	t   testing.TB
	key base.Key
}

func newLoginConfig(process *unittest.Process, key base.Key) initiator.Config {
	return initiator.Config{
		InitiatorName:  unittest.GetInitiatorName(key),
		TargetName:     unittest.TargetName,
		Portals:        []string{process.Settings.ISCSIAddress},
		ISID:           iscsi.NewISID(key),
		CHAP:           initiator.CHAP{Name: "test", Secret: unittest.CHAPSecret},
		SilenceTimeout: testcluster.Timeout,
	}
}

func logInWith(t testing.TB, config initiator.Config, key base.Key) session {
	t.Helper()
	opened, err := initiator.Login(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return session{opened, t, key}
}

func requireLoginError(t testing.TB, config initiator.Config, expected iscsi.LoginStatus) {
	t.Helper()
	_, err := initiator.Login(t.Context(), config)
	requireError(t, err, expected)
}

func getPrimary(u *unittest.Unit) *unittest.Process { return u.Processes[u.Record.PrimaryIndex] }

func logIn(t testing.TB, u *unittest.Unit, key base.Key) session {
	t.Helper()
	return logInWith(t, newLoginConfig(getPrimary(u), key), key)
}

func registerKey(t testing.TB, u *unittest.Unit, key base.Key) session {
	t.Helper()
	s := logIn(t, u, key)
	require.NoError(t, s.Register(t.Context(), key))
	return s
}

func reserveUnit(t testing.TB, u *unittest.Unit) session {
	t.Helper()
	leader := registerKey(t, u, base.LeaderKey(u.Term))
	require.NoError(t, leader.Reserve(t.Context(), leader.key))
	return leader
}

func (s session) preemptKey(victim base.Key) error {
	return s.PreemptAndAbort(s.t.Context(), s.key, victim)
}

func newWrite(blockIndex, blockCount int, value byte) *initiator.Command {
	return &initiator.Command{
		CDB:    scsi.NewWrite(base.LBA(blockIndex*sectorsPerBlock), uint32(blockCount*sectorsPerBlock)),
		Output: bytes.Repeat([]byte{value}, blockCount*base.BlockSize),
	}
}

func newRead(blockIndex, blockCount int) *initiator.Command {
	return &initiator.Command{
		CDB:   scsi.NewRead(base.LBA(blockIndex*sectorsPerBlock), uint32(blockCount*sectorsPerBlock)),
		Input: make([]byte, blockCount*base.BlockSize),
	}
}

func newDiscard(blockIndex, blockCount int) *initiator.Command {
	return &initiator.Command{
		CDB:    scsi.NewWriteZeroes(base.LBA(blockIndex*sectorsPerBlock), uint32(blockCount*sectorsPerBlock)),
		Output: make([]byte, base.SectorSize),
	}
}

func newFlush() *initiator.Command {
	return &initiator.Command{CDB: scsi.NewSynchronizeCache(), Ordered: true}
}

func (s session) startCommand(command *initiator.Command) <-chan error {
	result := make(chan error, 1)
	command.Completer = initiator.CompleterFunc(func(_ *initiator.Command, err error) { result <- err })
	s.Enqueue(command)
	s.Send()
	return result
}

func (s session) runCommand(command *initiator.Command) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.Timeout)
	defer cancel()
	return s.Execute(ctx, command)
}

func (s session) saveBlocks(blockIndex, blockCount int, value byte) {
	s.t.Helper()
	require.NoError(s.t, s.runCommand(newWrite(blockIndex, blockCount, value)))
	require.NoError(s.t, s.runCommand(newFlush()))
}

func (s session) requireBlocks(blockIndex, blockCount int, expected byte) {
	s.t.Helper()
	read := newRead(blockIndex, blockCount)
	require.NoError(s.t, s.runCommand(read))
	if count := bytes.Count(read.Input, []byte{expected}); count != len(read.Input) {
		s.t.Fatalf("%d of %d bytes from block %d have the expected value %d", count, len(read.Input), blockIndex, expected)
	}
}

func waitForCounters(t testing.TB, process *unittest.Process, condition func(control.Counters) bool) {
	t.Helper()
	testcluster.WaitUntil(t, "the counters reach the expected values", func() bool {
		counters, err := process.Faults.GetCounters(t.Context())
		require.NoError(t, err)
		return condition(counters)
	})
}

// backUpDisk copies the data of a process, which it restarts. restore puts the copy back and restarts it again.
func backUpDisk(t testing.TB, process *unittest.Process) (restore func(hasRebooted bool)) {
	backup := filepath.Join(t.TempDir(), "backup")
	process.Stop()
	require.NoError(t, exec.Command("cp", "-a", process.Settings.DataDirectory, backup).Run())
	process.Start()
	return func(hasRebooted bool) {
		process.Stop()
		require.NoError(t, os.RemoveAll(process.Settings.DataDirectory))
		require.NoError(t, os.Rename(backup, process.Settings.DataDirectory))
		if hasRebooted {
			require.NoError(t, os.RemoveAll(process.Settings.RuntimeDirectory))
		}
		process.Start()
	}
}

func wipeDisk(t testing.TB, process *unittest.Process) {
	process.Stop()
	require.NoError(t, os.RemoveAll(process.Settings.DataDirectory))
	process.Start()
}
