package transport

import (
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/platform/event"
)

// While another user waits, a restricted user's exempt frame must advance by minContendedBytes in each stallTimeout / contendedStallDivisor.
const minContendedBytes, contendedStallDivisor = 2 << 20, 5

// inputBudget bounds the pending input of a loop's accepted connections.
//
// Connections are charged as their bytes arrive. They could then all wait with half a frame each, so one
// at a time is exempt until it has finished its frame. The totals omit that one, and a restricted user gets half
// of limitBytes, so that a slow sender leaves the rest to others. Frames of up to unbudgetedBytes never wait.
type inputBudget struct {
	limitBytes, usedBytes int
	// userBytes is the part of usedBytes of each restricted user.
	userBytes     map[uint32]int
	overLimitConn *conn
	waiters       []*conn
	// contentionTimer is set while the restricted user of overLimitConn keeps another user waiting.
	contentionTimer event.Timer
}

// hasSpace reports whether c may hold totalBytes without an exemption.
func (b *inputBudget) hasSpace(c *conn, totalBytes int) bool {
	addedBytes := totalBytes
	if c != b.overLimitConn {
		addedBytes -= c.input.chargedBytes
	}
	return b.usedBytes+addedBytes <= b.limitBytes && b.hasUserSpace(c.restrictedUser, addedBytes)
}

func (b *inputBudget) hasUserSpace(user uint32, addedBytes int) bool {
	return user == 0 || b.userBytes[user]+addedBytes <= b.limitBytes/2
}

func (b *inputBudget) addToTotals(c *conn, addedBytes int) {
	b.usedBytes += addedBytes
	if user := c.restrictedUser; user != 0 && addedBytes != 0 {
		if b.userBytes == nil {
			b.userBytes = map[uint32]int{}
		}
		if b.userBytes[user] += addedBytes; b.userBytes[user] == 0 {
			delete(b.userBytes, user)
		}
	}
}

// reserveInput charges c for totalBytes. If it returns false, c is blocked until the budget has changed.
func (c *conn) reserveInput(totalBytes int) bool {
	b := &c.loop.inputBudget
	if c.isAccepted && b.overLimitConn != c && !b.hasSpace(c, totalBytes) {
		if b.overLimitConn != nil {
			c.input.isBlocked, b.waiters = true, append(b.waiters, c)
			b.timeExemptFrame(c)
			return false
		}
		b.addToTotals(c, -c.input.chargedBytes)
		b.overLimitConn = c
	}
	b.setCharge(c, totalBytes)
	return true
}

// timeExemptFrame closes a restricted user's exempt connection if it is slow while waiter, or a later one, of another user is blocked.
func (b *inputBudget) timeExemptFrame(waiter *conn) {
	exempt := b.overLimitConn
	isOtherUser := func(c *conn) bool { return c.restrictedUser != exempt.restrictedUser }
	if exempt.restrictedUser == 0 || !isOtherUser(waiter) || b.contentionTimer != nil {
		return
	}
	in, startBytes, timeout := &exempt.input, len(exempt.input.pending), exempt.loop.limits.stallTimeout/contendedStallDivisor
	b.contentionTimer = exempt.loop.NewTimer(func() {
		b.contentionTimer = nil
		// The loop itself delays a connection that is blocked or has unread input.
		switch index := slices.IndexFunc(b.waiters, isOtherUser); {
		case index < 0:
		case in.isBlocked || exempt.socket.mayHaveInput || len(in.pending) >= startBytes+minContendedBytes:
			b.timeExemptFrame(b.waiters[index])
		default:
			exempt.abort(fmt.Errorf("%w at %d bytes while another user waits: expected %d more within %v",
				ErrInputStalled, len(in.pending), minContendedBytes, timeout))
		}
	})
	b.contentionTimer.Reset(timeout)
}

func (b *inputBudget) setCharge(c *conn, totalBytes int) {
	if b.overLimitConn != c {
		if !c.isAccepted || totalBytes <= unbudgetedBytes {
			totalBytes = 0
		}
		b.addToTotals(c, totalBytes-c.input.chargedBytes)
	}
	c.input.chargedBytes = totalBytes
}

// finishFrame ends the exemption of c from the limit, if it has one, and lets the waiters try again in order, those of other users first.
func (b *inputBudget) finishFrame(c *conn) {
	if b.overLimitConn != c {
		if b.usedBytes+readBufferBytes <= b.limitBytes {
			b.resumeWaiters(func(waiter *conn) bool { return b.hasUserSpace(waiter.restrictedUser, readBufferBytes) })
		}
		return
	}
	b.overLimitConn = nil
	b.addToTotals(c, c.input.chargedBytes)
	if b.contentionTimer != nil {
		b.contentionTimer.Stop()
		b.contentionTimer = nil
	}
	b.resumeWaiters(func(waiter *conn) bool { return waiter.restrictedUser != c.restrictedUser })
	b.resumeWaiters(func(*conn) bool { return true })
}

func (b *inputBudget) resumeWaiters(isSelected func(*conn) bool) {
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *conn) bool {
		if isSelected(waiter) {
			waiter.input.isBlocked = false
			waiter.scheduleRead()
		}
		return !waiter.input.isBlocked
	})
}

func (b *inputBudget) removeConn(c *conn) {
	if c.input.isBlocked {
		c.input.isBlocked = false
		b.waiters = slices.DeleteFunc(b.waiters, func(waiter *conn) bool { return waiter == c })
	}
	b.setCharge(c, 0)
	b.finishFrame(c)
}
