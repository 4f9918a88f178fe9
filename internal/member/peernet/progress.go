package peernet

import "holloway.example/rootcast/internal/wire"

// progressTicks is the least time from a ping or a FrameProgress to the next FrameProgress. A healthy link therefore causes none.
const progressTicks = pongTicks / 3

// Progress says that parts of a frame arrive on the connection that its receiver has dialed for Channel. It takes the control link.
type Progress struct{ Channel Channel }

// Code implements wire.Layout.
func (m *Progress) Code(c *wire.Codec) { wire.Uint(c, &m.Channel) }

// retryState outlasts the connections of one channel to a peer.
type retryState struct {
	// hasTimedOut is true from a ping timeout until RecordDelivery.
	hasTimedOut bool
	// progressExpiryTick is the tick from which the peer's last Progress no longer counts.
	progressExpiryTick int
}

// reportProgress is called for each part of a frame, behind which a ping may be queued.
func (p *Inbound) reportProgress() {
	n := p.network
	if p.Peer != nil && n.TickCount-p.progressTick >= progressTicks && n.Consensus != nil {
		p.progressTick = n.TickCount
		p.Peer.Control.SendMessage(FrameProgress, &Progress{p.Hello.Channel})
	}
}

// HandleProgress receives a FrameProgress. A control link has no large frames, so nothing extends its timeout.
func (p *Inbound) HandleProgress(message *Progress) {
	if message.Channel == ChannelBulk || message.Channel == ChannelTransfer {
		p.Peer.retries[message.Channel].progressExpiryTick = p.network.TickCount + pongTicks
	}
}

// handleOverduePing is called in each tick from the timeout of a ping. The first timeout closes the link, since a new
// connection may be faster. That one stays open while its bytes arrive, since every further one would time out at the same byte.
func (l *Link) handleOverduePing() {
	n, retry := l.network, &l.Peer.retries[l.channel]
	staysOpen := retry.hasTimedOut && n.TickCount < retry.progressExpiryTick
	if staysOpen && l.channel == ChannelBulk {
		staysOpen = n.Consensus != nil && n.Consensus.HandleBulkDelay(l.Peer)
	}
	if !staysOpen {
		retry.hasTimedOut = true
		l.HandleClose(errPingTimeout)
	}
}

// RecordDelivery notes that the peer has acknowledged data that a new connection would not send again.
func (l *Link) RecordDelivery() { l.Peer.retries[l.channel].hasTimedOut = false }
