package unit

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// powerLossWindow is how long flushes stall before a simulated power loss, so that there are writes to lose.
const powerLossWindow = 100 * time.Millisecond

// faultState is the state of fault injection. Without it, every field stays zero.
type faultState struct {
	injector                         *store.FaultInjector
	disk                             *slowDisk
	landings                         *landingRecord
	hostGate, serverGate, mirrorGate *netfault.Gate
	stateSaveGate                    netfault.Gate
	controls                         http.Handler

	isQueueHeld atomic.Bool
	isPowerCut  atomic.Bool
	isDiskFull  atomic.Bool
	heldBytes   atomic.Int64
}

func (u *unit) enableFaults(isNew bool) error {
	u.faults = &faultState{
		injector:   store.NewFaultInjector(u.store),
		landings:   newLandingRecord(u.store.Size()),
		hostGate:   new(netfault.Gate),
		serverGate: new(netfault.Gate),
		mirrorGate: new(netfault.Gate),
	}
	u.faults.disk = newSlowDisk(u.faults.injector, &u.watchdog)
	u.store = u.faults.disk
	if !isNew {
		return nil
	}
	residue := bytes.Repeat([]byte("RESIDUE!"), base.BlockSize/8)
	for offset := 32 * config.KiB; offset < min(u.settings.FaultResidueSize, u.settings.Size); offset += config.MiB {
		if err := u.store.Write(residue, base.DeviceOffset(offset)); err != nil {
			return err
		}
	}
	_, err := store.Sync(u.store)
	return err
}

func (u *unit) mountFaultControls() {
	mux := http.NewServeMux()
	u.faults.controls = mux
	mux.Handle(control.HostGatePath, u.faults.hostGate)
	mux.Handle(control.ServerGatePath, u.faults.serverGate)
	mux.Handle(control.MirrorGatePath, u.faults.mirrorGate)
	mux.Handle("PUT "+control.FaultsPath, newChangeHandler(u, u.setFaults))
	mux.Handle("POST "+control.PowerLossPath, newChangeHandler(u, u.cutPower))
	mux.Handle("POST "+control.CorruptPath, newChangeHandler(u, u.corruptRange))
	mux.HandleFunc("POST "+control.ScrubPath, func(writer http.ResponseWriter, request *http.Request) {
		if err := u.scrubUnchangedData(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET "+control.CountersPath, func(writer http.ResponseWriter, _ *http.Request) {
		counters := u.statistics.getCounters()
		counters.HeldCommandCount += u.faults.injector.CountHeldWrites()
		writeJSON(writer, counters)
	})
	mux.HandleFunc("GET "+control.DigestPath, func(writer http.ResponseWriter, request *http.Request) {
		digest, err := u.volume.ComputeDigest(request.Context())
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writeJSON(writer, digest)
	})
	mux.HandleFunc("GET "+control.LandingsPath, func(writer http.ResponseWriter, request *http.Request) {
		firstIndex, err := strconv.Atoi(request.FormValue("first_index"))
		if err != nil {
			http.Error(writer, "first_index is not a number", http.StatusBadRequest)
			return
		}
		writeJSON(writer, u.faults.landings.getPage(firstIndex))
	})
}

func (u *unit) setFaults(faults *control.Faults) error {
	u.faults.isDiskFull.Store(faults.IsDiskFull)
	if faults.AreStateSavesHeld {
		u.faults.stateSaveGate.Hold()
	} else {
		u.faults.stateSaveGate.Release()
	}
	if faults.DiskLatency == 0 {
		u.faults.disk.setLatency(0)
	} else { // releaseQueues would wait for a command that has met the hung disk.
		defer u.faults.disk.setLatency(faults.DiskLatency)
	}
	u.faults.injector.SetFaults(store.Faults{
		TrackUnflushed: faults.IsCacheVolatile,
		HoldWrites:     faults.AreWritesHeld,
		HeldDataPrefix: string(faults.HeldDataPrefix),
		FailReads:      faults.HasIOErrors,
		FailWrites:     faults.HasIOErrors,
		FailFlushes:    faults.HasFlushErrors,
		NoSpace:        faults.IsDiskFull,
	})
	if u.faults.isQueueHeld.Store(faults.IsQueueHeld); !faults.IsQueueHeld {
		u.releaseQueues()
	}
	return nil
}

// cutPower leaves the process running, so that its landing record can still be fetched.
func (u *unit) cutPower(seed *uint64) error {
	u.faults.isPowerCut.Store(true)
	u.faults.injector.SetFaults(store.Faults{TrackUnflushed: true, HoldFlushes: true})
	time.Sleep(powerLossWindow)
	defer u.shutDown()
	u.faults.serverGate.Hold()
	return u.faults.injector.CutPower(*seed, base.DeviceOffset(u.getSize()))
}

func (u *unit) scrubUnchangedData(ctx context.Context) error {
	before := u.volume.GetStatus()
	if u.store.GetRecordLog() == nil || before.State == control.MirrorSecondary {
		return nil
	}
	_, err := u.volume.Scrub(ctx, 0, time.Time{}, math.MaxUint64)
	if err == nil {
		err = mirror.WaitFor(u.volume.Flush)
	}
	if after := u.volume.GetStatus(); err == nil && (before.State != control.MirrorSynchronized || after.State != before.State || after.Epoch != before.Epoch) {
		return errors.New("the pair was not in sync during the whole scrub")
	}
	return err
}

func (u *unit) corruptRange(extent *base.DeviceRange) error {
	for offset := extent.Start; offset < extent.End; offset += base.BlockSize {
		if err := u.faults.injector.CorruptBlock(offset); err != nil {
			return err
		}
	}
	return nil
}
