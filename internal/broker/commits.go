package broker

import (
	"cmp"
	"time"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

const (
	// minCommitTimeout is the least timeout of a forwarded commit. It covers a client's first three attempts.
	minCommitTimeout = 15 * time.Second
	// With burstCommitCount commits open, which is most of the least send window, a relay sends further ones through
	// its follower. That copies them to the other followers, which spares the leader's network (journal/batch-copies.md).
	burstCommitCount = 96
	// A relay writes to the leader about writesPerCommitLatency times in each commit latency. The
	// packet rate at the leader therefore falls when its network starts to queue (journal/packet-rate.md).
	writesPerCommitLatency = 2
)

var errRetried = kv.Errorf(kv.CodeOutcomeUnknown, "another attempt of the commit now waits for its outcome")

// forwardedCommit is a commit whose upstream call is open. done belongs to its newest attempt.
type forwardedCommit struct {
	link   *link
	sentAt time.Duration
	done   func(*wire.CommitReply, error)
}

// Commit implements server.Backend.
//
// A retry takes over the open call of an earlier attempt. Members deduplicate only at apply, so forwarding
// it would multiply the load of a leader that is already behind (journal/scale.md). Whatever
// can lose the earlier attempt, such as a closed link or a new leader, also fails that call.
func (b *Broker) Commit(message *wire.Commit, done func(*wire.CommitReply, error)) {
	// The body contains the commit's random ID, and is the same in every attempt.
	bodyHash, selected := xxh3.Hash128(message.Body), b.selectCommitLink(len(message.Body))
	if len(message.BodySuffix) > 0 {
		bodyHash.Lo ^= xxh3.Hash(message.BodySuffix)
	}
	if open := b.commits[bodyHash]; open != nil && (open.link == selected || b.isBurstRoute(open.link)) {
		superseded := open.done
		open.done = done
		superseded(nil, errRetried)
		return
	}
	forwarded := &forwardedCommit{link: selected, sentAt: b.loop.Now(), done: done}
	b.commits[bodyHash] = forwarded
	request := &wire.Commit{Timeout: max(message.Timeout, minCommitTimeout), Body: message.Body, BodySuffix: message.BodySuffix}
	call(b, selected, request, func(reply *wire.CommitReply, err error) {
		if b.commits[bodyHash] == forwarded {
			delete(b.commits, bodyHash)
		}
		if err == nil && forwarded.link == b.upstream.leader {
			b.hedger.observeCommit(b.loop.Now() - forwarded.sentAt)
			forwarded.link.conn.LimitWriteInterval(b.hedger.commitLatency / writesPerCommitLatency)
		}
		forwarded.done(reply, err)
	})
}

// selectCommitLink returns nil without a parent.
func (b *Broker) selectCommitLink(bodyBytes int) *link {
	switch {
	case bodyBytes > maxOrderedRequestBytes:
		return b.upstream.getBulkLink()
	case b.config.CommitsViaParent, len(b.commits) >= burstCommitCount && b.isBurstRoute(b.upstream.parent):
		return b.upstream.parent
	default:
		return cmp.Or(b.upstream.getLeaderLink(), b.upstream.parent)
	}
}

// isBurstRoute reports whether l, which may be nil, is one of the two healthy links that a relay's commits alternate between.
func (b *Broker) isBurstRoute(l *link) bool {
	u := &b.upstream
	return b.config.AvoidLeader && (l == u.parent || l == u.leader) && u.getHealth(l) == healthy
}
