package simulation

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

// slowFaultKinds cause hedges, moves, handovers, held appends and interrupted staging.
var slowFaultKinds = []faultKind{
	{"slow parent", (*faultInjector).delayParent},
	{"slow leader", (*faultInjector).delayLeader},
	{"slow relay without a parent", (*faultInjector).disconnectSlowRelay},
	{"kill during a staged commit", (*faultInjector).interruptStaging},
}

// adaptToSlowMachines makes a healthy node fast and calls frequent, because brokers compare their parents only under load.
func (s *settings) adaptToSlowMachines() {
	s.TreeDepth, s.LinkDelay = max(s.TreeDepth, 2), transport.Delay{}
	s.ReadPaths = []server.ReadPath{server.ReadPathEntries, server.ReadPathEntries, server.ReadPathAudit}
	s.MaxNetworkLatency, s.MaxWorkLatency = min(s.MaxNetworkLatency, time.Millisecond), min(s.MaxWorkLatency, 2*time.Millisecond)
	s.BurstInterval, s.FirstAttemptTimeout, s.CancelsRetries = 100*time.Millisecond, retry.FirstAttemptTimeout, true
	s.FaultDuration, s.MaxFaultInterval, s.MaxOutage = 8*time.Second, 2*time.Second, 5*time.Second
}

func joinHeals(heals ...func()) func() {
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// delayOutput delays all that the node with name sends to other nodes.
func (f *faultInjector) delayOutput(name string, maxLatency time.Duration) func() {
	var heals []func()
	for _, peer := range f.nodes {
		heals = append(heals, f.network.addSlowdown(direction{name, peer.name}, maxLatency))
	}
	return joinHeals(heals...)
}

func (f *faultInjector) delayParent() func() {
	name := choose(f.random, f.brokers...).instance.GetStats().ParentName
	if name == "" {
		return nil
	}
	return f.delayOutput(name, f.drawScale(20*time.Millisecond, 4))
}

func (f *faultInjector) delayLeader() func() {
	leader := f.findLeader()
	if leader == nil {
		return nil
	}
	return f.delayOutput(leader.name, f.drawScale(30*time.Millisecond, 2))
}

// disconnectSlowRelay makes a leaf's relay refuse commits after they were hedged, and before the hedges are answered.
func (f *faultInjector) disconnectSlowRelay() func() {
	leaf := choose(f.random, f.brokers[len(f.brokers)-brokersPerLevel:]...)
	index := slices.IndexFunc(f.brokers, func(b *brokerNode) bool { return b.name == leaf.instance.GetStats().ParentName })
	if index < 0 || f.brokers[index].process == nil {
		return nil
	}
	relay, alternative := f.brokers[index], f.brokers[index-index%brokersPerLevel+(index+1)%brokersPerLevel]
	var paths []direction
	for _, parent := range relay.parents {
		paths = append(paths, direction{relay.name, parent.Name})
		relay.process.ResetConnections(parent.Name)
	}
	return joinHeals(f.network.blockDirections(paths), f.delayOutput(relay.name, 30*time.Millisecond), f.delayOutput(alternative.name, 200*time.Millisecond))
}

// interruptStaging restarts the next members that apply a part of a staged commit.
func (f *faultInjector) interruptStaging() func() {
	f.onStaged = func(m *memberNode) {
		if f.drawChance(2) {
			f.onStaged = nil
		}
		f.world.Schedule(f.drawScale(time.Millisecond/8, 8), func() {
			m.kill(false)
			f.world.Schedule(f.drawScale(10*time.Millisecond, 7), m.start)
		})
	}
	return func() { f.onStaged = nil }
}
