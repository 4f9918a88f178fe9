package server

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// maxMergedPartBytes keeps a merged commit small, with its barrier's name and its other fields.
const maxMergedPartBytes = wire.MaxSmallCommitBytes - kv.MaxKeyBytes - 128

// fence is a wire.Fence whose body is a part of a merged commit.
type fence struct {
	request    *Request
	rank, size uint32
	ticket     uint64
	// sinceVersion is wire.Fence.SinceVersion.
	sinceVersion uint64
	// arrivalDeadline is when the client takes the arrival over. It then knows that its writes are applied.
	arrivalDeadline time.Duration
}

type fenceKey struct {
	name string
	user uint32
}

// fenceGroup collects the parts of one barrier and user. It sends them when they fill a merged commit, when it has no open one, and when one ends.
type fenceGroup struct {
	key    fenceKey
	unsent []fence
	// unsentBodies has their bodies in the form of wire.NewMergedTxn.
	unsentBodies []byte
	openCount    int
	// isScheduled is set while the group is in fenceTable.scheduled.
	isScheduled bool
	// hasFilledCommit is set from a full merged commit until the group has no part left.
	hasFilledCommit bool
}

// fenceTable merges the writes of fences, and passes their ranks to the arrivalSetTable. See wire.Fence.
// It also sends the commits of gather.go.
type fenceTable struct {
	requests    *requestTable
	commits     *committer
	arrivalSets *arrivalSetTable
	// mergerID is wire.Welcome.MergerID.
	mergerID, lastSequence uint64
	// origin has the requests of the merged commits, so that they are paced and timed like those of a client.
	origin    *connection
	groups    map[fenceKey]*fenceGroup
	scheduled []*fenceGroup
	throttle  throttle
	receipts  receiptBatch
	codec     wire.Codec
	// mergedBody is scratch space, and spareBodies is the next group's empty unsentBodies.
	mergedBody, spareBodies []byte
}

func newFenceTable(requests *requestTable, commits *committer, arrivalSets *arrivalSetTable) *fenceTable {
	t := &fenceTable{
		requests: requests, commits: commits, arrivalSets: arrivalSets, mergerID: arrivalSets.baseID | 1,
		origin: &connection{share: &share{}}, groups: map[fenceKey]*fenceGroup{},
	}
	t.receipts.timer = requests.loop.NewTimer(t.sendReceipts)
	t.throttle.init(requests.loop, 0, func() {
		scheduled := t.scheduled
		t.scheduled = nil
		for _, group := range scheduled {
			group.isScheduled = false
			t.sendParts(group)
		}
	})
	return t
}

// reset follows the closing of all connections. No part of theirs may reach the next store.
func (t *fenceTable) reset() {
	for _, group := range t.groups {
		for _, unsent := range group.unsent {
			unsent.release()
		}
		group.unsent, group.unsentBodies = nil, nil
	}
	t.receipts.byName, t.receipts.byteCount = nil, 0
	for len(t.origin.requests) > 0 {
		t.origin.requests[0].Fail(ErrWithdrawn)
	}
}

func (t *fenceTable) serveFence(r *Request, message *wire.Fence) {
	body := message.Commit.Body
	r.isOccasional = wire.IsOccasionalBody(body)
	if !r.proceed(kv.ValidateBarrier(message.Name, int(message.Rank), int(message.Size))) ||
		!r.proceed(kv.CheckLimit("size of a fence's merged transaction in bytes", len(body), wire.MaxPartBytes)) {
		return
	}
	recentIndex, err := wire.ValidateCommit(body)
	switch head := t.requests.head; {
	case !r.proceed(err):
	case head.logIndex-min(recentIndex, head.logIndex) > message.Commit.MaxIndexAge && message.Commit.MaxIndexAge != 0:
		r.reply(&wire.FenceReply{Result: kv.CodeOutcomeUnknown, LogIndex: head.logIndex})
	case r.connection.account == nil:
		t.addPart(r, message)
	default:
		t.authorizePart(r, message)
	}
}

// authorizePart checks both the writes and the arrival. From then on only the state machine may refuse the writes.
func (t *fenceTable) authorizePart(r *Request, message *wire.Fence) {
	var body wire.CommitBody
	if !r.proceed(t.codec.ParseImmutable(message.Commit.Body, &body)) {
		return
	}
	t.commits.access.authorize(r, func(access kv.Access) error {
		if err := access.CheckWrite(message.Name); err != nil {
			return err
		}
		return access.CheckTxn(&body.Txn)
	}, func() {
		r.check = nil
		if rates := t.commits.rates; rates.needsReservation(r, &message.Commit) {
			rates.enqueueCommit(r, &message.Commit, func() {
				// Parts that waited for an open merged commit could together exceed the burst of the rate.
				t.scheduleGroup(t.addPart(r, message))
			})
		} else {
			t.addPart(r, message)
		}
	})
}

