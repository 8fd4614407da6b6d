package base

import (
	"slices"
	"testing"
)

func TestSuccessorNamesEveryAncestorOnce(t *testing.T) {
	upgraded := History{ID: 2, IsUpgraded: true}
	first := NewSuccessorHistory(upgraded)
	second := NewSuccessorHistory(upgraded, first)
	if expected := []HistoryID{NoHistoryID, 2, first.ID}; !slices.Equal(second.Predecessors, expected) {
		t.Errorf("predecessors = %v, expected %v", second.Predecessors, expected)
	}
	if second.IsSameAs(first) || second.IsSameAs(History{}) || first.Succeeds(second.ID) {
		t.Errorf("%+v is taken for its predecessor %+v", second, first)
	}
	for range MaxPredecessorCount {
		first, second = second, NewSuccessorHistory(second)
	}
	if len(second.Predecessors) != MaxPredecessorCount || !second.Succeeds(first.ID) {
		t.Errorf("%d predecessors, expected the latest %d", len(second.Predecessors), MaxPredecessorCount)
	}
}
