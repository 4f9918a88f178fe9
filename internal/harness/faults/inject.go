package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/platform/poll"
)

// activeFault is a Fault while it runs. Each of its methods undoes its fault before it returns.
type activeFault struct {
	*runner
	Fault
	random *rand.Rand
	target *node
}

// runSequence injects faults in order, until ctx ends.
func (r *runner) runSequence(ctx context.Context, sequenceIndex int, faults []Fault) {
	for index, fault := range faults {
		var leases []*client.Lease
		if r.plan.ChecksLeases {
			leases = r.grantLeases(ctx)
		}
		if poll.Sleep(ctx, fault.Delay); ctx.Err() != nil {
			return
		}
		// Each fault has its own generator, so that its draws do not depend on the timing of others.
		random := rand.New(rand.NewPCG(r.plan.Seed, uint64(1+sequenceIndex)<<32|uint64(index)))
		active := &activeFault{runner: r, Fault: fault, random: random, target: r.drawTarget(random, fault.Target)}
		r.logEvent("begin %v: %s", fault, active.target.Name)
		active.injectFault(ctx)
		r.logEvent("end %s: %s", fault.Kind, active.target.Name)
		active.checkLeases(ctx, leases)
		if fault.Inspect != nil {
			fault.Inspect(r.load.monitor.getStatus())
		}
	}
}

func (r *runner) drawTarget(random *rand.Rand, target Target) *node {
	leaderName := r.load.monitor.getLeaderName()
	return drawElement(random, slices.DeleteFunc(slices.Clone(r.nodes), func(candidate *node) bool {
		switch {
		case candidate.Depth == 0 && candidate.Name == leaderName:
			return target != Leader
		case candidate.Depth == 0:
			return target != Follower
		case candidate.IsRelay:
			return target != Relay
		default:
			return target != Leaf
		}
	}))
}

func (f *activeFault) injectFault(ctx context.Context) {
	switch f.Kind {
	case Kill, Terminate, Reboot:
		f.restartNodes(ctx, f.target)
	case KillAll, RebootAll:
		f.restartNodes(ctx, f.members...)
	case Pause:
		defer lockNodes(f.target)()
		f.reportFailure(f.target.Pause())
		poll.Sleep(ctx, f.Duration)
		f.reportFailure(f.target.Resume())
	case Isolate, BlockOutput, BlockInput, Split, BlockLink, SlowLinks, ResetConnection:
		f.impairNetwork(ctx)
	case BlockToParent, BlockFromParent, DropLargePackets, DropLargeToParent, DropLargeFromParent:
		f.impairPath(ctx)
	case HangDisks:
		f.hangDisks(ctx)
	case SlowOutput:
		defer f.network.AddRule(&devcluster.Rule{Matches: f.isFromTarget, Latency: slowOutputLatency})()
		poll.Sleep(ctx, f.Duration)
	case DisconnectSlowRelay:
		f.disconnectSlowRelay(ctx)
	case LargeCommits:
		f.sendLargeCommits(ctx)
	case Upgrade:
		f.upgradeNodes(ctx)
	case JumpClock:
		defer lockNodes(f.target)()
		f.target.injection.ClockOffset += drawDuration(f.random, drawElement(f.random, []time.Duration{time.Second, time.Minute, 24 * time.Hour}))
		f.logEvent("clock offset of %s is %v", f.target.Name, f.target.injection.ClockOffset)
		f.target.saveInjection()
		poll.Sleep(ctx, f.Duration)
	case SlowDisk, FailingDisk, FullDisk:
		f.impairDisk(ctx)
	case DeposeLeader:
		f.deposeLeader(ctx)
	case DamageDisk:
		f.damageDisk(ctx)
	case DamageQuorum:
		f.damageQuorum(ctx)
	case WipeMinority:
		f.wipeMinority(ctx)
	default:
		f.reportFailure(fmt.Errorf("unknown kind of fault %q", f.Kind))
	}
}

func (f *activeFault) restartNodes(ctx context.Context, nodes ...*node) {
	defer lockNodes(nodes...)()
	for _, stopped := range nodes {
		if f.Kind == Terminate {
			stopped.terminateProcess()
		} else {
			stopped.killProcess()
		}
		if f.Kind == Reboot || f.Kind == RebootAll {
			stopped.removeWitness()
		}
	}
	for _, index := range f.random.Perm(len(nodes)) {
		poll.Sleep(ctx, f.Duration/time.Duration(len(nodes)))
		nodes[index].startProcess()
	}
}