func (t *fenceTable) addPart(r *Request, message *wire.Fence) *fenceGroup {
	key, body := fenceKey{message.Name, r.GetRestrictedUser()}, message.Commit.Body
	group := t.groups[key]
	if group == nil {
		group = &fenceGroup{key: key}
		t.groups[key] = group
	}
	if len(group.unsentBodies)+binary.MaxVarintLen16+len(body) > maxMergedPartBytes {
		partCount := len(group.unsent)
		group.hasFilledCommit = true
		t.sendParts(group)
		group.unsent = slices.Grow(group.unsent, partCount) // The next commit of a burst is probably as large.
		t.groups[key] = group                               // A failure may have removed it.
	}
	added := fence{
		request: r, rank: message.Rank, size: message.Size, ticket: message.Ticket, sinceVersion: message.SinceVersion,
		arrivalDeadline: r.deadline - message.GetTimeout()*3/5,
	}
	r.retain()
	r.enterStage(stageQueue)
	if group.unsentBodies == nil {
		group.unsentBodies, t.spareBodies = t.spareBodies, nil
	}
	group.unsent = append(group.unsent, added)
	group.unsentBodies = append(binary.AppendUvarint(group.unsentBodies, uint64(len(body))), body...)
	if group.openCount == 0 {
		t.scheduleGroup(group)
	}
	return group
}

func (t *fenceTable) scheduleGroup(group *fenceGroup) {
	if !group.isScheduled {
		group.isScheduled, t.scheduled = true, append(t.scheduled, group)
		t.throttle.trigger()
	}
}

// sendParts starts the group's next merged commit, or removes the group if it has none.
func (t *fenceTable) sendParts(group *fenceGroup) {
	parts, bodies := dropFinishedFences(group.unsent, group.unsentBodies)
	group.unsent, group.unsentBodies = nil, nil
	if len(parts) == 0 {
		if group.openCount == 0 {
			delete(t.groups, group.key)
		}
		return
	}
	t.lastSequence++
	group.openCount++
	merged := &mergedCommit{table: t, key: group.key, id: wire.NewGroupID(wire.ComputeMergeGroup(t.mergerID, group.key.name), t.lastSequence), parts: parts}
	merged.submit(bodies, func(reply wire.Message) {
		group.openCount--
		t.scheduleGroup(group)
		arrivals := t.finishParts(group.key.name, merged.parts, reply)
		// No further ranks are known to follow a burst, so the round may wait only for this call.
		if group.hasFilledCommit && group.openCount == 0 && len(group.unsent) == 0 && arrivals != nil {
			group.hasFilledCommit = false
			arrivals.skipCallDelay()
		}
	})
	t.spareBodies = bodies[:0]
}

// finishParts takes the wire.CommitReply or wire.Error of the merged commit of sent. It returns the arrival set of the last rank that arrived, or nil.
func (t *fenceTable) finishParts(name string, sent []fence, message wire.Message) (arrivals *arrivalSet) {
	var result wire.MergedResult
	reply, isApplied := message.(*wire.CommitReply)
	if isApplied {
		if result, isApplied = wire.UnpackMergedResult(reply.Results); isApplied {
			t.arrivalSets.logTime = result.LogTime
		} else {
			// Feature level 6 refuses every merged commit.
			message = &wire.FenceReply{Result: kv.CodeUnavailable, LogIndex: reply.LogIndex}
		}
	}
	for index, part := range sent {
		r := part.request
		r.withdraw = nil
		switch {
		case !isApplied:
			r.reply(message)
		case len(result.SkippedIndexes) > 0 && result.SkippedIndexes[0] == int64(index):
			result.SkippedIndexes = result.SkippedIndexes[1:]
			r.reply(&wire.FenceReply{Result: kv.CodeUnavailable, LogIndex: reply.LogIndex})
		case part.sinceVersion < result.LastEndVersion:
			// The call may have ended with that round, so only its client can arrive in this one.
			replyWithoutArrival(r, result.Round, reply)
		case !r.isFinished:
			arrival := wire.Arrive{Name: name, Round: result.Round, Size: part.size, Ranks: []uint32{part.rank}, Ticket: part.ticket}
			arrivals = cmp.Or(t.startArrival(part, &arrival, reply), arrivals)
		}
		r.Release()
	}
	return arrivals
}

// replyWithoutArrival tells the client that its writes were applied, and that it must arrive at round itself.
func replyWithoutArrival(r *Request, round uint64, merged *wire.CommitReply) {
	r.reply(&wire.FenceReply{Version: merged.Version, LogIndex: merged.LogIndex, Round: round, Arrival: wire.ArriveReply{Outcome: wire.BarrierTimedOut}})
}

// startArrival returns nil if the arrival cannot count here, and leaves it to the client. The client's wire.Arrive then gets the error.
func (t *fenceTable) startArrival(part fence, message *wire.Arrive, merged *wire.CommitReply) *arrivalSet {
	r, now := part.request, t.requests.loop.TurnTime()
	account := r.connection.account
	if part.arrivalDeadline <= now || account != nil && account.access.CheckWrite(message.Name) != nil || t.arrivalSets.checkArrival(r, message) != nil {
		replyWithoutArrival(r, message.Round, merged)
		return nil
	}
	added := t.arrivalSets.addArrival(r, message, part.arrivalDeadline)
	if h := added.arrivalSet; h.fenceDeadline <= now {
		h.fenceDeadline = added.deadline
	}
	added.fenceVersion, added.deadline = merged.Version, min(added.deadline, added.arrivalSet.fenceDeadline)
	return added.arrivalSet
}
