package coordinator

import (
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// minRenewalCount lease renewals after a new client's request prove that a client runs.
	// Fewer could have been delayed in the network since before its machine rebooted.
	minRenewalCount = 3
	// probeTimeout bounds one call of WaitForSilentPredecessor. It spans more than minRenewalCount heartbeats.
	probeTimeout      = 3 * time.Second
	probePollInterval = 50 * time.Millisecond
)

// WaitForSilentPredecessor precedes the replacement of predecessor by a client that may run on another
// machine. It returns nil once predecessor has been silent for silenceTimeout, metadata.ErrClientInUse
// if it answers, and otherwise ErrDelay.
func (c *Coordinator) WaitForSilentPredecessor(predecessor metadata.Client, silenceTimeout time.Duration) error {
	deadline, renewalCount := time.Now().Add(probeTimeout), 0
	if _, found := c.leases.Load(predecessor.ID); !found {
		c.RenewLease(predecessor.ID) // It is new or gone, so the age of the term is not its silence.
	}
	silenceTime := c.GetSilenceTime(predecessor.ID)
	for silenceTime < silenceTimeout {
		switch {
		case renewalCount >= minRenewalCount:
			c.reportSecondMachine(predecessor.Host)
			return fmt.Errorf("%w: host %q answers on another machine", metadata.ErrClientInUse, predecessor.Host)
		case time.Now().After(deadline):
			return ErrDelay
		}
		isLeading := wait.Sleep(c.Context(), probePollInterval)
		if !isLeading {
			return ErrTermEnded
		}
		previousSilenceTime := silenceTime
		silenceTime = c.GetSilenceTime(predecessor.ID)
		if _, err := c.GetClient(predecessor.ID); err != nil {
			return ErrDelay // It may have restarted, and the next request then waits for its successor.
		}
		if silenceTime < previousSilenceTime+probePollInterval/2 {
			renewalCount++
		}
	}
	return nil
}

// reportSecondMachine logs an event, at most one for each host and idle_fence_timeout.
func (c *Coordinator) reportSecondMachine(host string) {
	var lastTime metadata.Timestamp
	c.View(func(state *metadata.State) { lastTime = state.GetSecondMachineTime(host) })
	if time.Since(lastTime.Time()) < c.config.IdleFenceTimeout {
		return
	}
	c.config.Logger.Warn("refused a second machine under a host's name", "host", host)
	_, err := metastore.Propose(c.Leader, metadata.ReportSecondMachine{Host: host})
	c.logFailure("cannot log an event", err)
}
