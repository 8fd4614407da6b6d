package adminapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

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
		return newError(http.StatusConflict, "a conversion needs cluster version %d; upgrade every node first", base.ClusterVersion7)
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

// listConversionWarnings names the units that are being converted.
func listConversionWarnings(units []admin.Unit) (warnings []string) {
	for _, unit := range units {
		if unit.Conversion.Step != "" {
			warnings = append(warnings, fmt.Sprintf("unit %s is being converted: %s", unit.Name, unit.Conversion.Step))
		}
	}
	return warnings
}
