package adminapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

func (l leader) convertUnit(_ context.Context, request admin.ConvertUnitRequest) error {
	unit, err := l.state.LookupUnit(request.Name)
	switch {
	case err != nil:
		return admin.NewNotFoundError("unit", request.Name)
	case unit.ThirdParty:
		return newError(http.StatusConflict, "unit %q is a third-party target, which has no engine", unit.Name)
	case l.state.GetClusterVersion() < base.ClusterVersion7:
		return newConflictError(admin.CodeUpgradeRequired, "a conversion needs cluster version %d; upgrade every node first", base.ClusterVersion7)
	case request.Cancel:
		return propose(l, metadata.ConvertUnit{Unit: unit.ID})
	case l.describeUnit(unit).IsConverted():
		return nil
	}
	if !request.SkipsDrain {
		err = propose(l, metadata.ConvertUnit{Unit: unit.ID, Mode: metadata.ConversionDrained})
		keepsClones := errors.Is(err, metadata.ErrLayered) && len(unit.Replicas) > 1 // A drain would have to flatten them.
		if !errors.Is(err, metadata.ErrNoSpace) && !keepsClones {
			return err
		}
	}
	return propose(l, metadata.ConvertUnit{Unit: unit.ID, Mode: metadata.ConversionInPlace})
}

func (l leader) describeConversion(unit metadata.Unit) admin.Conversion {
	return admin.Conversion{Step: l.Units.GetConversionStep(unit), IsInPlace: unit.Conversion == metadata.ConversionInPlace}
}

// listConversionWarnings names the units that are being converted, and those that can be and have the log engine.
func listConversionWarnings(units []admin.Unit, version base.ClusterVersion) (warnings []string) {
	var unconverted []string
	for _, unit := range units {
		if unit.Conversion.Step != "" {
			warnings = append(warnings, fmt.Sprintf("unit %s is being converted: %s", unit.Name, unit.Conversion.Step))
		} else if slices.ContainsFunc(unit.Replicas, func(replica admin.UnitReplica) bool { return replica.Engine == admin.LogEngine }) {
			unconverted = append(unconverted, unit.Name)
		}
	}
	if len(unconverted) > 0 && version >= base.ClusterVersion7 {
		warnings = append(warnings, "these units have the log engine, which loses data to two damaged tables; run `fencefs unit convert` for each: "+strings.Join(unconverted, ", "))
	}
	return warnings
}
