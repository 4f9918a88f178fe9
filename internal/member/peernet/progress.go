package peernet

import (
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/flow"
)

// progressTicks is the least time from a ping or a FrameProgress to the next FrameProgress. A healthy link therefore causes none.
const progressTicks = pongTicks / 3

// Progress says that bytes arrive on the connection that its receiver has dialed for Channel. It takes the control link.
type Progress struct{ Channel Channel }

// Code implements wire.Layout.
func (m *Progress) Code(c *wire.Codec) { wire.Uint(c, &m.Channel) }

// reportProgress is called for all input, behind which a ping may be queued. A control link has no such backlog.
func (p *Inbound) reportProgress() {
	n := p.network
	p.receiveTick = n.TickCount
	if p.Peer != nil && p.Hello.Channel != ChannelControl && n.TickCount-p.progressTick >= progressTicks && n.Consensus != nil {
		p.progressTick = n.TickCount
		p.Peer.Control.SendMessage(FrameProgress, &Progress{p.Hello.Channel})
	}
}

// HandleProgress receives a FrameProgress.
func (p *Inbound) HandleProgress(message *Progress) {
	if message.Channel != ChannelControl && message.Channel < channelCount {
		p.Peer.progressExpiryTicks[message.Channel] = p.network.TickCount + silenceTicks
	}
}

// IsReceiving reports whether p, which may be nil, has had input within silenceTicks.
func (p *Inbound) IsReceiving() bool {
	return p != nil && p.network.TickCount-p.receiveTick < silenceTicks
}

// IsBacklogged reports whether a ping has waited so long that only the arrival of earlier bytes keeps the link open.
func (l *Link) IsBacklogged() bool {
	return l.pacer.MeasureDelay(l.network.Loop.Now()) >= silenceTicks*l.network.Config.TickInterval
}

// GetFragmentBytes returns the size of the fragment that the link may carry next, or zero.
func (l *Link) GetFragmentBytes() int {
	if l.Conn == nil {
		return 0
	}
	return l.pacer.GetFragmentBytes(l.network.Loop.Now())
}

// RecordFragment counts a fragment that was just sent against the window, until the pong that follows it.
func (l *Link) RecordFragment(byteCount int) { l.sendPing(byteCount) }

// HasFragments reports whether a fragment is in flight.
func (l *Link) HasFragments() bool { return l.pacer.HasFragments() }

// IsOverfilled reports whether the link still carries fragments that were sized for a much higher rate.
func (l *Link) IsOverfilled() bool { return l.pacer.IsOverfilled(l.network.Loop.Now()) }

// GetDelivery describes the link's recent fragments.
func (l *Link) GetDelivery() flow.Delivery { return l.pacer.GetDelivery(l.network.Loop.Now()) }

// MeasureRate sends a FramePadding, unless the link's rate is known or is being measured.
func (l *Link) MeasureRate() {
	if !l.HasFragments() && l.GetDelivery().BytesPerSecond == 0 {
		l.sendPadding(flow.InitialFragmentBytes)
	}
}

// sendPadding sends a FramePadding of byteCount as a fragment.
func (l *Link) sendPadding(byteCount int) {
	padding := make([]byte, byteCount)
	padding[0] = byte(FramePadding)
	l.Send(padding)
	l.RecordFragment(len(padding))
}
