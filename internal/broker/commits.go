package broker

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/platform/mutation"
	"holloway.example/rootcast/internal/server"
)

// minCommitTimeout is the least timeout of a forwarded commit. It covers a client's first three attempts.
// The first broker adds it to the timeout of a client's commit, so a relay knows how long that attempt waits.
const minCommitTimeout = 15 * time.Second

// maxHedgeableBytes bounds the copies of bodies that are kept for hedges, which the server's memory budget omits.
const maxHedgeableBytes = 1 << 20

// hedgeOutcomeTimeout is how long the refusal of a hedged commit's first call waits for the hedge's result.
const hedgeOutcomeTimeout = 500 * time.Millisecond

// computeMaxQueueTime bounds the wait of an unmerged commit for the window, given its forwarded timeout. So an overloaded store executes
// commits whose callers still wait, and a client gets the refusal before its attempt times out. Each such retry has twice
// the timeout, so a long queue refuses new commits and serves the old ones. See journal/overload-0.10.0.md.
func computeMaxQueueTime(timeout time.Duration) time.Duration {
	// A leaf of release 0.9.0 adds nothing to the timeout, so its commits count as first attempts.
	const firstAttemptTimeout = 2 * time.Second
	return max(timeout-minCommitTimeout, firstAttemptTimeout) / 4 * 3
}

// A commit costs one more unit of the window for each commitUnitBytes.
const commitUnitBytes = 1 << 10

var (
	errUselessHedge = kv.Errorf(kv.CodeUnavailable, "the relay takes no hedged commit while its own commits are late")
	errHedged       = kv.Errorf(kv.CodeOutcomeUnknown, "the commit was sent through two relays, and one did not report its outcome")
)

// largeJobWindowCount makes two concurrent large jobs rarely share a window. It is fixed, so that many barriers cannot multiply the bytes in flight.
const largeJobWindowCount = 8

// commitTable paces, forwards and hedges commits.
type commitTable struct {
	loop     event.Loop
	upstream *upstream.Upstream
	// isTop is set if the cluster file makes a member the parent. The windows apply to
	// a member's child: the burst windows to merged commits, and window to the other small ones.
	isTop    bool
	refusals refusalCache
	window   flow.Window
	// The leader may hold a large job's commits for many round trips, so other jobs must not wait for that window.
	// Small jobs share the first window, and the hash of a large job's barrier selects one of the others.
	burstWindows [1 + largeJobWindowCount]flow.BurstWindow
	hedgeGate    flow.HedgeGate
	// commits holds the open calls by the hash of their bodies. The links' limits bound it.
	commits map[xxh3.Uint128]*forwardedCommit
	// hedgeableBytes is the total size of their copied bodies.
	hedgeableBytes            int
	pacedCount, wonHedgeCount uint64
	freeCommits               server.FreeList[forwardedCommit]
	request                   wire.Commit // scratch space
}

// commitAttempt is one call of Commit. It holds cost in the windows from startTime on, and the hedge gate times it if isSampled.
type commitAttempt struct {
	done      func(*wire.CommitReply, error)
	cost      commitCost
	startTime time.Duration
	isSampled bool
	// startVersion is the newest version that the broker knew at startTime.
	startVersion uint64
}

// forwardedCommit is a commit with an open upstream call, or two if it was hedged.
type forwardedCommit struct {
	table    *commitTable
	bodyHash xxh3.Uint128
	link     *upstream.Link
	// body is nil, and sendTime zero, unless the commit may be hedged.
	body     []byte
	sendTime time.Duration
	// handleReply is handleFirstReply, allocated once.
	handleReply upstream.ReplyHandler
	reply       wire.CommitReply
	// mayHedgeApply is set from when the hedge is sent until it is refused, and isHedgeOpen until any result.
	mayHedgeApply, isHedgeOpen bool
	// finishRefusal is set while the first call's refusal waits for the hedge.
	finishRefusal func()
	// withdraw is nil unless the commit is large or merged.
	withdraw func()
	// isReusable is set if no hedge or withdrawal can refer to the commit after its reply.
	isReusable bool
	// commitAttempt is the newest attempt. Its done is nil once it was called.
	commitAttempt
}

