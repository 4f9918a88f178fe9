package server

import (
	"fmt"
	"maps"
	"time"

	"holloway.example/rootcast/internal/model/wire"
)

// reservationPeriod is the least time for which a reservation outlives its use, and half of the longest.
const reservationPeriod = time.Minute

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
	// watches has the cost of its watches, which pendingBytes omits, and feeds that of the feeds that they opened.
	watches, feeds  watchReservation
	connectionCount int
	// isClosed is set from the end of its last connection until its next use.
	isClosed bool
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
	requestBytes, backendBytes := s.pendingBytes-s.largeCommitBytes+s.watches.reservedBytes, s.callBytes+s.feeds.reservedBytes
	return max(requestBytes, backendBytes) + s.connectionCount*connectionOverheadBytes
}

// watchReservation is memory that stays its holder's between two uses. A watch is a repeated request, and
// its next one needs no admission as long as it fits. So no newcomer can take an established watch's memory.
//
// Invariant: usedBytes <= peakBytes <= reservedBytes.
type watchReservation struct {
	// peakBytes is the highest usedBytes of the current reservationPeriod, and reservedBytes also covers the previous one.
	usedBytes, peakBytes, reservedBytes int
}

// measureGrowth returns the part of addedBytes that is not reserved.
func (r *watchReservation) measureGrowth(addedBytes int) int {
	return max(r.usedBytes+addedBytes-r.reservedBytes, 0)
}

// takeReserved adds addedBytes to the use of r.
func (m *memoryLedger) takeReserved(r *watchReservation, addedBytes int) {
	r.usedBytes += addedBytes
	r.peakBytes = max(r.peakBytes, r.usedBytes)
	m.setReservedBytes(r, max(r.reservedBytes, r.usedBytes))
}

// reserveWatch charges holder for a watch of watchBytes that will open a feed of feedBytes. One whose feed
// is not reserved is new, so it does not take the reservation of a watch that is between two requests.
func (m *memoryLedger) reserveWatch(holder *share, watchBytes, feedBytes int) {
	r := &holder.watches
	if holder.feeds.measureGrowth(feedBytes) > 0 {
		m.setReservedBytes(r, r.reservedBytes+watchBytes)
		r.peakBytes += watchBytes
	}
	m.takeReserved(r, watchBytes)
}

// releaseReserved takes byteCount off the use of r, which belongs to holder. It stays reserved unless hasEnded is set.
func (m *memoryLedger) releaseReserved(holder *share, r *watchReservation, byteCount int, hasEnded bool) {
	if r.usedBytes -= byteCount; hasEnded || holder.isClosed {
		m.setReservedBytes(r, r.reservedBytes-byteCount)
	} else {
		m.scheduleExpiry()
	}
}

func (m *memoryLedger) setReservedBytes(r *watchReservation, byteCount int) {
	m.watchBytes += byteCount - r.reservedBytes
	r.reservedBytes, r.peakBytes = byteCount, min(r.peakBytes, byteCount)
}

// openUserShare returns the share of a restricted user. The caller charges it before it returns to the loop.
func (m *memoryLedger) openUserShare(user uint32) *share {
	holder := m.userShares[user]
	if holder == nil {
		holder = &share{user: user}
		m.userShares[user] = holder
		m.scheduleExpiry()
	}
	holder.isClosed = false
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
	if holder.connectionCount--; holder.connectionCount > 0 {
		return
	}
	holder.isClosed = true
	m.setReservedBytes(&holder.watches, holder.watches.usedBytes)
	m.setReservedBytes(&holder.feeds, holder.feeds.usedBytes)
	if holder.user != 0 {
		m.scheduleExpiry()
	}
}

func (m *memoryLedger) scheduleExpiry() {
	if !m.isExpiryScheduled {
		m.isExpiryScheduled = true
		m.expiryTimer.Reset(reservationPeriod)
	}
}

// expireShares ends a reservationPeriod, and drops the shares of the users who hold nothing. open lists the connections.
func (m *memoryLedger) expireShares(open []*connection, now time.Duration) {
	m.isExpiryScheduled = false
	expireReservations := func(holder *share) {
		for _, r := range []*watchReservation{&holder.watches, &holder.feeds} {
			m.setReservedBytes(r, r.peakBytes)
			if r.peakBytes = r.usedBytes; r.reservedBytes > r.usedBytes {
				m.scheduleExpiry()
			}
		}
	}
	for _, c := range open {
		if c.share.user == 0 {
			expireReservations(c.share)
		}
	}
	maps.DeleteFunc(m.userShares, func(_ uint32, holder *share) bool {
		expireReservations(holder)
		if holder.pins.removeExpired(now); holder.connectionCount > 0 {
			return false
		}
		isUnused := holder.pendingBytes == 0 && holder.measureLongLivedBytes() == 0 && len(holder.pins) == 0
		if !isUnused {
			m.scheduleExpiry()
		}
		return isUnused
	})
}
