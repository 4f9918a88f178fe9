package flow

import "time"

const (
	// RateBurst is the time whose commits a RateLimit admits at once.
	RateBurst = 100 * time.Millisecond
	// A reservation lasts minReservationLength plus two of its broker's round trips, so brokers take short turns.
	minReservationLength, maxReservationLength = 10 * time.Millisecond, 500 * time.Millisecond
	// maxEarlyLength is the part of RateBurst that early reservations may use until the others have yielded that time.
	maxEarlyLength = RateBurst / 4
	// MaxReservationDelay bounds the time for which a reservation can outlast a change of its rate.
	MaxReservationDelay = time.Second
)

// RateLimit admits commits at a rate, and schedules those that wait in brokers. Each method
// takes the rate as the interval between two commits. The zero value has its whole burst left.
type RateLimit struct {
	// admitTime is when the admitted commits would have ended at the rate, and reserveTime is the same for the reserved ones.
	admitTime, reserveTime time.Duration
	// earlyTime is the start of the next early reservation.
	earlyTime time.Duration
	// A cycle lasts until cycleEndTime, when the turns that were reserved at its start have ended.
	// excess is the least time by which one of its commits came before GetStartTime, if hasExcess.
	cycleEndTime, excess time.Duration
	hasExcess            bool
	// lotteryTicket is a Weyl sequence.
	lotteryTicket uint16
}

// ComputeBurstCount returns the number of commits that may pass at once.
func ComputeBurstCount(interval time.Duration) int { return 1 + int(RateBurst/interval) }

// ComputeTurnCount returns the number of commits in a reservation of a busy broker.
func ComputeTurnCount(interval, roundTrip time.Duration) int {
	return max(int(min(minReservationLength+2*roundTrip, maxReservationLength)/interval), 1)
}

// CanAdmit reports whether count commits are within the rate.
func (l *RateLimit) CanAdmit(count int, interval, now time.Duration) bool {
	return max(l.admitTime-now, 0)+time.Duration(count-1)*interval <= RateBurst
}

// Admit counts count commits.
func (l *RateLimit) Admit(count int, interval, now time.Duration) {
	if excess := l.GetStartTime() - now; !l.hasExcess || excess < l.excess {
		l.excess, l.hasExcess = excess, true
	}
	l.admitTime = max(l.admitTime, now) + time.Duration(count)*interval
}

// GetStartTime returns the earliest time for a turn. It leaves half of the burst for the jitter of the reserved commits, and maxEarlyLength.
func (l *RateLimit) GetStartTime() time.Duration { return l.admitTime - RateBurst/2 + maxEarlyLength }

// Reserve schedules up to count commits, from delay on, not before startTime and not after maxDelay.
// If reservedCount is zero, the caller asks again after delay.
//
// A reservation that is shorter than any turn can be early: it precedes the turns, and the next one starts later by its length.
// Otherwise a serial caller would get one commit in each cycle of the busy brokers.
func (l *RateLimit) Reserve(count int, interval, roundTrip, maxDelay, startTime, now time.Duration) (reservedCount int, delay time.Duration) {
	if l.cycleEndTime <= now {
		// Unreserved commits use the burst, which only a gap between the turns restores.
		if l.hasExcess && now < l.reserveTime {
			l.reserveTime += max(l.excess, 0)
		}
		l.hasExcess, l.cycleEndTime = false, l.reserveTime
	}
	startTime = max(l.GetStartTime(), startTime)
	delay = max(l.reserveTime, startTime, now) - now
	if earlyDelay := max(l.earlyTime, startTime-maxEarlyLength, now) - now; count < ComputeTurnCount(interval, 0) && earlyDelay < min(delay, maxDelay) {
		// They get at most half of the rate, and maxEarlyLength within delay.
		length := time.Duration(count) * interval
		l.earlyTime, l.reserveTime = now+earlyDelay+max(2*length, time.Duration(float64(length)*float64(delay)/float64(maxEarlyLength))), now+delay+length
		return count, earlyDelay
	}
	// With a fixed bound, the brokers whose turns have just ended would take every opening.
	l.lotteryTicket += 40503 // 2^16 divided by the golden ratio
	if delay > MaxReservationDelay-MaxReservationDelay/2*time.Duration(l.lotteryTicket)>>16 {
		return 0, MaxReservationDelay / 2
	} else if delay > maxDelay {
		return 0, max(delay-maxDelay, minReservationLength)
	}
	reservedCount = min(count, ComputeTurnCount(interval, roundTrip))
	l.reserveTime = now + delay + time.Duration(reservedCount)*interval
	return reservedCount, delay
}

// IsIdle reports whether l acts like the zero value.
func (l *RateLimit) IsIdle(now time.Duration) bool {
	return max(l.admitTime, l.reserveTime, l.earlyTime) <= now
}
