package session

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/fencefs/fencefs/internal/fairness"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	_ "github.com/fencefs/fencefs/internal/propertyseed"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
)

var testData = make([]byte, pacedTransferSize)

// pacerTest is a pacer and its session. It names commands by letters: W and R for a write and a read of a
// large transfer, w and r for small ones, o for a small ordered read, f for the file's flush, and + for the pacer's.
type pacerTest struct {
	pacer                 pacer
	hasNeighbor, isClosed bool
	letters               map[*initiator.Command]byte
	// submitted, sent and completed have the file's commands.
	submitted, sent, completed []*initiator.Command
	inFlight                   []*initiator.Command
}

func newPacerTest(hasNeighbor bool) *pacerTest {
	p := &pacerTest{hasNeighbor: hasNeighbor, letters: map[*initiator.Command]byte{}}
	p.pacer.session, p.pacer.flow = p, new(fairness.Tracker).NewFlow()
	return p
}

func (p *pacerTest) Enqueue(commands ...*initiator.Command) {
	command := commands[0]
	if p.inFlight = append(p.inFlight, command); p.letters[command] == 0 {
		p.letters[command] = '+'
	} else {
		p.sent = append(p.sent, command)
	}
}

func (p *pacerTest) SendInBackground() {}
func (p *pacerTest) HasNeighbor() bool { return p.hasNeighbor }
func (p *pacerTest) Close()            { p.isClosed = true }

func (p *pacerTest) Complete(command *initiator.Command, _ error) {
	p.completed = append(p.completed, command)
}

func (p *pacerTest) submitCommands(letters string) {
	for _, letter := range []byte(letters) {
		command := map[byte]initiator.Command{
			'W': {CDB: scsi.NewWrite(0, 0), Output: testData}, 'w': {CDB: scsi.NewWrite(0, 0), Output: testData[:512]},
			'R': {CDB: scsi.NewRead(0, 0), Input: testData}, 'r': {CDB: scsi.NewRead(0, 0)}, 'o': {CDB: scsi.NewRead(0, 0), Ordered: true},
			'f': {CDB: scsi.NewSynchronizeCache(), Ordered: true},
		}[letter]
		command.Completer, p.letters[&command] = p, letter
		p.submitted = append(p.submitted, &command)
		p.pacer.enqueue(&command, letter == 'W' || letter == 'R')
	}
}

func (p *pacerTest) completeCommand(index int, err error) {
	command := p.inFlight[index]
	p.inFlight = slices.Delete(p.inFlight, index, index+1)
	command.Completer.Complete(command, err)
}

// runRoundTrips completes all commands in flight after each duration, until there are none. It returns their letters.
func (p *pacerTest) runRoundTrips(duration time.Duration, err error) string {
	var roundTrips []string
	for len(p.inFlight) > 0 {
		time.Sleep(duration)
		var letters []byte
		for range len(p.inFlight) {
			letters = append(letters, p.letters[p.inFlight[0]])
			p.completeCommand(0, err)
		}
		roundTrips = append(roundTrips, string(letters))
	}
	return strings.Join(roundTrips, " ")
}

func TestPacerStartsWithOneTransferPerRoundTripBesideANeighbor(t *testing.T) {
	for name, test := range map[string]struct {
		hasNeighbor       bool
		duration          time.Duration
		letters, expected string
	}{
		"lone writer":        {false, time.Millisecond, "WWWWWf", "W WWWWf"},
		"writer":             {true, time.Millisecond, "WWWWf", "W W+ W+Wf"},
		"reader":             {true, time.Millisecond, "RRRR", "R R RR"},
		"pipelined syncs":    {true, time.Millisecond, "WfWfWf", "Wf Wf Wf"},
		"small commands":     {true, time.Millisecond, "WwfwfWWrowf", "Wwfwfr W+ Wowf"},
		"slow unit":          {true, 3 * time.Millisecond, "WWWWWWWf", "W W+ WW+W+ WWf"},
		"read after a write": {true, 2 * time.Millisecond, "WWRRR", "W W+ RR R"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := newPacerTest(test.hasNeighbor)
				p.submitCommands(test.letters)
				require.Equal(t, p.runRoundTrips(test.duration, nil), test.expected)
			})
		})
	}
}

func TestPacerFollowsTheNeighborsStartAndEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacerTest(false)
		requireRoundTrips := func(expected string) {
			t.Helper()
			p.submitCommands("WWWf")
			require.Equal(t, p.runRoundTrips(time.Millisecond, nil), expected)
		}
		requireRoundTrips("W WWf")
		requireRoundTrips("WWWf")
		p.hasNeighbor = true
		requireRoundTrips("W+ W+Wf")
		p.hasNeighbor = false
		requireRoundTrips("WWWf")
		time.Sleep(fairness.NeighborTimeout)
		requireRoundTrips("W WWf")
	})
}

func TestFailedAddedFlushClosesTheSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacerTest(true)
		p.submitCommands("WWWf")
		p.runRoundTrips(0, errors.New("injected failure"))
		require.Equal(t, p.isClosed, true)
		require.Equal(t, len(p.completed), 4)
	})
}

// The window varies with the real clock, and these properties hold for every window.
func TestPacerKeepsTheOrderAndCompletesEachCommandOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPacerTest(true)
		t.Repeat(map[string]func(*rapid.T){
			"submit":   func(t *rapid.T) { p.submitCommands(rapid.StringMatching("[WRwrof]{1,6}").Draw(t, "letters")) },
			"neighbor": func(t *rapid.T) { p.hasNeighbor = rapid.Bool().Draw(t, "hasNeighbor") },
			"complete": func(t *rapid.T) {
				if len(p.inFlight) > 0 {
					p.completeCommand(rapid.IntRange(0, 99).Draw(t, "index")%len(p.inFlight), nil)
				}
			},
		})
		p.runRoundTrips(0, nil)
		isMissing := func(command *initiator.Command) bool { return !slices.Contains(p.completed, command) }
		if len(p.completed) != len(p.submitted) || slices.ContainsFunc(p.submitted, isMissing) {
			t.Fatalf("%d completions for %d commands, expected one for each", len(p.completed), len(p.submitted))
		}
		mayPass := func(command *initiator.Command) bool { return p.letters[command] == 'r' }
		if !slices.Equal(slices.DeleteFunc(p.sent, mayPass), slices.DeleteFunc(p.submitted, mayPass)) {
			t.Fatal("the commands were sent in another order than submitted")
		}
	})
}
