package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/mutation"
	"holloway.example/rootcast/internal/wire"
)

// minCommitTimeout is the least timeout of a forwarded commit. It covers a client's first three attempts.
const minCommitTimeout = 15 * time.Second

// maxHedgeableBytes bounds the copies of bodies that are kept for hedges, which the server's memory budget omits.
const maxHedgeableBytes = 1 << 20

var (
	errRetried = kv.Errorf(kv.CodeOutcomeUnknown, "another attempt of the commit now waits for its outcome")
	errHedged  = kv.Errorf(kv.CodeOutcomeUnknown, "the commit was sent through two relays, and the first did not report its outcome")
)

// forwardedCommit is a commit with an open upstream call, or two if it was hedged.
type forwardedCommit struct {
	broker   *Broker
	bodyHash xxh3.Uint128
	link     *link
	// body is nil unless the commit may be hedged.
	body     []byte
	isHedged bool
	// withdraw is nil unless the commit is large.
	withdraw func()
	// done belongs to the newest attempt, and is nil once it was called.
	done func(*wire.CommitReply, error)
}

// Commit implements server.Backend.
//
// A retry takes over the open call of an earlier attempt. Members deduplicate only at apply, so forwarding
// it would multiply the load of a leader that is already behind (journal/scale.md). Whatever
// can lose the earlier attempt, such as a closed link or a new leader, also fails that call.
func (b *Broker) Commit(message *wire.Commit, done func(*wire.CommitReply, error)) (withdraw func()) {
	// The body contains the commit's random ID, and is the same in every attempt.
	bodyHash, selected := xxh3.Hash128(message.Body), b.selectCommitLink(len(message.Body))
	if len(message.BodySuffix) > 0 {
		bodyHash.Lo ^= xxh3.Hash(message.BodySuffix)
	}
	if open := b.commits[bodyHash]; open != nil && open.link == selected {
		superseded := open.done
		open.done = done
		superseded(nil, errRetried)
		return open.withdraw
	}
	forwarded := &forwardedCommit{broker: b, bodyHash: bodyHash, link: selected, done: done}
	b.commits[bodyHash] = forwarded
	var sendTime time.Duration
	// Only a relay has an alternative: every path through the members ends at the leader.
	hasAlternative := selected != nil && selected == b.upstream.parent && b.config.Parents[selected.parentIndex].IsRelay
	if hasAlternative && b.hedgeableBytes+len(message.Body) <= maxHedgeableBytes {
		sendTime, forwarded.body = b.loop.Now(), slices.Concat(message.Body, message.BodySuffix)
		b.hedgeableBytes += len(forwarded.body)
		b.commitHedger.addCandidate(forwarded, 0, sendTime)
	}
	request := &wire.Commit{Timeout: max(message.Timeout, minCommitTimeout), Body: message.Body, BodySuffix: message.BodySuffix}
	call(b, selected, request, func(reply *wire.CommitReply, err error) {
		forwarded.finishCall(reply, err)
		if err == nil && forwarded.body != nil {
			b.commitHedger.observeReply(sendTime)
		}
		b.hedgeableBytes -= len(forwarded.body)
		forwarded.body = nil
	})
	if len(message.Body) > wire.MaxSmallCommitBytes {
		forwarded.withdraw = forwarded.buildWithdrawal()
	}
	return forwarded.withdraw
}

// selectCommitLink returns nil without a parent.
func (b *Broker) selectCommitLink(bodyBytes int) *link {
	if bodyBytes > wire.MaxSmallCommitBytes {
		return b.upstream.getBulkLink()
	}
	return cmp.Or(b.upstream.getLeaderLink(), b.upstream.parent)
}

func (f *forwardedCommit) isOpen(uint64) bool { return f.done != nil }

func (f *forwardedCommit) sendHedge(standby *link) {
	f.isHedged = true
	call(f.broker, standby, &wire.Commit{Timeout: minCommitTimeout, Body: f.body}, func(reply *wire.CommitReply, err error) {
		if f.done != nil && isRecordedOutcome(reply, err) {
			f.finishCall(reply, nil)
			f.broker.counters.WonCommitHedges++
			f.broker.observeWonHedge()
		}
	})
}

// isRecordedOutcome is false for an error and for a reply from below the deduplication horizon, which describe only their own attempt.
func isRecordedOutcome(reply *wire.CommitReply, err error) bool {
	return err == nil && reply.Result != kv.CodeOutcomeUnknown
}

// finishCall never reports that a hedged commit is in no log, because its other call may have put it there.
func (f *forwardedCommit) finishCall(reply *wire.CommitReply, err error) {
	b := f.broker
	if f.isHedged && !isRecordedOutcome(reply, err) && !mutation.Enabled(mutation.IgnoreHedgedCommit) {
		err = errHedged
	}
	done := f.done
	if done == nil {
		return
	}
	f.done = nil
	if b.commits[f.bodyHash] == f {
		delete(b.commits, f.bodyHash)
	}
	if err == nil {
		b.standbys.newestVersion = max(b.standbys.newestVersion, reply.Version)
	}
	done(reply, err)
}
