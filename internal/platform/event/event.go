// Package event declares the clock, network and background work that member and
// broker logic run on. Package transport implements them with real sockets, and
// the simulator with a seeded schedule.
//
// Code that runs on a Loop never blocks, starts no goroutine, reads no other
// clock and lets no map iteration order affect its output. A simulated schedule
// is then a function of its seed.
package event

import "time"

// MaxFrameBytes is the size of the largest frame: the largest commit and its encoding overhead.
const MaxFrameBytes = 36 << 20

// MaxCopiedFrameBytes is the size above which a frame is shared and not copied: nobody
// may modify it after Conn.Send, and it stays valid after Handler.HandleFrame.
const MaxCopiedFrameBytes = 4 << 20

// MaxLossRate is the share of lost packets at which retransmissions set the 99th percentile of latency.
const MaxLossRate = 0.01

// Loop runs callbacks one at a time. Only Post may be called from outside a
// callback of the loop; the same holds for the loop's timers, workers and connections.
type Loop interface {
	// Now returns a monotonic time that also advances while the machine is suspended. It is safe from any goroutine.
	Now() time.Duration
	// TurnTime returns what Now returned during the current callback, or the current run of one connection's frames.
	// It saves each request several reads of the clock, and suits timeouts and statistics but no promise of freshness.
	TurnTime() time.Duration
	// Post schedules callback. It never blocks and never runs callback itself.
	// Callbacks posted by one goroutine or loop run in order.
	Post(callback func())
	// Defer runs callback after the current batch of events and before output is
	// written. It is how work that arrived together gets batched.
	Defer(callback func())
	// NewTimer returns a stopped timer.
	NewTimer(callback func()) Timer
	// NewWorker returns a queue for blocking work.
	NewWorker() Worker
	// Dial returns at once. Frames sent before the connection is established are
	// queued, and a failure is reported to handler.HandleClose.
	Dial(endpoint Endpoint, handler Handler) Conn
	// IsLosingPackets reports whether the loop's connections have lately lost MaxLossRate of the packets that they sent.
	IsLosingPackets() bool
}

// Timer runs its callback on the loop. After Reset or Stop, an earlier expiry does not run it.
type Timer interface {
	Reset(delay time.Duration)
	Stop()
}

// Worker runs blocking functions off the loop, one at a time and in order.
type Worker interface {
	// Do runs work, and then done on the loop unless done is nil. Callers bound the queue.
	Do(work, done func())
}

// Service selects the protocol spoken on a connection.
type Service string

// The services of a node.
const (
	ServiceStore Service = "rootcast-store" // package wire; for clients and child brokers
	ServicePeer  Service = "rootcast-peer"  // Raft and recovery; for members only
	ServiceAdmin Service = "rootcast-admin" // package admin; for administrators and schedulers only
)

// Endpoint names the remote end of a connection.
type Endpoint struct {
	// Name is the node name that the remote certificate must carry.
	Name    string
	Address string
	Service Service
	// IsRelay makes the remote certificate's required role RoleBroker instead of RoleMember.
	IsRelay bool
	// WriteIntervalRoundTrips, unless zero, is the least time between small writes, in round trips of the network.
	// It trades latency under load for fewer packets at the remote end.
	WriteIntervalRoundTrips int
}

// Role is what a peer has authenticated as.
type Role string

// The roles. All but RoleLocal come from a certificate.
const (
	RoleMember Role = "member"
	RoleBroker Role = "broker"
	RoleAdmin  Role = "admin"
	// RoleScheduler starts and ends the jobs below Peer.Prefix, and can use only ServiceAdmin.
	RoleScheduler Role = "scheduler"
	RoleLocal     Role = "local" // a process on a Unix socket
)

// Peer is the authenticated identity of an accepted connection.
type Peer struct {
	Role Role
	Name string // the certificate's node name
	UID  uint32 // the Unix user, for RoleLocal
	// Prefix is set only for RoleScheduler.
	Prefix string
}

// Conn is an ordered, reliable stream of non-empty frames.
//
// An accepted connection delivers no frames while much of its output is
// unwritten, so a peer that does not read cannot make requests. Any connection
// whose output passes a hard bound is closed.
type Conn interface {
	// Send copies frame into the output queue, which is written when the current
	// batch of events ends. On a closed connection it does nothing. See MaxCopiedFrameBytes.
	Send(frame []byte)
	// SendParts sends one frame that consists of its arguments. Nobody may modify shared until QueuedBytes is zero.
	SendParts(head, shared, tail []byte)
	// PrepareSend frees memory for a frame of frameBytes that the caller is about to build. It may close any slow connection.
	PrepareSend(frameBytes int)
	// QueuedBytes returns the size of the output that is not yet written.
	QueuedBytes() int
	// LimitWriteInterval bounds the interval that Endpoint.WriteIntervalRoundTrips selects.
	LimitWriteInterval(limit time.Duration)
	// Close tries to write the queued output, and closes the connection. The
	// handler receives no further call, not even HandleClose.
	Close()
}

// HandshakeConn is an accepted Conn whose peer can send frames long before the Acceptor is called.
type HandshakeConn interface {
	// GetConnectTime returns the Loop.Now at which the handshake began. The peer sent no frame before it.
	GetConnectTime() time.Duration
}

// Handler receives the events of one connection, on its loop. No Loop or Conn
// method calls a Handler before it returns.
type Handler interface {
	// HandleFrame receives a frame, which is valid only during the call unless it exceeds MaxCopiedFrameBytes.
	HandleFrame(frame []byte)
	// HandleClose is the last call, when the connection fails or the peer closes it.
	HandleClose(err error)
}

// PartialFrameHandler is a Handler that observes the progress of a frame that takes several reads to arrive.
type PartialFrameHandler interface {
	// HandlePartialFrame is called when byteCount bytes have arrived and completed no frame. It must not close the connection.
	// missingBytes is what the frame still lacks, or zero until its length has arrived.
	HandlePartialFrame(byteCount, missingBytes int)
}

// Acceptor is called on a loop with each new, authenticated connection.
type Acceptor func(conn Conn, peer Peer) Handler
