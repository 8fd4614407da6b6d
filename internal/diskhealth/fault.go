package diskhealth

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/wait"
)

// FaultPath is where a node with fault injection serves its Fault.
const FaultPath = "/faults/disk"

// Forever is the latency of a hung disk.
const Forever time.Duration = math.MaxInt64

// BuildFaultPath returns the URL path whose PUT sets latency, and whose DELETE ends the fault.
func BuildFaultPath(latency time.Duration) string { return fmt.Sprint(FaultPath, "?latency=", latency) }

// Fault simulates a slow or hung disk. A nil Fault, like a zero one, delays nothing.
type Fault struct{ setting atomic.Pointer[faultSetting] }

type faultSetting struct {
	latency  time.Duration
	lifetime context.Context
	end      context.CancelFunc
}

// SetLatency applies to later calls of Delay, and ends the running ones.
func (f *Fault) SetLatency(latency time.Duration) {
	var next *faultSetting
	if latency > 0 {
		next = &faultSetting{latency: latency}
		next.lifetime, next.end = context.WithCancel(context.Background())
	}
	previous := f.setting.Swap(next)
	if previous != nil {
		previous.end()
	}
}

// GetLatency returns how long Delay would wait.
func (f *Fault) GetLatency() time.Duration { return f.getSetting().latency }

// Delay stands for one access to the disk.
func (f *Fault) Delay() {
	if setting := f.getSetting(); setting.latency > 0 {
		wait.Sleep(setting.lifetime, setting.latency)
	}
}

func (f *Fault) getSetting() faultSetting {
	if f != nil {
		if setting := f.setting.Load(); setting != nil {
			return *setting
		}
	}
	return faultSetting{}
}

// ServeHTTP serves the paths of BuildFaultPath.
func (f *Fault) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	latency, err := time.ParseDuration(request.FormValue("latency"))
	switch {
	case request.Method == http.MethodDelete:
		f.SetLatency(0)
	case request.Method == http.MethodPut && err == nil:
		f.SetLatency(latency)
	default:
		http.Error(writer, "use PUT with a latency such as 300ms to delay the disk, or DELETE to end that", http.StatusBadRequest)
	}
}