// commitCost is zero for a commit that no window applies to. The leader paces large ones.
type commitCost struct {
	unitCount int
	// These are zero unless the commit is merged.
	mergedBytes int
	burstWindow *flow.BurstWindow
}

func (t *commitTable) measureCost(body []byte) (cost commitCost) {
	if parent := t.upstream.Parent(); (t.isTop || parent != nil && !parent.IsToRelay()) && len(body) <= wire.MaxSmallCommitBytes {
		if cost.unitCount = 1 + len(body)/commitUnitBytes; wire.IsMergedBody(body) {
			cost.mergedBytes, cost.burstWindow = len(body), &t.burstWindows[0]
			if name, isLarge := wire.PeekLargeJobBarrier(body); isLarge {
				cost.burstWindow = &t.burstWindows[1+xxh3.HashString(name)%largeJobWindowCount]
			}
		}
	}
	return cost
}

// setPaused forgets the refusals of an election's start, because the new leader takes the queued commits.
func (t *commitTable) setPaused(isPaused bool) {
	if isPaused {
		t.refusals = refusalCache{}
	}
	t.window.SetPaused(isPaused)
	for index := range t.burstWindows {
		t.burstWindows[index].SetPaused(isPaused)
	}
}

// PaceCommit implements server.BrokerBackend.
func (t *commitTable) PaceCommit(r *server.Request, message *wire.Commit, forward func(*server.Request, *wire.Commit)) {
	cost, isFull := t.measureCost(message.Body), t.window.IsFull()
	if cost.mergedBytes > 0 {
		isFull = cost.burstWindow.IsFull()
	}
	if r.IsFromClient() {
		message.Timeout += minCommitTimeout
		// A retry that takes over an open call sends nothing.
		isFull = isFull && t.findOpenCall(message, hashBody(message)) == nil
	}
	switch {
	case r.IsHedge() && (isFull || t.hedgeGate.IsLate(t.loop.TurnTime())):
		r.Fail(errUselessHedge)
	case cost.unitCount > 0 && isFull:
		message.Body = bytes.Clone(message.Body) // It aliases the connection's read buffer.
		r.ChargeCommitBody()
		t.pacedCount++
		if cost.mergedBytes > 0 {
			cost.burstWindow.Queue.Push(server.DescribeMergedCommit(message.Body), r.Postpone(func() { t.forwardUnlessRefused(r, message, forward) }))
			return
		}
		user, key := wire.ScanCommit(message.Body)
		resume := r.PostponeWithTimeout(computeMaxQueueTime(message.Timeout), func(queueTime time.Duration) {
			t.window.Overload.QueueTime = queueTime
			t.forwardUnlessRefused(r, message, forward)
		})
		t.window.Queue.Push(cmp.Or(r.GetRestrictedUser(), user), key, cost.unitCount, resume)
	case cost.unitCount > 0:
		if !t.window.IsFull() {
			t.window.Overload.QueueTime = 0
		}
		t.forwardUnlessRefused(r, message, forward)
	default:
		forward(r, message)
	}
}

func (t *commitTable) forwardUnlessRefused(r *server.Request, message *wire.Commit, forward func(*server.Request, *wire.Commit)) {
	if err := t.refusals.admitCommit(t.loop.TurnTime()); err != nil {
		r.Fail(err)
	} else {
		forward(r, message)
	}
}

func (t *commitTable) startAttempt(body []byte, done func(*wire.CommitReply, error)) commitAttempt {
	attempt := commitAttempt{done: done, cost: t.measureCost(body), startTime: t.loop.TurnTime()}
	if attempt.cost.mergedBytes > 0 {
		attempt.cost.burstWindow.StartRequest(attempt.cost.mergedBytes)
	} else if attempt.cost.unitCount > 0 {
		attempt.isSampled = t.hedgeGate.StartSample(attempt.startTime)
		t.window.StartRequest(attempt.cost.unitCount)
		attempt.startVersion = t.upstream.GetNewestVersion()
	}
	return attempt
}

