package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	leaseTTL = 10 * time.Second
	// leaseFaultDuration outlasts a lease that is not renewed during the fault.
	leaseFaultDuration = leaseTTL + 2*time.Second
	maxParentLogLines  = 1000
)

var parentPattern = regexp.MustCompile(`msg="connected to parent" .*?parent=(\S+)`)

// leaseFaults has the faults of NewLeasePlan.
var leaseFaults = []Fault{
	{Kind: HangDisks, Target: Follower},
	{Kind: DropLargePackets, Target: Leader},
	{Kind: BlockToParent, Target: Follower},
	{Kind: BlockFromParent, Target: Relay},
	{Kind: HangDisks, Target: Leader},
	{Kind: DropLargePackets, Target: Follower},
	{Kind: DropLargePackets, Target: Relay},
	{Kind: BlockFromParent, Target: Follower},
	{Kind: BlockToParent, Target: Relay},
	{Kind: BlockToParent, Target: Leaf},
	{Kind: BlockFromParent, Target: Leaf},
	{Kind: DropLargeToParent, Target: Follower},
	{Kind: DropLargeFromParent, Target: Follower},
	{Kind: DropLargeToParent, Target: Relay},
	{Kind: DropLargeFromParent, Target: Relay},
}

// NewLeasePlan returns a plan with one fault that leaves a working majority, or that stops all commits. Neither may cost a live
// client its lease. Each 60 consecutive seeds have every such fault, with 3 and 5 members, in a quiet store and under load.
func NewLeasePlan(seed uint64) Plan {
	fault := leaseFaults[seed/4%uint64(len(leaseFaults))]
	// The delay varies the time from the last renewal to the fault.
	fault.Delay, fault.Duration = drawDuration(rand.New(rand.NewPCG(seed, 2)), leaseTTL/3), leaseFaultDuration
	return Plan{
		Seed: seed, MemberCount: 3 + 2*int(seed%2), BrokerCount: 4, Fanout: 2, MemberProcCount: 2,
		Sequences: [][]Fault{{fault}}, ChecksLeases: true, IsQuiet: seed%4 < 2,
	}
}

// grantLeases returns a lease through each broker. The clients renew them.
func (r *runner) grantLeases(ctx context.Context) (leases []*client.Lease) {
	ctx, cancel := context.WithTimeout(ctx, r.load.config.RecoveryTimeout)
	defer cancel()
	for _, direct := range r.load.directClients {
		// The history must explain the versions of the grant and of its expiry.
		request := checker.Request{Kind: checker.KindLeaseCommit, Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationGrantLease, TTL: leaseTTL}}}}
		session, grant := direct.NewSession(), r.load.recorder.Begin(r.load.allocateSessionID(), request, r.load.config.RecoveryTimeout)
		r.load.executeCall(session, grant)
		lease, err := session.ResumeLease(ctx, client.LeaseID(grant.Token.Version))
		if err != nil {
			r.reportFailure(fmt.Errorf("first renewal of a lease whose grant had the error %q: %w", grant.Error, err))
			return nil
		}
		leases = append(leases, lease)
	}
	return leases
}

// checkLeases runs when the fault has ended. Each client must have renewed its lease in time, unless no commit was possible or
// its broker's own port had the fault. The store must also have every lease whose client could not renew it for lack of commits.
func (f *activeFault) checkLeases(ctx context.Context, leases []*client.Lease) {
	ctx, cancel := context.WithTimeout(ctx, f.load.config.RecoveryTimeout)
	defer cancel()
	for index, lease := range leases {
		broker, err := f.cluster.Brokers[index], lease.Err()
		if lease.Close(); f.Kind == HangDisks {
			if lease, err = f.load.directClients[index].NewSession().ResumeLease(ctx, lease.ID()); err == nil {
				lease.Close()
			}
		}
		if err != nil && (f.Kind != DropLargePackets || broker != f.target.Node) {
			f.reportFailure(fmt.Errorf("the client of %s lost its lease during the %v: %w", broker.Name, f.Fault, err))
		}
	}
}

// hangDisks stops the writes of the smallest majority that includes the target, and otherwise only followers.
func (f *activeFault) hangDisks(ctx context.Context) {
	leaderName := f.load.monitor.getLeaderName()
	followers := slices.DeleteFunc(f.drawMembers(len(f.members)-1, f.target), func(member *node) bool { return member.Name == leaderName })
	hung := slices.DeleteFunc(slices.Clone(f.members), func(member *node) bool {
		return member != f.target && !slices.Contains(followers[:len(f.members)/2], member)
	})
	defer lockNodes(hung...)()
	f.logEvent("the disks of %q hang", listNames(hung))
	setHung := func(isHung bool) {
		for _, member := range hung {
			member.injection.IsDiskHung = isHung
			member.saveInjection()
		}
	}
	// These clients send no renewal that could wait in the log, so only the store's clock keeps their leases.
	idleLeases := f.grantLeases(ctx)
	for _, lease := range idleLeases {
		lease.Close()
	}
	setHung(true)
	poll.Sleep(ctx, f.Duration)
	setHung(false)
	f.checkLeases(ctx, idleLeases)
}

// findParentName returns the leader for a member, and the current parent of a broker.
func (f *activeFault) findParentName() string {
	if f.target.Depth == 0 {
		return f.load.monitor.getLeaderName()
	}
	if matches := parentPattern.FindAllStringSubmatch(f.target.ReadLogTail(maxParentLogLines), -1); len(matches) > 0 {
		return matches[len(matches)-1][1]
	}
	return f.target.Parents[0]
}

// impairPath applies a fault that lets the heartbeats of one direction, or all small packets, pass.
func (f *activeFault) impairPath(ctx context.Context) {
	from, to := f.target.Name, f.findParentName()
	if f.Kind == BlockFromParent || f.Kind == DropLargeFromParent {
		from, to = to, from
	}
	added := &devcluster.Rule{Matches: func(sender, receiver string) bool { return sender == from && receiver == to }}
	if f.Kind == DropLargePackets {
		added.Matches = matchBoundary(f.target.Name)
	} else {
		f.logEvent("the direction is from %s to %s", from, to)
	}
	if added.IsBlocked = f.Kind == BlockToParent || f.Kind == BlockFromParent; !added.IsBlocked {
		// Only the second size lets a TLS handshake pass.
		added.MaxChunkBytes = drawElement(f.random, []int{1400, 8000})
		f.logEvent("writes above %d bytes are lost", added.MaxChunkBytes)
	}
	defer f.network.AddRule(added)()
	// A quiet store has no other large packet.
	if added.MaxChunkBytes > 0 {
		f.load.startLargeCommits(f.Duration)
	}
	poll.Sleep(ctx, f.Duration)
}

// startLargeCommits starts one through each broker.
func (l *Load) startLargeCommits(timeout time.Duration) {
	for _, direct := range l.directClients {
		if operation := l.beginCall(l.allocateSessionID(), l.workload.DrawLargeCommit(checker.MaxLargeValueBytes), timeout); operation != nil {
			l.sessions.Go(func() { l.executeCall(direct.NewSession(), operation) })
		}
	}
}
