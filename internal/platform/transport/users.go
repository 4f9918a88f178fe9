package transport

import (
	"fmt"
	"os"

	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
)

// Any Unix user can connect to a local socket. This file bounds what a restricted user
// can hold before and after the handler has seen it.

// HasFullAccess reports whether uid is root or the process's own user. Any other is restricted.
func HasFullAccess(uid uint32) bool { return uid == 0 || uid == uint32(os.Geteuid()) }

// admitPeer counts a new connection. A restricted user holds no more connections than remain free, closed ones that linger included.
func (c *conn) admitPeer(peer event.Peer) error {
	l := c.loop
	freeCount := l.limits.connCount - len(l.conns)
	if freeCount <= 0 {
		return fmt.Errorf("event loop has its maximum of %d connections", l.limits.connCount)
	}
	if peer.Role != event.RoleLocal || HasFullAccess(peer.UID) {
		return nil
	}
	if count := l.restrictedConnCounts[peer.UID]; !budget.IsWithinShare(count+1, len(l.conns), l.limits.connCount) {
		return fmt.Errorf("user %d has %d connections, and only %d of %d are free", peer.UID, count, freeCount, l.limits.connCount)
	}
	if l.restrictedConnCounts == nil {
		l.restrictedConnCounts = map[uint32]int{}
	}
	l.restrictedConnCounts[peer.UID]++
	c.restrictedUser, c.isUnansweredRestricted = peer.UID, true
	return nil
}

// releaseRestrictedUser undoes admitPeer. It is idempotent.
func (c *conn) releaseRestrictedUser() {
	if c.restrictedUser == 0 {
		return
	}
	c.loop.restrictedConnCounts[c.restrictedUser]--
	if c.loop.restrictedConnCounts[c.restrictedUser] == 0 {
		delete(c.loop.restrictedConnCounts, c.restrictedUser)
	}
	c.restrictedUser = 0
}
