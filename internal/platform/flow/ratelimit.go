package flow

import "time"

const (
	// RateBurst is the time whose commits a RateLimit admits at once.
	RateBurst = 100 * time.Millisecond
	// A reservation lasts minReservationLength plus two of its broker's round trips, so brokers take short turns.
	minReservationLength, maxReservationLength = 10 * time.Millisecond, 500 * time.Millisecond
	// MaxReservationDelay bounds the time for which a reservation can outlast a change of its rate.
	MaxReservationDelay = time.Second
)

// RateLimit admits commits at a rate, and schedules those that wait in brokers. Each method
// takes the rate as the interval between two commits. The zero value has its whole burst left.
type RateLimit struct {
	// admitTime is when the admitted commits would have ended at the rate, and reserveTime is the same for the reserved ones.
	admitTime, reserveTime time.Duration
	// lotteryTicket is a Weyl sequence.
	lotteryTicket uint16
}

// CanAdmit reports whether count commits are within the rate.
func (l *RateLimit) CanAdmit(count int, interval, now time.Duration) bool {
	return max(l.admitTime-now, 0)+time.Duration(count-1)*interval <= RateBurst
}

// Admit counts count commits.
func (l *RateLimit) Admit(count int, interval, now time.Duration) {
	l.admitTime = max(l.admitTime, now) + time.Duration(count)*interval
}

// GetStartTime returns the earliest time for a reservation. It leaves half of the burst for the jitter of the reserved commits.
func (l *RateLimit) GetStartTime() time.Duration { return l.admitTime - RateBurst/2 }

// Reserve schedules up to count commits, from delay on, not before startTime and not after maxDelay.
// If reservedCount is zero, the caller asks again after delay.
func (l *RateLimit) Reserve(count int, interval, roundTrip, maxDelay, startTime, now time.Duration) (reservedCount int, delay time.Duration) {
	delay = max(l.reserveTime, l.GetStartTime(), startTime, now) - now
	// With a fixed bound, the brokers whose turns have just ended would take every opening.
	l.lotteryTicket += 40503 // 2^16 divided by the golden ratio
	if delay > MaxReservationDelay-MaxReservationDelay/2*time.Duration(l.lotteryTicket)>>16 {
		return 0, MaxReservationDelay / 2
	} else if delay > maxDelay {
		return 0, max(delay-maxDelay, minReservationLength)
	}
	reservedCount = min(count, max(int(min(minReservationLength+2*roundTrip, maxReservationLength)/interval), 1))
	l.reserveTime = now + delay + time.Duration(reservedCount)*interval
	return reservedCount, delay
}

// IsIdle reports whether l acts like the zero value.
func (l *RateLimit) IsIdle(now time.Duration) bool {
	return max(l.admitTime, l.reserveTime) <= now
}
