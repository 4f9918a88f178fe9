package transport

import (
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/event"
)

const (
	lossInterval = 500 * time.Millisecond
	// Retransmissions on fewer than minLossyConnCount connections may be the fault of their peers.
	minLossyConnCount = 3
)

// segmentCounts holds the kernel's totals of one connection.
type segmentCounts struct{ sent, retransmitted uint32 }

// lossMeter is the last result of Loop.IsLosingPackets, which lasts until endTime.
type lossMeter struct {
	isLosing bool
	endTime  time.Duration
}

// IsLosingPackets implements event.Loop. It reads the counters of each TCP connection, at most once in lossInterval.
func (l *Loop) IsLosingPackets() bool {
	now := l.Now()
	if now < l.loss.endTime {
		return l.loss.isLosing
	}
	var total segmentCounts
	lossyConnCount := 0
	for c := range l.conns {
		if c.socket == nil || c.socket.tls == nil {
			continue
		}
		info, err := unix.GetsockoptTCPInfo(c.socket.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			continue
		}
		total.sent += info.Data_segs_out - c.segments.sent
		if count := info.Total_retrans - c.segments.retransmitted; count > 0 {
			total.retransmitted += count
			lossyConnCount++
		}
		c.segments = segmentCounts{info.Data_segs_out, info.Total_retrans}
	}
	l.loss.isLosing = lossyConnCount >= minLossyConnCount && float64(total.retransmitted) >= event.MaxLossRate*float64(total.sent)
	l.loss.endTime = now + lossInterval
	return l.loss.isLosing
}
