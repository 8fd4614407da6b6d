package nodefault

import (
	"context"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// WaitUntilEqual waits until two replicas hold the same data. Those of an idle
// pair may differ briefly, because the servers zero space in the background.
func WaitUntilEqual(ctx context.Context, first, second *localcluster.Node) error {
	return wait.UntilSuccess(ctx, func() error {
		firstDigest, firstErr := control.FaultClient{MetricsURL: first.MetricsURL}.GetDigest(ctx)
		secondDigest, secondErr := control.FaultClient{MetricsURL: second.MetricsURL}.GetDigest(ctx)
		if err := errors.Join(firstErr, secondErr); err != nil || firstDigest == secondDigest {
			return err
		}
		return fmt.Errorf("replicas %s and %s hold different data", first.Name, second.Name)
	})
}