func (f *activeFault) impairNetwork(ctx context.Context) {
	name := f.target.Name
	added := &devcluster.Rule{Matches: matchBoundary(name), IsBlocked: true}
	switch f.Kind {
	case BlockOutput:
		added.Matches = f.isFromTarget
	case BlockInput, ResetConnection:
		added.Matches = func(_, receiver string) bool { return receiver == name }
	case Split:
		side := slices.DeleteFunc(listNames(f.nodes), func(other string) bool { return f.random.IntN(3) > 0 && other != name })
		f.logEvent("one side is %q", side)
		added.Matches = matchBoundary(side...)
	case BlockLink:
		other := f.drawMembers(2, f.target)[0].Name
		f.logEvent("the link is from %s to %s", name, other)
		added.Matches = func(sender, receiver string) bool {
			return sender == name && receiver == other || sender == other && receiver == name
		}
	case SlowLinks:
		added.IsBlocked, added.Latency = false, drawDuration(f.random, 400*time.Millisecond)
		added.TimePerByte = drawElement(f.random, []time.Duration{0, time.Microsecond, 20 * time.Microsecond})
		f.logEvent("latency is %v, and %v for each byte", added.Latency, added.TimePerByte)
	}
	defer f.network.AddRule(added)()
	poll.Sleep(ctx, f.Duration)
	// Held data arrives late after some partitions, and is lost after others.
	if f.Kind == ResetConnection || f.random.IntN(3) == 0 {
		f.network.ResetConnections(added.Matches)
	}
}

// drawMembers returns count random members other than excluded.
func (f *activeFault) drawMembers(count int, excluded *node) []*node {
	others := slices.DeleteFunc(slices.Clone(f.members), func(member *node) bool { return member == excluded })
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:count]
}

func (f *activeFault) impairDisk(ctx context.Context) {
	target := f.target
	defer lockNodes(target)()
	// A member that cannot open its directory at startup exits, so the fault must begin after that.
	if f.Kind != SlowDisk {
		f.reportFailure(f.waitUntilListening(ctx, target))
	}
	switch f.Kind {
	case SlowDisk:
		target.injection.DiskDelay = drawDuration(f.random, drawElement(f.random, []time.Duration{50 * time.Millisecond, f.Duration}))
	case FailingDisk:
		target.injection.DiskErrorRate = drawElement(f.random, []float64{0.02, 0.2, 1})
	case FullDisk:
		target.limitFileSize(f.random.Uint64N(16 << 10))
	}
	f.logEvent("injection of %s is %+v", target.Name, target.injection)
	target.saveInjection()
	poll.Sleep(ctx, f.Duration)
	if f.random.IntN(3) == 0 {
		f.logEvent("kill %s", target.Name)
		target.killProcess()
		defer target.startProcess()
	}
	target.injection.DiskDelay, target.injection.DiskErrorRate = 0, 0
	target.saveInjection()
	target.limitFileSize(unix.RLIM_INFINITY)
}

func (f *activeFault) waitUntilListening(ctx context.Context, member *node) error {
	ctx, cancel := context.WithTimeout(ctx, f.load.config.RecoveryTimeout)
	defer cancel()
	return f.cluster.WaitUntilReady(ctx, member.Node)
}

func (f *activeFault) deposeLeader(ctx context.Context) {
	defer lockNodes(f.target)()
	// The brokers below the leader stay with it, so that it receives reads when it resumes.
	side := []string{f.target.Name}
	for _, broker := range f.cluster.Brokers {
		if slices.Contains(side, broker.Parents[0]) {
			side = append(side, broker.Name)
		}
	}
	f.reportFailure(f.target.Pause())
	defer f.network.AddRule(&devcluster.Rule{Matches: matchBoundary(side...), IsBlocked: true})()
	f.load.waitForCommit(ctx, f.Duration)
	poll.Sleep(ctx, divergenceDuration)
	f.reportFailure(f.target.Resume())
	poll.Sleep(ctx, divergenceDuration)
}
