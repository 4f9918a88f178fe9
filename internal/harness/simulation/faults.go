package simulation

import (
	"slices"
	"sync"
	"time"
)

// faultKind is one kind of fault. inject returns the function that heals it, or nil if it cannot apply now.
type faultKind struct {
	name   string
	inject func(*faultInjector) (heal func())
}

var (
	wipedDisk      = faultKind{"wiped disk", (*faultInjector).wipeDisk}
	rolledBackDisk = faultKind{"rolled-back disk", (*faultInjector).rollBackDisk}
)

var faultKinds = []faultKind{
	{"kill", (*faultInjector).killNode},
	{"graceful stop", (*faultInjector).stopMember},
	{"power loss of a minority", (*faultInjector).cutMinorityPower},
	{"power loss of all members", (*faultInjector).cutAllPower},
	{"kill of all members", (*faultInjector).killAllMembers},
	{"crash in a disk operation", (*faultInjector).armDiskCrash},
	{"pause", (*faultInjector).pauseNode},
	{"isolation", (*faultInjector).isolateNode},
	{"partition", (*faultInjector).splitNetwork},
	{"blocked link", (*faultInjector).blockLink},
	{"connection reset", (*faultInjector).resetConnections},
	{"slow link", (*faultInjector).delayLinks},
	{"slow disk", (*faultInjector).delayDisk},
	{"failing disk", (*faultInjector).failDisk},
	{"full disk", (*faultInjector).fillDisk},
	{"corrupt file", (*faultInjector).corruptFile},
	wipedDisk,
	rolledBackDisk,
	{"clock jump", (*faultInjector).jumpClock},
	{"deposed leader", (*faultInjector).deposeLeader},
	{"crash of a new leader", (*faultInjector).crashNewLeaders},
	{"bad disk between two majorities", (*faultInjector).switchMajority},
}

// faultInjector injects overlapping faults at random times. Each schedule enables a
// random subset of the kinds, so that some schedules repeat a few kinds many times.
type faultInjector struct {
	*schedule
	kinds     []faultKind
	heals     []func() // idempotent
	isStopped bool
	stopTime  time.Duration
	// onElected, unless nil, is called when a member becomes the leader.
	onElected func(*memberNode)
	// onStaged, unless nil, is called when a member has applied a part of a staged commit.
	onStaged func(*memberNode)
}

func (f *faultInjector) start(hasSlowMachines bool) {
	for _, index := range f.random.Perm(len(faultKinds))[:choose(f.random, 2, 4, 8, len(faultKinds))] {
		f.kinds = append(f.kinds, faultKinds[index])
	}
	if hasSlowMachines {
		f.kinds = append(f.kinds[:2], slowFaultKinds...)
	} else if f.operator != nil {
		// Only a bad disk can make a member forget a membership change.
		f.kinds = append(f.kinds, wipedDisk, rolledBackDisk)
	}
	f.injectNext()
}

func (f *faultInjector) injectNext() {
	if f.isStopped {
		return
	}
	if m := f.chooseMember(); f.drawChance(2) {
		m.backups = append(m.backups, m.disk.Clone())
	}
	kind := choose(f.random, f.kinds...)
	f.logger.Info("injecting a fault", "kind", kind.name)
	if heal := kind.inject(f); heal != nil {
		f.coverage["fault: "+kind.name]++
		healOnce := sync.OnceFunc(func() {
			f.logger.Info("healing a fault", "kind", kind.name)
			heal()
		})
		f.heals = append(f.heals, healOnce)
		f.world.Schedule(f.world.DrawDuration(0, f.settings.MaxOutage), healOnce)
	}
	f.world.Schedule(f.world.DrawDuration(0, f.settings.MaxFaultInterval), f.injectNext)
}

func (f *faultInjector) healAll() {
	f.isStopped, f.stopTime = true, f.world.Now()
	for _, heal := range f.heals {
		heal()
	}
}

// findLeader returns a member that takes itself for the leader, or nil.
func (f *faultInjector) findLeader() *memberNode {
	if index := slices.IndexFunc(f.members, func(m *memberNode) bool { return m.health.IsLeader }); index >= 0 {
		return f.members[index]
	}
	return nil
}

// chooseMember prefers a leader.
func (f *faultInjector) chooseMember() *memberNode {
	m := choose(f.random, f.members...)
	if leader := f.findLeader(); leader != nil && f.drawChance(3) {
		m = leader
	}
	f.logger.Debug("chose a member", "name", m.name)
	return m
}

func (f *faultInjector) chooseNode() *node {
	if f.drawChance(3) {
		b := choose(f.random, f.brokers...)
		f.logger.Debug("chose a broker", "name", b.name)
		return &b.node
	}
	return &f.chooseMember().node
}

// drawScale returns a duration between low and low << doublingCount, with a roughly uniform logarithm.
func (f *faultInjector) drawScale(low time.Duration, doublingCount int) time.Duration {
	low <<= f.random.IntN(doublingCount)
	return f.world.DrawDuration(low, 2*low)
}

func (f *faultInjector) killNode() func() {
	n := f.chooseNode()
	n.kill(f.drawChance(4))
	return n.start
}

func (f *faultInjector) stopMember() func() {
	m := f.chooseMember()
	replica, isHealed := m.replica, false
	if replica == nil {
		return nil
	}
	m.loop.Post(func() {
		replica.Stop(func() {
			m.kill(false)
			if isHealed {
				m.start()
			}
		})
	})
	return func() {
		isHealed = true
		m.start()
	}
}

