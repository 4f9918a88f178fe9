package server

import (
	"bytes"
	"container/list"
	"fmt"
	"maps"
	"math"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
)

const (
	// maxRateQueueBytes bounds the waiting commits, far below a user's share of a leaf. So its renewals and reads always have memory.
	maxRateQueueBytes = 4 << 20
	// rateQueueLinger is how long a user's commits need reservations after the last sign of a limit.
	rateQueueLinger = time.Second
	// minReleaseInterval lets every hop handle the released commits in batches.
	minReleaseInterval = 3 * time.Millisecond
	reserveTimeout     = time.Second
	// A long queue releases the commits that are nearest their deadlines. One with less than this part
	// of its timeout left, up to maxOutcomeTime, fails instead, so that its outcome is known.
	outcomeTimeDivisor, maxOutcomeTime = 3, 500 * time.Millisecond
)

// RateReserver is a Backend that passes wire.Reserve towards the leader, under the same rules.
type RateReserver interface {
	Reserve(message *wire.Reserve, done func(*wire.ReserveReply, error))
}

// rateTable makes the commits of a limited user wait at their first broker, where they hold no place in a send
// window and a timeout is conclusive. It learns of a limit from a refusal, after which the client's retry waits here.
type rateTable struct {
	loop event.Loop
	head *Head
	// reserver is nil on a member, and limiter is used only there.
	reserver RateReserver
	limiter  *rateLimiter
	// endTimes has the time until which a commit of each class enters a queue.
	endTimes   map[rateClass]time.Duration
	queues     map[rateQueueKey]*rateQueue
	queueBytes int
	// userBytes divides queueBytes among the users that have waiting commits.
	userBytes map[uint32]int
}

// rateClass separates a user's occasional commits and fences, which the default limit exempts, from its streams.
// So they wait only after one of them was refused, as by the rate of a grant.
type rateClass struct {
	user         uint32
	isOccasional bool
}

func (r *Request) getRateClass() rateClass { return rateClass{r.GetRestrictedUser(), r.isOccasional} }

type rateQueueKey struct {
	rateClass
	// prefixes is an encoding of rateQueue.prefixes.
	prefixes string
	isLarge  bool
}

// rateQueue holds commits in arrival order until their reserved times.
//
// Invariant: it is in rateTable.queues exactly while its timer runs or its wire.Reserve is open.
type rateQueue struct {
	table     *rateTable
	key       rateQueueKey
	prefixes  []string  // wire.Reserve.Prefixes
	commits   list.List // of *queuedCommit
	callCount int
	// demandEndTime is the latest time at which the queue is expected to have a commit to send.
	startTime, demandEndTime time.Duration
	timer                    event.Timer
	// next is requested once current has started, and not before requestTime.
	current, next          reservation
	isRequestOpen          bool
	requestTime, roundTrip time.Duration
	// interval is that of the last reservation, or zero.
	interval time.Duration
}

// reservation lets count calls be sent, interval apart, from sendTime on.
type reservation struct {
	count              int
	sendTime, interval time.Duration
}

// computeEndTime returns when the turn of the remaining calls ends, or zero without any.
func (r reservation) computeEndTime() time.Duration {
	if r.count == 0 {
		return 0
	}
	return r.sendTime + time.Duration(r.count)*r.interval
}

// queuedCommit is the Request.queue of its request.
type queuedCommit struct {
	queue                *rateQueue
	element              *list.Element
	request              *Request
	callCount, byteCount int
	// lastSendTime leaves the time for an outcome before the deadline.
	lastSendTime time.Duration
	resume       func()
}

func newRateTable(loop event.Loop, head *Head, backend Backend, limiter *rateLimiter) *rateTable {
	reserver, _ := backend.(RateReserver)
	return &rateTable{
		loop: loop, head: head, reserver: reserver, limiter: limiter, endTimes: map[rateClass]time.Duration{}, queues: map[rateQueueKey]*rateQueue{},
		userBytes: map[uint32]int{},
	}
}

func (t *rateTable) serveReserve(r *Request, message *wire.Reserve) {
	switch {
	case !r.connection.isBroker():
		r.Fail(kv.Errorf(kv.CodePermissionDenied, "only a broker may reserve commits"))
	case t.reserver != nil:
		t.reserver.Reserve(message, forwardReply[*wire.ReserveReply](r))
	default:
		r.reply(t.limiter.reserveCommits(t.head.Policy, message, t.loop.TurnTime()))
	}
}

