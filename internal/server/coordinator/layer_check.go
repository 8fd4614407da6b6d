package coordinator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
)

// poolCheckTimeout bounds the reading of all map pages of a unit. The admin API waits for a minute.
const poolCheckTimeout = 50 * time.Second

// CheckLayerTables describes each difference between the metadata and the layer table of a ready unit.
func (c *Coordinator) CheckLayerTables() []string {
	return c.checkLayeredUnits(func(unit base.UnitID) []string {
		problems := c.compareLayerTable(unit)
		if len(problems) == 0 {
			return nil
		}
		// A layer may have come and gone during the first attempt, or its session may have been lost.
		return intersectProblems(problems, c.compareLayerTable(unit))
	})
}

// CheckLayerPools verifies that each pool block of every ready unit has one owner.
func (c *Coordinator) CheckLayerPools() []string {
	return c.checkLayeredUnits(func(unit base.UnitID) (problems []string) {
		err := c.runOnUnitsWithin(poolCheckTimeout, []base.UnitID{unit}, func(ctx context.Context, _ base.UnitID, session *initiator.Session) error {
			report, err := session.CheckLayers(ctx)
			problems = strings.FieldsFunc(report, func(character rune) bool { return character == '\n' })
			return err
		})
		return append(problems, c.describeLayerError(unit, err)...)
	})
}

// checkLayeredUnits runs check at once for all ready units that can have layers, and adds their names to its results.
func (c *Coordinator) checkLayeredUnits(check func(base.UnitID) []string) []string {
	var units []metadata.Unit
	c.View(func(state *metadata.State) {
		if state.GetClusterVersion() >= base.ClusterVersion7 {
			units = state.ListUnits()
		}
	})
	problems := make([][]string, len(units))
	var group sync.WaitGroup
	for index, unit := range units {
		if unit.ThirdParty || unit.Size > base.MaxLayeredUnitSize || c.isUnitUnavailable(unit.ID) {
			continue
		}
		group.Go(func() {
			for _, problem := range check(unit.ID) {
				problems[index] = append(problems[index], fmt.Sprintf("unit %s: %s", unit.Name, problem))
			}
		})
	}
	group.Wait()
	return slices.Concat(problems...)
}

// compareLayerTable returns the mismatches that the states before and after the reading of the table both have.
func (c *Coordinator) compareLayerTable(unit base.UnitID) []string {
	before := c.Clone()
	var rows []base.LayerRow
	err := c.runOnUnits([]base.UnitID{unit}, func(ctx context.Context, _ base.UnitID, session *initiator.Session) (err error) {
		_, rows, err = session.GetLayers(ctx)
		return err
	})
	if err != nil {
		return c.describeLayerError(unit, err)
	}
	after := c.Clone()
	var problems []string
	for _, mismatch := range intersectProblems(before.CompareLayerTable(unit, rows), after.CompareLayerTable(unit, rows)) {
		problems = append(problems, mismatch.String())
	}
	return problems
}

// describeLayerError ignores a unit without layers, whose replica may be of an earlier release.
func (c *Coordinator) describeLayerError(unit base.UnitID, err error) []string {
	if err == nil || !slices.Contains(c.listUnitsWithLayers(), unit) {
		return nil
	}
	return []string{fmt.Sprintf("its layers cannot be read: %v", err)}
}

func intersectProblems[Problem comparable](first, second []Problem) []Problem {
	isInSecond := map[Problem]bool{}
	for _, problem := range second {
		isInSecond[problem] = true
	}
	return slices.DeleteFunc(first, func(problem Problem) bool { return !isInSecond[problem] })
}
