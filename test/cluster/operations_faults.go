package cluster

import (
	"slices"
	"time"
)

// stopTimeout is the default of systemd's TimeoutStopSec, shortened so that it fits into a run.
const stopTimeout = 10 * time.Second

// claimVictim claims the leader, another server, a unit replica or, with includesHosts, a host. It returns nil if that is not free.
func (t *Task) claimVictim(includesHosts bool) *Node {
	groups := [][]*Node{nil, t.Servers, t.ListReplicas(), t.ListReplicas()}
	if includesHosts {
		groups = append(groups, t.ListHostNodes())
	}
	if group := Choose(t.Random, groups...); group != nil {
		return t.ClaimNode(group...)
	}
	if leader := t.FindLeader(); leader != nil {
		return t.ClaimNode(leader)
	}
	return nil
}

// injectIntoVictim holds the fault that inject returns on a random node.
func (t *Task) injectIntoVictim(includesHosts bool, inject func(victim *Node) (heal func())) {
	if victim := t.claimVictim(includesHosts); victim != nil {
		defer inject(victim)()
		t.HoldFault()
	}
}

func killNode(t *Task) {
	t.injectIntoVictim(true, func(victim *Node) func() {
		victim.Kill()
		return victim.Start
	})
}

func stopDaemon(t *Task) {
	t.injectIntoVictim(false, func(victim *Node) func() {
		victim.Stop(stopTimeout)
		return victim.Start
	})
}

func cutPowerOfNode(t *Task) {
	t.injectIntoVictim(true, func(victim *Node) func() {
		t.cutPowerOf(victim)
		return victim.Start
	})
}

// cutPowerOf cuts the power of victims at one instant. Their disks may hang shortly before, so that there are writes to lose.
func (t *Task) cutPowerOf(victims ...*Node) {
	if t.Random.IntN(2) == 0 {
		for _, victim := range victims {
			defer victim.HangDisk()()
		}
		t.Sleep(DrawDuration(t.Random, time.Second))
	}
	for _, victim := range victims {
		victim.CutPower()
	}
}

// restartRepeatedly kills a node during its recovery, which the stalling disk of a peer may prolong.
func restartRepeatedly(t *Task) {
	group := Choose(t.Random, append(slices.Clone(t.Units), t.Servers, t.ListHostNodes())...)
	victim := t.ClaimNode(group...)
	if victim == nil {
		return
	}
	period := Choose(t.Random, 50*time.Millisecond, time.Second, 2*time.Second, 4*time.Second)
	if peer := t.ClaimNode(group...); peer != nil {
		defer peer.SlowDisk(2*period, 25)()
	}
	for range 2 + t.Random.IntN(5) {
		victim.Kill()
		t.Sleep(DrawDuration(t.Random, period))
		victim.Start()
		t.Sleep(DrawDuration(t.Random, period))
	}
}

// cutPowerOfSite cuts the power of many nodes at one instant, and boots them in random order.
func cutPowerOfSite(t *Task) {
	candidates := Choose(t.Random, t.Servers, Choose(t.Random, t.Units...), t.ListDaemons(), t.ListNodes())
	var victims []*Node
	for victim := t.ClaimNode(candidates...); victim != nil; victim = t.ClaimNode(candidates...) {
		victims = append(victims, victim)
	}
	t.cutPowerOf(victims...)
	for _, victim := range victims {
		t.Sleep(DrawDuration(t.Random, time.Second))
		victim.Start()
	}
}

func pauseNode(t *Task) { t.injectIntoVictim(true, (*Node).Pause) }

func hangDisk(t *Task) { t.injectIntoVictim(false, (*Node).HangDisk) }

func slowDisk(t *Task) {
	t.injectIntoVictim(false, func(victim *Node) func() {
		return victim.SlowDisk(Choose(t.Random, 30*time.Millisecond, 400*time.Millisecond, 3*time.Second), Choose(t.Random, 100, 25))
	})
}

