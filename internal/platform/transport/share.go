package transport

import "holloway.example/rootcast/internal/platform/event"

// connShare bounds what one connection moves in a batch, and so how long it keeps the others from the loop.
// Divided by the duration of a batch, it is also the connection's highest rate.
type connShare struct {
	// chunkCount bounds the encryption and copying of a flush.
	chunkCount int
	// unsentBytes bounds what a TCP socket accepts and has not sent, so that a backlog shows in QueuedBytes.
	unsentBytes int
	// acceptedTurnCount is the turns of input if the connection was accepted. A frame above readBufferBytes takes about ten.
	acceptedTurnCount int
}

var (
	defaultShare = connShare{chunkCount: 4, unsentBytes: 256 << 10, acceptedTurnCount: 1}
	// peerShare is for a link between members. It carries the commits of all brokers, and batches take
	// milliseconds at peak, so defaultShare would hold the log to about 65 MB/s. See journal/replication-rate.md.
	peerShare = connShare{chunkCount: 32, unsentBytes: 2 << 20, acceptedTurnCount: 80}
)

// getShare may be called on nil, which is the session of a Unix socket.
func (s *session) getShare() *connShare {
	if s != nil && s.service == event.ServicePeer {
		return &peerShare
	}
	return &defaultShare
}

// countTurns returns the turns of input that c has in one batch.
func (c *conn) countTurns() int {
	switch {
	case c.input.background != nil:
		return 1
	case c.isAccepted:
		return c.socket.session.getShare().acceptedTurnCount
	}
	return maxDialedTurns
}
