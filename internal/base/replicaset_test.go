package base

import "testing"

func TestInSyncSetHasOnlyThePrimaryAndTheAddedReplica(t *testing.T) {
	const replicaCount = 3
	for primaryIndex := range replicaCount {
		for addedIndex := range replicaCount {
			set := ReplicaSet{}.BeginEpoch(primaryIndex).AddInSync(addedIndex)
			for index := -1; index <= replicaCount; index++ {
				if expected := index == primaryIndex || index == addedIndex; set.IsInSync(index) != expected {
					t.Errorf("IsInSync(%d) of %+v is %t, expected %t", index, set, !expected, expected)
				}
			}
		}
	}
}

func TestEpochLosesNoMemberAndOnlyAMemberIsPromoted(t *testing.T) {
	alone := ReplicaSet{Epoch: 1}
	pair := alone.AddInSync(1)
	for name, test := range map[string]struct {
		current, next ReplicaSet
		replicaCount  int
		expected      bool
	}{
		"Join":             {alone, pair, 2, true},
		"JoinOfThird":      {pair, pair.AddInSync(2), 3, true},
		"JoinOfNoReplica":  {pair, pair.AddInSync(2), 2, false},
		"Leave":            {pair, alone.AddInSync(2), 3, false},
		"Promotion":        {pair, pair.BeginEpoch(1), 2, true},
		"StalePromotion":   {alone, alone.BeginEpoch(1), 2, false},
		"EpochWithMembers": {pair, pair.BeginEpoch(0).AddInSync(1), 2, false},
	} {
		if actual := test.current.CanBecome(test.next, test.replicaCount); actual != test.expected {
			t.Errorf("%s: CanBecome is %t, expected %t", name, actual, test.expected)
		}
	}
}