// killMembers returns a function that restarts them at slightly different times.
func (f *faultInjector) killMembers(members []*memberNode, isPowerLoss bool) func() {
	for _, m := range members {
		m.kill(isPowerLoss)
	}
	return func() {
		for _, m := range members {
			f.world.Schedule(f.drawScale(time.Millisecond, 8), m.start)
		}
	}
}

func (f *faultInjector) cutMinorityPower() func() {
	var minority []*memberNode
	for range f.settings.VoterCount / 2 {
		minority = append(minority, f.chooseMember())
	}
	return f.killMembers(minority, true)
}

func (f *faultInjector) cutAllPower() func() {
	restart := f.killMembers(f.members, true)
	if f.drawChance(2) {
		return restart
	}
	restartDamaged := choose(f.random, f.corruptFile, f.wipeDisk, f.rollBackDisk)()
	return func() {
		if restartDamaged != nil {
			f.coverage["power loss of all members, one with a bad disk"]++
			restartDamaged()
		}
		restart()
	}
}

func (f *faultInjector) killAllMembers() func() { return f.killMembers(f.members, false) }

func (f *faultInjector) pauseNode() func() {
	process := f.chooseNode().process
	if process == nil {
		return nil
	}
	process.SetPaused(true)
	return func() { process.SetPaused(false) }
}

// separateNodes blocks the traffic from side to the other nodes, the reverse, or both.
func (f *faultInjector) separateNodes(side []*node) func() {
	mode := choose(f.random, "both", "both", "outgoing", "incoming")
	var paths []direction
	for _, inside := range side {
		f.logger.Debug("separated a node", "name", inside.name, "directions", mode)
		for _, outside := range f.nodes {
			if slices.Contains(side, outside) {
				continue
			}
			if mode != "incoming" {
				paths = append(paths, direction{inside.name, outside.name})
			}
			if mode != "outgoing" {
				paths = append(paths, direction{outside.name, inside.name})
			}
		}
	}
	return f.network.blockDirections(paths)
}

func (f *faultInjector) isolateNode() func() { return f.separateNodes([]*node{f.chooseNode()}) }

// splitNetwork separates up to a minority of the voters, together with some of the brokers.
func (f *faultInjector) splitNetwork() func() {
	var side []*node
	for range f.settings.VoterCount / 2 {
		side = append(side, &f.chooseMember().node)
	}
	for _, b := range f.brokers {
		if f.drawChance(2) {
			side = append(side, &b.node)
		}
	}
	return f.separateNodes(side)
}

// deposeLeader makes the followers elect a successor at once, while brokers still reach the leader.
func (f *faultInjector) deposeLeader() func() {
	leader := f.findLeader()
	if leader == nil {
		return nil
	}
	f.load.rapidCallsEnd = f.world.Now() + 600*time.Millisecond
	var paths []direction
	for _, m := range f.members {
		paths = append(paths, direction{leader.name, m.name}, direction{m.name, leader.name})
		if m.process != nil {
			m.process.ResetConnections(leader.name)
		}
	}
	return f.network.blockDirections(paths)
}

// crashNewLeaders causes an election, and restarts the winners soon after they win.
// One member has a slow disk, so its writes may still be pending then. Its first
// entries reach only some followers.
func (f *faultInjector) crashNewLeaders() func() {
	restart := func(m *memberNode) {
		for _, peer := range f.members {
			if m.process != nil {
				m.process.ResetConnections(peer.name)
			}
		}
		m.kill(false)
		f.world.Schedule(f.drawScale(time.Millisecond, 4), m.start)
	}
	if leader := f.findLeader(); leader != nil {
		restart(leader)
	}
	slow := choose(f.random, f.members[:2]...) // these campaign first
	healDisk := f.network.addSlowdown(direction{from: slow.name}, 200*time.Millisecond)
	f.onElected = func(leader *memberNode) {
		if f.drawChance(2) {
			f.onElected = nil
		}
		var paths []direction
		for _, m := range f.members {
			if f.drawChance(2) {
				paths = append(paths, direction{leader.name, m.name})
			}
		}
		unblock := f.network.blockDirections(paths)
		f.world.Schedule(f.drawScale(time.Millisecond, 5), func() {
			healDisk()
			restart(leader)
			unblock()
		})
	}
	return func() {
		f.onElected = nil
		healDisk()
	}
}

func (f *faultInjector) blockLink() func() {
	from, to := f.chooseNode().name, f.chooseNode().name
	return f.network.blockDirections([]direction{{from, to}, {to, from}}[:choose(f.random, 1, 2)])
}

func (f *faultInjector) resetConnections() func() {
	process := f.chooseNode().process
	if process == nil {
		return nil
	}
	for _, peer := range f.nodes {
		if f.drawChance(2) {
			process.ResetConnections(peer.name)
		}
	}
	return func() {}
}

func (f *faultInjector) delayLinks() func() {
	slow, maxLatency := f.chooseNode(), f.drawScale(20*time.Millisecond, 6)
	var heals []func()
	for _, peer := range f.nodes {
		for _, path := range []direction{{slow.name, peer.name}, {peer.name, slow.name}} {
			if f.drawChance(2) {
				heals = append(heals, f.network.addSlowdown(path, maxLatency))
			}
		}
	}
	return joinHeals(heals...)
}

func (f *faultInjector) jumpClock() func() {
	process := f.chooseNode().process
	if process == nil {
		return nil
	}
	process.AdvanceClock(f.drawScale(100*time.Millisecond, 16))
	return func() {}
}