// observeError takes the error of a commit or fence.
func (t *rateTable) observeError(r *Request, err *kv.Error) {
	if t.reserver == nil || r.connection.isBroker() || r.receiveReply != nil || !isRateRefusal(err) {
		return
	}
	class, now := r.getRateClass(), t.loop.TurnTime()
	if t.endTimes[class] == 0 {
		maps.DeleteFunc(t.endTimes, func(_ rateClass, endTime time.Duration) bool { return endTime <= now })
	}
	t.endTimes[class] = max(t.endTimes[class], now+rateQueueLinger)
}

// needsReservation reports whether a client's commit must pass enqueueCommit. The leader cannot refuse a large one, which may bypass its servers.
func (t *rateTable) needsReservation(r *Request, message *wire.Commit) bool {
	class := r.getRateClass()
	return t.reserver != nil && (t.loop.TurnTime() < t.endTimes[class] || class.user != 0 && len(message.Body) > wire.MaxSmallCommitBytes)
}

// enqueueCommit calls resume at the commit's reserved time, unless r finishes first.
func (t *rateTable) enqueueCommit(r *Request, message *wire.Commit, resume func()) {
	prefixes := listReservedPrefixes(r.connection.account, message.Body)
	key := rateQueueKey{r.getRateClass(), fmt.Sprintf("%q", prefixes), len(message.Body) > wire.MaxSmallCommitBytes}
	added := &queuedCommit{queue: t.queues[key], request: r, callCount: wire.MeasureCommit(message.Body).CallCount, resume: resume}
	added.byteCount = min(len(message.Body), wire.MaxSmallCommitBytes) + requestOverheadBytes
	added.lastSendTime = r.deadline - min(message.Timeout/outcomeTimeDivisor, maxOutcomeTime)
	now := t.loop.TurnTime()
	if added.queue == nil {
		added.queue = &rateQueue{table: t, key: key, prefixes: prefixes, startTime: now}
		added.queue.timer, t.queues[key] = t.loop.NewTimer(added.queue.releaseCommits), added.queue
	}
	queue := added.queue
	if queue.commits.Len() == 0 {
		queue.timer.Reset(0)
		if queue.current.computeEndTime() <= now {
			queue.current = reservation{}
		}
	}
	if userBytes := t.userBytes[key.user]; userBytes > 0 && !budget.IsWithinShare(userBytes, t.queueBytes, maxRateQueueBytes) {
		r.Fail(kv.Errorf(kv.CodeOverloaded, "the commits of user %d that wait for its rate limit at this broker already hold %d bytes", key.user, userBytes))
		return
	}
	if len(message.Body) <= event.MaxCopiedFrameBytes && (!key.isLarge || key.user == 0) {
		message.Body = bytes.Clone(message.Body) // It may alias the connection's read buffer, unless startRequest has copied a restricted user's.
		r.ChargeCommitBody()
	}
	r.enterStage(stageQueue)
	added.element, r.queue = queue.commits.PushBack(added), added
	// Commits that have kept arriving are expected to do so for as long again. Otherwise queues with longer timeouts would reserve the whole rate.
	queue.demandEndTime = max(queue.demandEndTime, added.lastSendTime, now+(now-queue.startTime))
	added.addToTotals(1)
}

// listReservedPrefixes returns the wire.Reserve.Prefixes of body, in order. writer is nil for full access.
func listReservedPrefixes(writer *account, body []byte) (prefixes []string) {
	if writer != nil {
		for _, grant := range listWrittenGrants(writer.access, body, false) {
			prefixes = append(prefixes, grant.Prefix)
		}
	}
	return prefixes[:min(len(prefixes), wire.MaxReservedPrefixes)]
}

func (c *queuedCommit) addToTotals(sign int) {
	t, user := c.queue.table, c.queue.key.user
	c.queue.callCount += sign * c.callCount
	t.queueBytes += sign * c.byteCount
	if t.userBytes[user] += sign * c.byteCount; t.userBytes[user] == 0 {
		delete(t.userBytes, user)
	}
}

// countTurns returns the reserved calls that the commit uses. A member refuses one with more calls than a burst, which is then split.
func (c *queuedCommit) countTurns(interval time.Duration) int {
	if interval == 0 || c.callCount > flow.ComputeBurstCount(interval) {
		return 1
	}
	return c.callCount
}

