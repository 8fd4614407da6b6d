package faults

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const (
	sharedFileName = "shared"
	registerCount  = 32
)

// getRegisterOffset packs four registers into a sector, so that a second writer
// of that sector would undo a write to a neighbour. The sectors span two extents.
func getRegisterOffset(register int) int64 {
	return int64(register/16<<28 + register/4<<12 + register%4*8)
}

// registerHistory checks 8-byte registers that any host may write. Time is a
// counter, and a write stores the time of its own start.
type registerHistory struct {
	isShared bool
	mutex    sync.Mutex
	now      uint64
	writes   map[uint64]registerWrite // By start time.
	// lastSavedStart is the latest start time of any saved write to each register.
	lastSavedStart   [registerCount]uint64
	interruptedCount int
}

type registerWrite struct {
	register int
	endTime  uint64
}

func (h *registerHistory) advance(record func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.now++
	record()
}

func (h *registerHistory) saveRegister(ctx context.Context, file *client.File, register int) error {
	var startTime uint64
	h.advance(func() { startTime, h.writes[h.now] = h.now, registerWrite{register, math.MaxUint64} })
	_, err := file.Execute(ctx, client.Request{
		Operation: client.OperationWrite, Offset: getRegisterOffset(register), Data: binary.BigEndian.AppendUint64(nil, startTime),
	})
	// A fence can interrupt a write to a shared file (docs/client.md#failures). The write must never land later.
	isInterrupted := h.isShared && errors.Is(err, client.ErrOutcomeUnknown)
	if err == nil {
		err = file.Sync(ctx)
	}
	h.advance(func() {
		if h.writes[startTime] = (registerWrite{register, h.now}); err == nil {
			h.lastSavedStart[register] = max(h.lastSavedStart[register], startTime)
		}
		if isInterrupted {
			h.interruptedCount++
			err = nil
		}
	})
	return err
}

// checkRegister fails if it reads a write that had ended, even with an error, before an already saved one began.
func (h *registerHistory) checkRegister(ctx context.Context, file *client.File, register int) (err error) {
	var savedStart uint64
	h.advance(func() { savedStart = h.lastSavedStart[register] })
	data := make([]byte, 8)
	if _, err := file.Execute(ctx, client.Request{Operation: client.OperationRead, Offset: getRegisterOffset(register), Data: data}); err != nil {
		return err
	}
	h.advance(func() {
		value := binary.BigEndian.Uint64(data)
		if write, ok := h.writes[value]; value != 0 && (!ok || write.register != register) || write.endTime < savedStart {
			err = fmt.Errorf("register %d holds %d (%+v) after write %d was saved", register, value, write, savedStart)
		}
	})
	return err
}

func (h *registerHistory) useRegisters(ctx context.Context, host *client.Client, options client.OpenOptions, random *rand.Rand, endTime time.Time) error {
	file, err := host.Open(ctx, sharedFileName, options)
	for ; err == nil && time.Now().Before(endTime); time.Sleep(time.Millisecond) {
		if register := random.IntN(registerCount); !options.ReadOnly && random.IntN(3) == 0 {
			err = h.saveRegister(ctx, file, register)
		} else {
			err = h.checkRegister(ctx, file, register)
		}
	}
	return err
}

func TestHostsShareAFileUnderFaults(t *testing.T) { runRegisterWorkload(t, true) }

// TestOtherHostsReadSavedWritesOfAnImage covers readers that never take the image, unlike those of a workload.
func TestOtherHostsReadSavedWritesOfAnImage(t *testing.T) { runRegisterWorkload(t, false) }

// runRegisterWorkload lets every host write if isShared, and otherwise only one.
func runRegisterWorkload(t *testing.T, isShared bool) {
	t.Parallel()
	const hostCount, imageWriterIndex, duration = 3, 1, 14 * time.Second
	s := startScenario(t, "", 2, 10*time.Second)
	h := registerHistory{isShared: isShared, writes: map[uint64]registerWrite{}}
	var hosts []*client.Client
	serverGates := make([]netfault.Gate, hostCount)
	for index := range serverGates {
		hosts = append(hosts, s.dialNewHost(client.Config{DialServer: serverGates[index].DialContext, DisableDirectIO: index == 0}))
	}
	s.requireSuccess(hosts[0].Create(t.Context(), sharedFileName, client.CreateOptions{Size: 1 << 30, Shared: isShared}))

	ctx, cancel := context.WithTimeout(t.Context(), duration+2*testcluster.Timeout)
	defer cancel()
	file, err := hosts[0].Open(ctx, sharedFileName, client.OpenOptions{})
	s.requireSuccess(err)
	s.requireSuccess(h.saveRegister(ctx, file, 0)) // The faults start once the pool has zeroed space.
	s.requireSuccess(file.Close(ctx))
	endTime := time.Now().Add(duration)
	var group errgroup.Group
	for index, host := range hosts {
		options := client.OpenOptions{ReadOnly: !isShared && index != imageWriterIndex}
		group.Go(func() error {
			return h.useRegisters(ctx, host, options, rand.New(rand.NewPCG(1, uint64(index))), endTime)
		})
		partitionTime := time.Duration(1+4*index) * time.Second
		time.AfterFunc(partitionTime, func() {
			serverGates[index].Hold()
			time.AfterFunc(3*time.Second, serverGates[index].Release)
		})
	}
	for index, action := range []workload.Action{workload.PowerCycleUnit, workload.KillLeader, workload.StallUnitQueue, workload.PartitionLeader} {
		time.Sleep(time.Until(endTime.Add(time.Duration(4*index)*time.Second + 200*time.Millisecond - duration)))
		event := workload.Event{Action: action, VictimCount: 1, Duration: new(workload.Seconds(1.5))}
		group.Go(func() error { return s.injector.RunEvent(ctx, event, endTime) })
	}
	s.requireSuccess(group.Wait())
	t.Logf("checked %d reads against %d writes, %d of them interrupted", h.now/2-uint64(len(h.writes)), len(h.writes), h.interruptedCount)
	s.requirePromisesKept()
}
