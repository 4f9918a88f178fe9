package flow

import "time"

const (
	// QueueTime is how long a connection may need for its fragments in flight, beyond its round trip.
	QueueTime = 100 * time.Millisecond
	// MaxWindowBytes bounds the fragments in flight. It is also what a connection that slows down abruptly must drain.
	MaxWindowBytes = 2 << 20
	// MinFragmentBytes keeps the headers of an entry and of its ping a small share of the traffic.
	MinFragmentBytes = 4 << 10
	// InitialFragmentBytes applies while the connection's rate is unknown.
	InitialFragmentBytes = 32 << 10
	// windowFragmentCount fragments take QueueTime, so that the connection stays busy while one is acknowledged.
	windowFragmentCount = 2
	// sampleLifetime is how long the rate of a connection without fragments in flight counts as known.
	sampleLifetime = time.Second
)

// Pacer bounds the fragments in flight on one connection by time, so that other frames wait about QueueTime at any rate.
//
// A ping follows each fragment, and the peer answers pings in order and without its disk. The window is what the
// connection delivers in a round trip plus QueueTime, according to the last answer. The zero value is a new connection.
type Pacer struct {
	pings []pacedPing // unanswered, oldest first
	// inFlightBytes counts fragments, and unconfirmedBytes all frames, that no answered ping followed.
	inFlightBytes, unconfirmedBytes int
	// unpingedBytes counts the frames since the last ping.
	unpingedBytes int
	// roundTrip is the least latency since the last ping without a fragment before it.
	roundTrip time.Duration
	// windowBytes and delivery come from the last answered fragment, and are valid until expiryTime or while one is in flight.
	windowBytes int
	delivery    Delivery
	expiryTime  time.Duration
}

// pacedPing records the Pacer's counts when a ping was sent.
type pacedPing struct {
	sendTime                                                      time.Duration
	fragmentBytes, inFlightBytes, unconfirmedBytes, unpingedBytes int
}

// Delivery describes how a fragment arrived. It is zero if the connection has no recent fragment.
type Delivery struct {
	// BytesPerSecond counts all frames. It is a lower bound of the connection's rate.
	BytesPerSecond int
	Latency        time.Duration
}

func (p *pacedPing) measureDelivery(now time.Duration) Delivery {
	latency := max(now-p.sendTime, time.Microsecond)
	return Delivery{BytesPerSecond: 1 + int(float64(p.unconfirmedBytes)/latency.Seconds()), Latency: latency}
}

// RecordFrame counts any frame.
func (p *Pacer) RecordFrame(byteCount int) { p.unpingedBytes += byteCount }

// RecordPing takes the size of the fragment that the ping follows, or zero.
func (p *Pacer) RecordPing(fragmentBytes int, now time.Duration) {
	p.expireSample(now)
	p.inFlightBytes += fragmentBytes
	p.unconfirmedBytes += p.unpingedBytes
	p.pings = append(p.pings, pacedPing{now, fragmentBytes, p.inFlightBytes, p.unconfirmedBytes, p.unpingedBytes})
	p.unpingedBytes = 0
}

// RecordPong reports whether the answer confirms a fragment.
func (p *Pacer) RecordPong(now time.Duration) bool {
	if len(p.pings) == 0 {
		return false
	}
	ping := p.pings[0]
	p.pings = p.pings[1:]
	p.inFlightBytes -= ping.fragmentBytes
	p.unconfirmedBytes -= ping.unpingedBytes
	delivery := ping.measureDelivery(now)
	// The least window is not the cause of a latency, so a longer path does not hold the window there.
	if ping.inFlightBytes == 0 || delivery.Latency < p.roundTrip || p.windowBytes == windowFragmentCount*MinFragmentBytes && ping.inFlightBytes <= p.windowBytes {
		p.roundTrip = delivery.Latency
	}
	if ping.fragmentBytes == 0 {
		return false
	}
	windowBytes := float64(max(ping.inFlightBytes, MinFragmentBytes)) * float64(p.roundTrip+QueueTime) / float64(delivery.Latency)
	p.windowBytes = int(min(max(windowBytes, windowFragmentCount*MinFragmentBytes), MaxWindowBytes))
	p.delivery, p.expiryTime = delivery, now+sampleLifetime
	return true
}

func (p *Pacer) expireSample(now time.Duration) {
	if p.inFlightBytes == 0 && now >= p.expiryTime {
		p.windowBytes, p.delivery = windowFragmentCount*InitialFragmentBytes, Delivery{}
	}
}

// GetFragmentBytes returns the size of the next fragment, or zero while the window is full.
func (p *Pacer) GetFragmentBytes(now time.Duration) int {
	p.expireSample(now)
	fragmentBytes := p.windowBytes / windowFragmentCount
	if p.delivery.Latency > 0 {
		// The part of the window that covers the round trip adds fragments, and does not enlarge them.
		fragmentBytes = max(int(int64(fragmentBytes)*int64(QueueTime)/int64(p.roundTrip+QueueTime)), MinFragmentBytes)
	}
	if p.inFlightBytes+fragmentBytes/4 > p.windowBytes {
		return 0
	}
	return fragmentBytes
}

// MeasureDelay returns the age of the oldest unanswered ping, or zero.
func (p *Pacer) MeasureDelay(now time.Duration) time.Duration {
	if len(p.pings) == 0 {
		return 0
	}
	return now - p.pings[0].sendTime
}

// IsOverfilled reports whether the fragments in flight were sized for a much higher rate than the connection now has.
func (p *Pacer) IsOverfilled(now time.Duration) bool {
	return p.inFlightBytes > 2*windowFragmentCount*MinFragmentBytes && p.MeasureDelay(now) > p.roundTrip+3*QueueTime
}

// HasFragments reports whether a fragment is in flight.
func (p *Pacer) HasFragments() bool { return p.inFlightBytes > 0 }

// GetDelivery describes the last answered fragment, or the oldest one in flight if that is later and slower.
func (p *Pacer) GetDelivery(now time.Duration) Delivery {
	p.expireSample(now)
	for _, ping := range p.pings {
		if ping.fragmentBytes == 0 {
			continue
		}
		if open := ping.measureDelivery(now); open.Latency > max(p.delivery.Latency, QueueTime) {
			return open
		}
		break
	}
	return p.delivery
}