func (c *queuedCommit) remove(r *Request) {
	c.queue.commits.Remove(c.element)
	c.addToTotals(-1)
	r.queue = nil
}

func (c *queuedCommit) describeTimeout() error {
	return kv.Errorf(kv.CodeOverloaded, "the commit timed out while %d commits of user %d waited for its rate limit at this broker",
		c.queue.commits.Len(), c.queue.key.user)
}

func (q *rateQueue) getFirst() *queuedCommit {
	first, _ := q.commits.Front().Value.(*queuedCommit)
	return first
}

// releaseCommits sends the commits that are due, and then waits, reserves more, or removes the queue.
func (q *rateQueue) releaseCommits() {
	t, now := q.table, q.table.loop.Now()
	for q.commits.Len() > 0 {
		if q.current.count == 0 && q.next.count > 0 {
			q.current, q.next, q.requestTime = q.next, reservation{}, q.next.sendTime
		}
		first := q.getFirst()
		if q.current.count > 0 && now > first.lastSendTime {
			first.request.Fail(first.describeTimeout())
			continue
		}
		if q.current.count == 0 || q.current.sendTime > now {
			break
		}
		count := first.countTurns(q.current.interval)
		if count > q.current.count {
			q.current = reservation{} // The excess would make the member refuse the commits with later reservations.
			continue
		}
		q.current.count, q.current.sendTime = q.current.count-count, q.current.sendTime+time.Duration(count)*q.current.interval
		first.remove(first.request)
		first.resume()
	}
	q.timer.Stop()
	switch endTime := max(q.current.computeEndTime(), q.next.computeEndTime()); {
	case q.commits.Len() > 0 && q.current.count > 0:
		// If the first commit fails earlier, its caller's next one can use the reservation in time.
		q.timer.Reset(max(min(q.current.sendTime, q.getFirst().lastSendTime)-now, minReleaseInterval))
	case q.isRequestOpen:
	case q.commits.Len() == 0 && now < endTime:
		q.timer.Reset(endTime - now) // The caller of a commit that has just failed may send another.
	case q.commits.Len() == 0:
		delete(t.queues, q.key)
	case now < q.requestTime:
		q.timer.Reset(q.requestTime - now)
	}
	if q.next.count == 0 && !q.isRequestOpen && now >= q.requestTime {
		q.requestReservation(now)
	}
}

// requestReservation asks for the calls of the commits that current does not cover. Once the interval is known, those are whole commits for one turn.
func (q *rateQueue) requestReservation(now time.Duration) {
	count := q.callCount - q.current.count
	if q.interval > 0 {
		count = 0
		coveredCount, turnCount := q.current.count, flow.ComputeTurnCount(q.interval, q.roundTrip)
		for element := q.commits.Front(); element != nil && count < turnCount; element = element.Next() {
			commit, _ := element.Value.(*queuedCommit)
			if coveredCount -= commit.countTurns(q.interval); coveredCount < 0 {
				count += commit.countTurns(q.interval)
			}
		}
	}
	if count <= 0 {
		return
	}
	q.isRequestOpen, q.requestTime = true, now
	q.table.reserver.Reserve(&wire.Reserve{
		Timeout: reserveTimeout, User: q.key.user, Prefixes: q.prefixes, Count: uint32(count), IsLarge: q.key.isLarge,
		RoundTrip: max(q.roundTrip, time.Duration(count)*q.interval/2), MaxDelay: max(q.demandEndTime-now-q.roundTrip, 0),
	}, q.adoptReservation)
}

// adoptReservation sends all commits after an error, because the member enforces the limit.
func (q *rateQueue) adoptReservation(reply *wire.ReserveReply, err error) {
	t, now := q.table, q.table.loop.Now()
	q.isRequestOpen, q.roundTrip = false, now-q.requestTime
	if err != nil || reply.Interval <= 0 {
		q.current, q.interval = reservation{count: math.MaxInt32}, 0
	} else {
		q.interval, q.requestTime = reply.Interval, now+min(reply.Delay, flow.MaxReservationDelay)
		q.next = reservation{count: int(reply.Count), sendTime: q.requestTime, interval: reply.Interval}
		if reply.Delay > 0 || q.next.count < q.callCount {
			t.endTimes[q.key.rateClass] = max(t.endTimes[q.key.rateClass], q.requestTime+rateQueueLinger)
		}
	}
	q.releaseCommits()
}