func (t *commitTable) finishAttempt(attempt commitAttempt, reply *wire.CommitReply, err error) {
	attempt.done(reply, err)
	if attempt.cost.unitCount == 0 {
		return
	}
	now := t.loop.TurnTime()
	t.refusals.observeResult(err, attempt.startTime, now)
	if err == nil && reply.Result == kv.CodeOK && attempt.cost.mergedBytes == 0 && reply.Version > attempt.startVersion {
		t.window.Overload.ObserveBacklog(reply.Version-attempt.startVersion, attempt.startTime, now)
	}
	if attempt.isSampled {
		t.hedgeGate.FinishSample(now, err)
	}
	if attempt.cost.mergedBytes == 0 {
		t.window.FinishRequest(attempt.cost.unitCount, attempt.startTime, now, err)
		return
	}
	var results kv.PackedResults
	if err == nil {
		results = reply.Results
	}
	result, isApplied := wire.UnpackMergedResult(results)
	attempt.cost.burstWindow.FinishRequest(attempt.cost.mergedBytes, result.WaitedBytes, isApplied)
}

// Commit implements server.Backend.
//
// A retry takes over the open call of an earlier attempt. Members deduplicate only at apply, so forwarding
// it would multiply the load of a leader that is already behind (journal/scale.md). Whatever
// can lose the earlier attempt, such as a closed link or a new leader, also fails that call.
func (t *commitTable) Commit(message *wire.Commit, done func(*wire.CommitReply, error)) (withdraw func()) {
	attempt := t.startAttempt(message.Body, done)
	bodyHash, selected := hashBody(message), t.selectCommitLink(len(message.Body))
	if open := t.findOpenCall(message, bodyHash); open != nil {
		superseded := open.commitAttempt
		// The reply answers the first attempt. Timed from this one, it would lower the window's base latency for good.
		attempt.startTime, attempt.startVersion = superseded.startTime, superseded.startVersion
		open.commitAttempt = attempt
		t.finishAttempt(superseded, nil, server.ErrRetried)
		return open.withdraw
	}
	forwarded := t.freeCommits.Take(allocateForwardedCommit)
	*forwarded = forwardedCommit{table: t, bodyHash: bodyHash, link: selected, handleReply: forwarded.handleReply, commitAttempt: attempt}
	t.commits[bodyHash] = forwarded
	// Only a relay has an alternative: every path through the members ends at the leader.
	hasAlternative := selected != nil && selected == t.upstream.Parent() && selected.IsToRelay()
	// A merged commit is late whenever its job starts, because it waits in the relay's window.
	if hasAlternative && t.hedgeableBytes+len(message.Body) <= maxHedgeableBytes && !wire.IsMergedBody(message.Body) {
		forwarded.sendTime, forwarded.body = t.loop.Now(), slices.Concat(message.Body, message.BodySuffix)
		t.hedgeableBytes += len(forwarded.body)
		t.upstream.CommitHedger.AddCandidate(forwarded, 0, forwarded.sendTime)
	}
	t.request = wire.Commit{Timeout: max(message.Timeout, minCommitTimeout), Body: message.Body, BodySuffix: message.BodySuffix}
	err := selected.StartCall(&t.request, forwarded.handleReply)
	if t.request = (wire.Commit{}); err != nil {
		forwarded.handleReply(0, nil, err)
		return nil
	}
	if len(message.Body) > wire.MaxSmallCommitBytes || wire.IsMergedBody(message.Body) {
		forwarded.withdraw = forwarded.buildWithdrawal()
	} else {
		forwarded.isReusable = !hasAlternative
	}
	return forwarded.withdraw
}

func allocateForwardedCommit() *forwardedCommit {
	f := new(forwardedCommit)
	f.handleReply = f.handleFirstReply
	return f
}

// handleFirstReply is the upstream.ReplyHandler of the call that is no hedge.
func (f *forwardedCommit) handleFirstReply(messageType wire.Type, body []byte, err error) {
	t := f.table
	if err == nil {
		err = f.link.ParseReply(messageType, body, &f.reply)
	}
	f.finishFirstCall(&f.reply, err)
	if err == nil && f.body != nil {
		t.upstream.CommitHedger.ObserveReply(f.sendTime)
	}
	t.hedgeableBytes -= len(f.body)
	f.body, f.reply = nil, wire.CommitReply{}
	if f.isReusable {
		t.freeCommits.Put(f)
	}
}

