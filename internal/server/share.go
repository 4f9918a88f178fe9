package server

import (
	"fmt"
	"maps"
	"time"

	"holloway.example/rootcast/internal/model/wire"
)

// shareExpiryPeriod is how often the shares of users who hold nothing are dropped.
const shareExpiryPeriod = time.Minute

// share is the part of the server's bounded tables that one holder has. A holder is a restricted user, with all its
// connections and all requests of child brokers that name it, or else one connection.
type share struct {
	// user is zero for the share of a connection.
	user         uint32
	pendingBytes int // the total cost of the unanswered requests
	// largeCommitBytes is the part of pendingBytes that is the bodies of large commits.
	largeCommitBytes int
	// callBytes is the cost of the backend calls that its key waits and comparisons opened.
	callBytes int
	// watchBytes is the cost of its Watch requests, which pendingBytes omits, and feedBytes that of the feeds that they opened.
	watchBytes, feedBytes int
	// reservedBytes and dormantBytes are the costs of its watches in the pausedWatchTable.
	reservedBytes, dormantBytes int
	// replacedBytes is the part of dormantBytes whose place its new watches have taken.
	replacedBytes   int
	connectionCount int
	// wideReadPosition is the priority of its last read in the WideReadQueue.
	wideReadPosition uint64
	// arrivalCounts holds, by barrier name, the arrivals that the backend has not answered.
	arrivalCounts map[string]int
	pins          clientPins
}

// describeHolder names the holder in an error.
func (s *share) describeHolder() string {
	if s.user == 0 {
		return "this connection"
	}
	return fmt.Sprint("user ", s.user)
}

// measureRequestBytes returns what counts against a new request. A request and the backend call that it keeps open count as one.
// One large commit can exceed a share, and must not block its holder's other requests.
func (s *share) measureRequestBytes() int { return max(s.pendingBytes-s.largeCommitBytes, s.callBytes) }

// measureLongLivedBytes returns what counts against a new watch or key wait. A watch and its feed count as one.
func (s *share) measureLongLivedBytes() int {
	requestBytes, backendBytes := s.pendingBytes-s.largeCommitBytes+s.watchBytes, s.callBytes+s.feedBytes
	return max(requestBytes, backendBytes) + s.connectionCount*connectionOverheadBytes
}

// chargeWatch adds the cost of a Watch request, or releases it if addedBytes is negative.
func (m *memoryLedger) chargeWatch(r *Request, addedBytes int) {
	m.watchBytes += addedBytes
	r.holder.watchBytes += addedBytes
	if r.connection.withdrawsWatches() {
		m.openWatchBytes += addedBytes
	}
}

// chargeFeed adds the cost of a feed, or releases it if addedBytes is negative.
func (m *memoryLedger) chargeFeed(opener *share, addedBytes int) {
	m.watchBytes += addedBytes
	opener.feedBytes += addedBytes
}

// openUserShare returns the share of a restricted user. The caller charges it before it returns to the loop.
func (m *memoryLedger) openUserShare(user uint32) *share {
	holder := m.userShares[user]
	if holder == nil {
		holder = &share{user: user}
		m.userShares[user] = holder
		m.scheduleExpiry()
	}
	return holder
}

// selectHolder returns the share against which message counts. It makes a wire.UserRequest of a client name that share's user.
func (m *memoryLedger) selectHolder(c *connection, message wire.Request) *share {
	named, namesUser := message.(wire.UserRequest)
	switch {
	case !namesUser:
	case !c.isBroker():
		*named.GetUserField() = c.share.user
	case *named.GetUserField() != 0:
		return m.openUserShare(*named.GetUserField())
	}
	return c.share
}

// addConnection makes c count against holder.
func (m *memoryLedger) addConnection(c *connection, holder *share) {
	c.share = holder
	holder.connectionCount++
	m.connectionCount++
}

// removeConnection undoes addConnection.
func (m *memoryLedger) removeConnection(c *connection) {
	holder := c.share
	m.connectionCount--
	if holder.connectionCount--; holder.connectionCount == 0 && holder.user != 0 {
		m.scheduleExpiry()
	}
}

func (m *memoryLedger) scheduleExpiry() {
	if !m.isExpiryScheduled {
		m.isExpiryScheduled = true
		m.expiryTimer.Reset(shareExpiryPeriod)
	}
}

// expireShares drops the shares of the users who hold nothing.
func (m *memoryLedger) expireShares(now time.Duration) {
	m.isExpiryScheduled = false
	maps.DeleteFunc(m.userShares, func(_ uint32, holder *share) bool {
		if holder.pins.removeExpired(now); holder.connectionCount > 0 {
			return false
		}
		isUnused := holder.pendingBytes == 0 && holder.reservedBytes+holder.dormantBytes == 0 && holder.measureLongLivedBytes() == 0 && len(holder.pins) == 0
		if !isUnused {
			m.scheduleExpiry()
		}
		return isUnused
	})
}
