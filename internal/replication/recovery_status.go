package replication

import (
	"fmt"
	"strings"
)

// RecoveryStatus says why a server in RoleRecovering waits.
type RecoveryStatus struct {
	// LastEntry is the end of this server's log. Its index is 0 for an empty disk.
	LastEntry EntryID `json:"last_entry"`
	// HasLostData reports that this server's disk is empty, or known to be old.
	HasLostData bool `json:"has_lost_data"`
	// SilentNames are the other possible voters that have not answered, and EmptyNames
	// those whose disks are empty, known to be old, or of another history.
	SilentNames []string `json:"silent_names,omitempty"`
	EmptyNames  []string `json:"empty_names,omitempty"`
	// Reason is a sentence for operators.
	Reason string `json:"reason"`
}

func (c *Core) describeRecovery() RecoveryStatus {
	survey := c.surveyReplies()
	return RecoveryStatus{
		LastEntry: c.submitted.lastEntry, HasLostData: c.hasLostData(),
		SilentNames: survey.silentNames, EmptyNames: survey.lostDataNames, Reason: c.explainWait(survey),
	}
}

func (c *Core) explainWait(survey recoverySurvey) string {
	const foundingAdvice = "mount the data disks, or run 'fencefs bootstrap' for a new cluster"
	silentNames := strings.Join(survey.silentNames, ", ")
	switch {
	case c.recovery.isFinished, survey.hasLeader:
		return "it is rejoining the cluster"
	case survey.hasRivalHistories:
		return "its data directory is empty, and the other servers belong to different histories; mount the right disks"
	case c.isBlank() && survey.latest.LastEntry.Index == 0 && silentNames != "":
		return fmt.Sprintf("its data directory is empty, and it has no answer from %s; start every server, and %s", silentNames, foundingAdvice)
	case silentNames != "":
		return fmt.Sprintf("it cannot prove its disk current without a leader or an answer from %s", silentNames)
	case survey.hasDifferentConfig && c.isDiskEmpty():
		return "its data directory is empty, and the servers' configurations list different peers"
	case survey.latest.LastEntry.Index == 0:
		return "the data directory of every server is empty; " + foundingAdvice
	default:
		return fmt.Sprintf("its disk is empty or old, and %d of the other servers have lost data too, so the rest may lack a saved command; mount the right disks",
			len(survey.lostDataNames))
	}
}
