package upstream

import (
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

const (
	// linkProbeDelay is how long the receipt of a request may be unconfirmed before a probe follows it.
	linkProbeDelay = 500 * time.Millisecond
	// A link is stalled once its probe has been open for stalledProbeTimeout.
	stalledProbeTimeout = 2 * time.Second
	// minProbeInterval separates the probes of isSlowerThan.
	minProbeInterval = 100 * time.Millisecond
	// A probe's latency excludes the time that the unconfirmed bytes before it take at minUploadBytesPerSecond.
	minUploadBytesPerSecond = 128 << 10
	// inputBudgetTimeout replaces stalledProbeTimeout on a bulkLink, if those bytes include a frame for which a busy peer may wait
	// for memory. The other links carry requests that cannot wait so long, whatever the cause.
	inputBudgetTimeout = 15 * time.Second
	// minProgressBytes of replies restart a wait, because the awaited reply may be queued behind them.
	minProgressBytes = 64 << 10
)

// requestProgress detects a link that carries heartbeats while its requests do not arrive, or arrive late.
//
// The peer reads requests in order, so a reply confirms the receipt of its request and of all earlier ones. The latency of
// a request says nothing about the link, since it may wait for the store. So if no reply confirms a request, a probe follows
// it: a read without keys, which the peer answers from its head. A slow store therefore makes no link late.
//
// Only heartbeats and the awaited reply advance the wait, each by at most a heartbeat interval. So neither a pause of either
// process nor a large reply makes a link late.
type requestProgress struct {
	// awaitedID is the least call ID whose reply ends the wait, or zero if there is no wait. That call is a probe if isProbing.
	awaitedID uint64
	isProbing bool
	// latency is that of the last answered probe. probeTime is when the newest was sent.
	latency, probeTime time.Duration
	// timelyReplyTime is when a wait last ended within half of lateLinkLatency.
	timelyReplyTime time.Duration
	// waitDuration was last advanced at updateTime. replyBytes have arrived since it was zero.
	waitDuration, updateTime time.Duration
	replyBytes               int
	// probeAllowance is the part of the open probe's latency that its link's state explains.
	probeAllowance time.Duration
	// mayPeerAwaitMemory selects inputBudgetTimeout for the open probe.
	mayPeerAwaitMemory bool
	// sentBytes counts all requests, awaitedBytes those up to awaitedID, and confirmedBytes those known to have arrived.
	sentBytes, awaitedBytes, confirmedBytes int64
	// budgetedFrameEnd is sentBytes after the last frame above transport.MaxUnbudgetedFrameBytes.
	budgetedFrameEnd int64
}

func (p *requestProgress) recordSentFrame(frameBytes int) {
	p.sentBytes += int64(frameBytes)
	if frameBytes > transport.MaxUnbudgetedFrameBytes {
		p.budgetedFrameEnd = p.sentBytes
	}
}

func (p *requestProgress) startWait(id uint64, now time.Duration) {
	p.awaitedID, p.awaitedBytes, p.waitDuration, p.updateTime, p.replyBytes = id, p.sentBytes, 0, now, 0
}

// recordReply takes the reply to the call with id. lastID is that of the link's newest call.
func (p *requestProgress) recordReply(id, lastID uint64, bodyBytes int, now time.Duration) {
	if id < p.awaitedID {
		if p.replyBytes += bodyBytes; p.replyBytes >= minProgressBytes {
			p.waitDuration, p.replyBytes, p.latency = 0, 0, 0
		}
		return
	}
	if p.awaitedID == 0 {
		return
	}
	p.advanceWait(now)
	if p.isProbing {
		p.latency = p.measureProbeAge()
	}
	if p.waitDuration < lateLinkLatency/2 {
		p.timelyReplyTime = now
	}
	p.isProbing, p.awaitedID, p.confirmedBytes = false, 0, p.awaitedBytes
	if id == lastID {
		p.confirmedBytes = p.sentBytes
	}
	if id < lastID {
		p.startWait(lastID, now)
	}
}

func (p *requestProgress) advanceWait(now time.Duration) {
	p.waitDuration, p.updateTime = p.waitDuration+min(now-p.updateTime, server.HeartbeatInterval), now
}

// recordHeartbeat reports whether a probe is due.
func (p *requestProgress) recordHeartbeat(now time.Duration) (isProbeDue bool) {
	if p.awaitedID == 0 {
		return false
	}
	p.advanceWait(now)
	return !p.isProbing && p.waitDuration >= linkProbeDelay
}

// measureProbeAge returns zero if no probe is open.
func (p *requestProgress) measureProbeAge() time.Duration {
	if !p.isProbing {
		return 0
	}
	return max(p.waitDuration-p.probeAllowance, 0)
}

func (p *requestProgress) getLatency() time.Duration { return max(p.latency, p.measureProbeAge()) }

// isLate ignores probeAllowance, so it is a symptom and no verdict.
func (p *requestProgress) isLate() bool { return p.isProbing && p.waitDuration >= linkProbeDelay }

func (p *requestProgress) isStalled() bool {
	if p.mayPeerAwaitMemory {
		return p.measureProbeAge() >= inputBudgetTimeout
	}
	return p.measureProbeAge() >= stalledProbeTimeout
}

// sendProbe ignores the bounds of StartCall, which a stalled link may have reached.
func (l *Link) sendProbe() {
	p := &l.progress
	unconfirmedBytes := p.sentBytes - p.confirmedBytes
	p.probeAllowance = l.config.LinkDelay.Base + l.config.LinkDelay.Jitter + time.Duration(unconfirmedBytes)*(time.Second/minUploadBytesPerSecond)
	p.mayPeerAwaitMemory = l.kind == bulkLink && p.budgetedFrameEnd > p.confirmedBytes
	l.sendCall(&wire.Read{Timeout: SharedRequestTimeout}, nil)
	p.isProbing, p.probeTime = true, l.loop.TurnTime()
	p.startWait(l.lastID, p.probeTime)
}

// isSlowerThan compares the last known latency with limit. It sends a probe for later calls, unless one is open or recent,
// or timely replies confirm the result. So a busy, healthy link carries probes only during a linkComparison.
func (l *Link) isSlowerThan(limit time.Duration) bool {
	p, now := &l.progress, l.loop.TurnTime()
	isSlower := p.getLatency() >= limit
	isConfirmed := !isSlower && limit >= lateLinkLatency && now-p.timelyReplyTime < linkProbeDelay
	if !isConfirmed && !p.isProbing && now-p.probeTime >= minProbeInterval {
		l.sendProbe()
	}
	return isSlower
}

// HandlePartialFrame implements event.PartialFrameHandler. Heartbeats and other replies are queued behind the frame.
func (l *Link) HandlePartialFrame(byteCount, missingBytes int) {
	frame := &l.partialFrame
	l.lastHeard = max(l.lastHeard, l.loop.TurnTime())
	if frame.progressBytes += byteCount; frame.progressBytes >= minProgressBytes {
		frame.progressBytes, l.sampledAt = 0, l.lastHeard
	}
	if frame.recordPart(byteCount, missingBytes, max(l.wideReadCount-1, 0), l.lastHeard); frame.measureAge(l.lastHeard) >= suspectSilence {
		l.observer.handleSlowFrame(l)
	}
}

// isLongPoll reports whether a request of messageType waits for other clients, so that its latency is no symptom.
func isLongPoll(messageType wire.Type) bool {
	return messageType == wire.TypeWaitKey || messageType == wire.TypeWatch || messageType == wire.TypeArrivalSets || messageType == wire.TypeArrive
}
