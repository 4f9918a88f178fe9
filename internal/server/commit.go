package server

import (
	"encoding/binary"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// committer validates and authorizes commits at the first server, and passes them to the backend.
type committer struct {
	head   *Head
	access *authorizer
	broker BrokerBackend // nil on a member
	rates  *rateTable
	// admissions is used only on a member.
	admissions *sharedAdmissionQueue
	// commit is Backend.Commit. forward calls it, and answers the request.
	commit      func(*wire.Commit, func(*wire.CommitReply, error)) func()
	forward     func(*Request, *wire.Commit)
	codec       wire.Codec
	freeCommits FreeList[reusableCommit]
}

// reusableCommit holds a small commit that needs no authorization. It is reused once the backend has answered it.
// Whatever refers to request or message after that must retain the request, or clear Request.reusable.
type reusableCommit struct {
	request Request
	message wire.Commit
	finish  func(*wire.CommitReply, error)
}

func newCommitter(head *Head, access *authorizer, broker BrokerBackend, commit func(*wire.Commit, func(*wire.CommitReply, error)) func()) *committer {
	return &committer{head: head, access: access, broker: broker, commit: commit, forward: func(r *Request, message *wire.Commit) {
		r.enterStage(stageBackend)
		r.retain()
		if r.reusable == nil {
			r.withdraw = commit(message, r.finishCommit)
		} else {
			commit(message, r.reusable.finish) // It is neither large nor merged, so it has no withdrawal.
			message.Body = nil
		}
	}}
}

// handleSmallCommit is startRequest for a reusableCommit. It allocates nothing.
func (c *committer) handleSmallCommit(requests *requestTable, sender *connection, id uint64, body []byte) error {
	if err := requests.memory.checkCapacity(sender.share, wire.TypeCommit, len(body)); err != nil {
		sender.send(id, wire.NewError(err))
		return nil
	}
	reusable := c.freeCommits.Take(c.allocateCommit)
	r, message := &reusable.request, &reusable.message
	*r, *message = Request{holder: sender.share}, wire.Commit{}
	if err := c.codec.Parse(body, message); err != nil {
		return err
	}
	if !wire.IsMergedBody(message.Body) {
		r.reusable = reusable
	}
	requests.insertCommit(r, sender, id, message, len(body))
	c.serveCommit(r, message)
	return nil
}

func (c *committer) allocateCommit() *reusableCommit {
	reusable := new(reusableCommit)
	reusable.finish = func(reply *wire.CommitReply, err error) {
		if reusable.request.finishCommit(reply, err); reusable.request.referenceCount == 0 {
			c.freeCommits.Put(reusable)
		}
	}
	return reusable
}

func (c *committer) serveCommit(r *Request, message *wire.Commit) {
	if r.connection.isBroker() {
		c.submitCommit(r, message)
	} else if c.admitCommit(r, message) {
		c.submitClientCommit(r, message)
	}
}

// serveRestrictedCommit appends the user to the body. From then on only the state machine may refuse the commit.
func (c *committer) serveRestrictedCommit(r *Request, message *wire.Commit) {
	var body wire.CommitBody
	// The keys alias message.Body, which outlives body.
	if !c.admitCommit(r, message) || !r.proceed(c.codec.ParseImmutable(message.Body, &body)) {
		return
	}
	c.access.authorize(r, func(access kv.Access) error { return access.CheckTxn(&body.Txn) }, func() {
		r.check, message.BodySuffix = nil, binary.AppendUvarint(nil, uint64(r.connection.account.user))
		r.minVersion = r.connection.account.access.FindTxnStartVersion(&body.Txn)
		if c.broker == nil {
			// A member proposes Body without encoding the message again.
			message.Body = append(message.Body, message.BodySuffix...)
		}
		c.submitClientCommit(r, message)
	})
}

// admitCommit runs at the first server. It answers a commit that is invalid or whose index is too old, which keeps it out of the log.
func (c *committer) admitCommit(r *Request, message *wire.Commit) bool {
	recentIndex, err := wire.ValidateCommit(message.Body)
	if r.proceed(err) && message.MaxIndexAge != 0 && c.head.logIndex-min(recentIndex, c.head.logIndex) > message.MaxIndexAge {
		r.reply(&wire.CommitReply{Result: kv.CodeOutcomeUnknown, LogIndex: c.head.logIndex})
	}
	return !r.isFinished
}

func (c *committer) submitClientCommit(r *Request, message *wire.Commit) {
	r.isOccasional = wire.IsOccasionalBody(message.Body)
	if c.rates.needsReservation(r, message) {
		r.reusable = nil
		c.rates.enqueueCommit(r, message, func() { c.submitCommit(r, message) })
	} else {
		c.submitCommit(r, message)
	}
}

func (c *committer) submitCommit(r *Request, message *wire.Commit) {
	if c.broker == nil {
		c.forwardWithinRate(r, message)
	} else {
		c.broker.PaceCommit(r, message, c.forward)
	}
}

// IsFromClient reports whether this server is the first that the request has reached, and did not create it.
func (r *Request) IsFromClient() bool { return r.receiveReply == nil && !r.connection.isBroker() }

func (r *Request) finishCommit(reply *wire.CommitReply, err error) {
	r.withdraw = nil
	r.Release()
	if r.proceed(err) && r.proceed(r.checkCommitReply(reply)) {
		r.reply(reply)
	}
}

// checkCommitReply withholds an outcome that was recorded for the commit's ID before the grants of a restricted user started.
func (r *Request) checkCommitReply(reply *wire.CommitReply) error {
	if reply.Version >= r.minVersion || reply.Result == kv.CodeOutcomeUnknown {
		return nil
	}
	return kv.Errorf(kv.CodeOutcomeUnknown, "the commit's ID has an outcome from before the user's grant, which starts at version %d", r.minVersion)
}