// sickenDisk slows or hangs the disk of a replica for long enough that it hands over, or is evicted.
func sickenDisk(t *Task) {
	if victim := t.ClaimNode(t.ListReplicas()...); victim != nil {
		if latency := Choose(t.Random, 100*time.Millisecond, 600*time.Millisecond, 2*time.Second, 0); latency > 0 {
			defer victim.SlowDisk(latency, 100)()
		} else {
			defer victim.HangDisk()()
		}
		t.Sleep(8*time.Second + DrawDuration(t.Random, 20*time.Second))
	}
}

func holdQueue(t *Task) {
	if victim := t.ClaimNode(t.ListReplicas()...); victim != nil {
		defer victim.HoldQueue()()
		t.HoldFault()
	}
}

// chooseNodes returns all nodes, those of one role, or a random subset.
func (t *Task) chooseNodes() []*Node {
	subset := slices.DeleteFunc(t.ListNodes(), func(*Node) bool { return t.Random.IntN(2) == 0 })
	return Choose(t.Random, t.ListNodes(), t.Servers, t.ListReplicas(), t.ListHostNodes(), subset)
}

// isolateNode cuts the links between one node and others, in one direction or both.
func isolateNode(t *Task) {
	victim, others := []*Node{Choose(t.Random, t.ListNodes()...)}, t.chooseNodes()
	switch t.Random.IntN(4) {
	case 0:
		defer t.CutLinks(victim, others)()
	case 1:
		defer t.CutLinks(others, victim)()
	default:
		defer t.Partition(victim, others)()
	}
	t.HoldFault()
}

func partitionNetwork(t *Task) {
	var sides [2][]*Node
	for _, node := range t.ListNodes() {
		side := &sides[t.Random.IntN(len(sides))]
		*side = append(*side, node)
	}
	defer t.Partition(sides[0], sides[1])()
	t.HoldFault()
}

func delayLinks(t *Task) {
	defer t.DelayLinks(t.chooseNodes(), t.chooseNodes(), Choose(t.Random, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second))()
	t.HoldFault()
}

// listRedundantDaemons returns the nodes that may lose their disks.
func (t *Task) listRedundantDaemons() []*Node {
	return append(t.listMirroredReplicas(), t.Servers...)
}

func (t *Task) listMirroredReplicas() []*Node {
	return slices.Concat(slices.DeleteFunc(slices.Clone(t.Units), func(replicas []*Node) bool { return len(replicas) < 2 })...)
}

// loseDisk restarts or reboots a server, or a replica of a synchronized pair, with an empty or an old disk.
func loseDisk(t *Task) {
	if !t.ExcludeOthers() {
		return
	}
	victim := t.ClaimNode(t.listRedundantDaemons()...)
	replacement := victim.NewEmptyDisk()
	if t.Random.IntN(2) == 0 {
		replacement = victim.SnapshotDisk()
		t.Sleep(DrawDuration(t.Random, 3*time.Second))
	}
	Choose(t.Random, victim.CutPower, victim.Kill)()
	victim.ReplaceDisk(replacement)
	t.AdmitOthers()
	t.HoldFault()
	victim.Start()
}

// revertServer gives a server an old disk together with the runtime directory that proves it current.
func revertServer(t *Task) {
	if t.hasRevertedServer || !t.ExcludeOthers() {
		return
	}
	t.hasRevertedServer = true // The fault model allows one.
	victim := t.ClaimNode(t.Servers...)
	snapshot := victim.SnapshotMachine()
	t.AdmitOthers()
	t.HoldFault()
	victim.Kill()
	victim.RevertMachine(snapshot)
	victim.Start()
}

func fillDisk(t *Task) {
	if victim := t.ClaimNode(t.ListReplicas()...); victim != nil {
		defer victim.FillDisk()()
		t.HoldFault()
	}
}

// exhaustDisks keeps the disks of one or all replicas of a unit full until their stores have no space left to give up.
func exhaustDisks(t *Task) {
	replicas := Choose(t.Random, t.Units...)
	for range 1 + t.Random.IntN(len(replicas)) {
		if victim := t.ClaimNode(replicas...); victim != nil {
			defer victim.KeepDiskFull()()
		}
	}
	t.Sleep(10 * time.Second)
	t.HoldFault()
}