// hashBody identifies a commit. The body contains its random ID, and is the same in every attempt.
func hashBody(message *wire.Commit) xxh3.Uint128 {
	bodyHash := xxh3.Hash128(message.Body)
	if len(message.BodySuffix) > 0 {
		bodyHash.Lo ^= xxh3.Hash(message.BodySuffix)
	}
	return bodyHash
}

// findOpenCall returns the call that message would take over, or nil.
func (t *commitTable) findOpenCall(message *wire.Commit, bodyHash xxh3.Uint128) *forwardedCommit {
	if open := t.commits[bodyHash]; open != nil && open.link == t.selectCommitLink(len(message.Body)) {
		return open
	}
	return nil
}

// selectCommitLink returns nil without a parent.
func (t *commitTable) selectCommitLink(bodyBytes int) *upstream.Link {
	if bodyBytes > wire.MaxSmallCommitBytes {
		return t.upstream.GetUploadLink()
	}
	return cmp.Or(t.upstream.GetLeaderLink(), t.upstream.Parent())
}

func (f *forwardedCommit) IsOpen(uint64) bool { return f.done != nil }

func (f *forwardedCommit) SendHedge(standby *upstream.Link) {
	f.mayHedgeApply, f.isHedgeOpen = true, true
	upstream.Call(standby, &wire.Commit{Timeout: minCommitTimeout, Body: f.body}, func(reply *wire.CommitReply, err error) {
		f.mayHedgeApply, f.isHedgeOpen = !isRefusal(err), false
		if f.done != nil && isRecordedOutcome(reply, err) {
			f.finishCall(reply, nil)
			f.table.wonHedgeCount++
			f.table.upstream.CommitHedger.ObserveWonHedge()
		}
		if f.finishRefusal != nil {
			f.finishRefusal()
		}
	})
}

// isRecordedOutcome is false for an error and for a reply from below the deduplication horizon, which describe only their own attempt.
func isRecordedOutcome(reply *wire.CommitReply, err error) bool {
	return err == nil && reply.Result != kv.CodeOutcomeUnknown
}

// isRefusal reports whether err means that its call put the commit in no log.
func isRefusal(err error) bool { return err != nil && kv.CodeOf(err) != kv.CodeOutcomeUnknown }

// finishFirstCall holds a refusal back while the hedge is open, because the refusal of both calls is conclusive.
func (f *forwardedCommit) finishFirstCall(reply *wire.CommitReply, err error) {
	if f.done == nil || !f.isHedgeOpen || !isRefusal(err) || mutation.Enabled(mutation.IgnoreHedgedCommit) {
		f.finishCall(reply, err)
		return
	}
	f.preventTakeover()
	timer := f.table.loop.NewTimer(func() { f.finishCall(nil, err) })
	timer.Reset(hedgeOutcomeTimeout)
	f.finishRefusal = func() {
		timer.Stop()
		f.finishCall(nil, err)
	}
}

// preventTakeover makes a later attempt of the commit send its own call.
func (f *forwardedCommit) preventTakeover() {
	if f.table.commits[f.bodyHash] == f {
		delete(f.table.commits, f.bodyHash)
	}
}

// finishCall reports that a hedged commit is in no log only if the hedge was refused too.
func (f *forwardedCommit) finishCall(reply *wire.CommitReply, err error) {
	t := f.table
	if f.mayHedgeApply && !isRecordedOutcome(reply, err) && !mutation.Enabled(mutation.IgnoreHedgedCommit) {
		err = errHedged
	}
	attempt := f.commitAttempt
	if attempt.done == nil {
		return
	}
	f.done = nil
	f.preventTakeover()
	if err == nil {
		t.upstream.ObserveCommitReply(reply)
	}
	t.finishAttempt(attempt, reply, err)
}

// buildWithdrawal returns the function that withdraws the last call on f.link.
func (f *forwardedCommit) buildWithdrawal() func() {
	callID := f.link.GetLastCallID()
	return func() {
		f.preventTakeover()
		f.link.WithdrawCall(callID)
	}
}
