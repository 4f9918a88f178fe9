package flow

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// initialReplyWindowBytes is about two segments of a wide read.
	initialReplyWindowBytes = 64 << 10
	// Below smallReplyWindowBytes a round has too few receipts to see through jitter, so such a least limit doubles again.
	smallReplyWindowBytes = 512 << 10
	// receiptTimeout, beyond twice the base latency, is the age at which a reply leaves the window without a receipt.
	receiptTimeout = 100 * time.Millisecond
	// maxReplyAge bounds that age. A paused child's receipt can set the base latency, and all children wait for an expiry.
	maxReplyAge = 400 * time.Millisecond
	// maxExpiredReplies are remembered, because their late receipts show a longer round trip.
	maxExpiredReplies = 4096
	// One round in drainPeriod has 1/drainDivisor of the limit. A base latency that includes a queue would otherwise never fall.
	drainPeriod, drainPhase, drainDivisor = 16, 2, 4
)

// ReplyWindow bounds the bytes of the large replies that a parent has sent to all its children together, and that they have
// not received. The backlog then consists of requests in the parent, and small replies do not wait behind it on the parent's link.
//
// A queue on that link delays every reply, and a slow child only its own. So a receipt also removes all earlier replies, and
// the limit follows the least latency of each round trip. See journal/wide-reads.md.
//
// The zero value is ready for use. ID identifies a reply.
type ReplyWindow[ID comparable] struct {
	// sent is in the order of sending. sentBytes omits the first expiredCount.
	sent                    []sentReply[ID]
	sentBytes, expiredCount int
	limitBytes              int // zero for initialReplyWindowBytes
	// baseLatency is the least latency since the limit was last at its minimum. The limit doubles in each round until hasQueued.
	baseLatency time.Duration
	hasQueued   bool
	// fullRoundCount counts the rounds with wasFull and hasQueued.
	fullRoundCount int
	// A round ends with the receipt of a reply that was sent after roundStartTime.
	roundStartTime, roundLatency time.Duration
	wasFull                      bool
}

type sentReply[ID comparable] struct {
	id        ID
	byteCount int
	sendTime  time.Duration
}

func (w *ReplyWindow[ID]) getLimit() int { return cmp.Or(w.limitBytes, initialReplyWindowBytes) }

// IsFull reports whether the next large reply must wait. minLimitBytes is the least limit.
func (w *ReplyWindow[ID]) IsFull(minLimitBytes int) bool {
	limitBytes := w.getLimit()
	if w.fullRoundCount%drainPeriod == drainPhase {
		limitBytes /= drainDivisor
	}
	isFull := w.sentBytes >= max(limitBytes, minLimitBytes, 1)
	w.wasFull = w.wasFull || isFull
	return isFull
}

// AddReply counts a reply that was just sent.
func (w *ReplyWindow[ID]) AddReply(id ID, byteCount int, now time.Duration) {
	w.sent, w.sentBytes = append(w.sent, sentReply[ID]{id, byteCount, now}), w.sentBytes+byteCount
}

// ObserveReceipt removes the reply with id, and all earlier ones. It ignores an unknown id.
func (w *ReplyWindow[ID]) ObserveReceipt(id ID, minLimitBytes int, now time.Duration) {
	index := slices.IndexFunc(w.sent, func(reply sentReply[ID]) bool { return reply.id == id })
	if index < 0 {
		return
	}
	sendTime := w.sent[index].sendTime
	for w.expiredCount <= index {
		w.expireOldest()
	}
	w.removeExpired(index + 1)
	latency := max(now-sendTime, 1)
	w.roundLatency = min(cmp.Or(w.roundLatency, latency), latency)
	if sendTime >= w.roundStartTime {
		w.finishRound(latency, minLimitBytes)
		w.roundStartTime, w.roundLatency = now, 0
	}
}

func (w *ReplyWindow[ID]) finishRound(lastLatency time.Duration, minLimitBytes int) {
	latency := w.roundLatency
	if !w.hasQueued {
		latency = lastLatency // It shows a queue one doubling sooner.
	}
	if w.baseLatency == 0 || w.getLimit() <= minLimitBytes {
		if w.baseLatency = latency; minLimitBytes < smallReplyWindowBytes {
			w.hasQueued, w.fullRoundCount = false, 0
		}
	}
	w.baseLatency = min(w.baseLatency, latency)
	factor := 2.0
	if w.hasQueued = w.hasQueued || latency > w.baseLatency+burstDelay/4; w.hasQueued {
		// The latency shows the limit of the previous round, so the plain ratio would oscillate.
		factor = max(math.Sqrt(float64(w.baseLatency*9/8+burstDelay)/float64(latency)), 0.5)
	}
	phase := w.fullRoundCount % drainPeriod
	if isDrained := phase >= drainPhase && phase <= drainPhase+2; factor < 1 || w.wasFull && !isDrained {
		w.limitBytes = max(int(factor*float64(max(w.getLimit(), minLimitBytes))), 1)
	}
	if w.wasFull && w.hasQueued {
		w.fullRoundCount++
	}
	w.wasFull = false
}

// ExpireReplies takes the overdue replies off the window. It returns the delay until the next one is overdue, or zero if none remains.
func (w *ReplyWindow[ID]) ExpireReplies(now time.Duration) (delay time.Duration) {
	w.removeExpired(max(w.expiredCount-maxExpiredReplies, 0))
	for ; w.expiredCount < len(w.sent); w.expireOldest() {
		if delay := w.sent[w.expiredCount].sendTime + min(2*w.baseLatency+receiptTimeout, maxReplyAge) - now; delay > 0 {
			return delay
		}
	}
	return 0
}

func (w *ReplyWindow[ID]) expireOldest() {
	w.sentBytes -= w.sent[w.expiredCount].byteCount
	w.expiredCount++
}

func (w *ReplyWindow[ID]) removeExpired(count int) {
	clear(w.sent[:count])
	w.sent, w.expiredCount = w.sent[count:], w.expiredCount-count
}
