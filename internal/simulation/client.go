package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/event/simulated"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/retry"
	"holloway.example/rootcast/internal/wire"
)

// These stand for the failover delay and the watchdog of package client.
const (
	handshakeTimeout = time.Second
	replyGrace       = 1600 * time.Millisecond
)

// While faults run, one in withdrawalRatio attempts of large commits is withdrawn within maxWithdrawalDelay.
const (
	withdrawalRatio    = 4
	maxWithdrawalDelay = 10 * time.Millisecond
)

// errNoReply means that a request was sent, and that its outcome is unknown.
var errNoReply = fmt.Errorf("no reply: %w", kv.ErrUnavailable)

// client follows the rules of package client, whose sockets and goroutines cannot
// run on a simulated loop. It makes one call at a time, in a coroutine that the
// events of its loop resume. Every broker is one of its endpoints.
type client struct {
	name     string
	schedule *schedule
	loop     *simulated.Loop
	codec    wire.Codec

	timer        event.Timer
	yield        func(struct{}) bool
	resume, stop func()
	isClosed     bool // stop was called, so nothing waits any more

	connections []*connection // by broker index; nil until dialed
	brokerIndex int
	commitID    wire.CommitID

	// These describe the call in progress.
	session    *session
	deadline   time.Duration
	isArriving bool
	// cancelsArrivals ends every wait at a barrier, as a canceled context would.
	cancelsArrivals bool
}

// connection is a client's connection to one broker. At most one reply is awaited.
type connection struct {
	client   *client
	conn     event.Conn
	welcome  *wire.Welcome // nil during the handshake
	logIndex uint64
	isClosed bool

	lastID uint64
	reply  []byte // the frame that answers lastID, or nil
}

func startClient(s *schedule, index int, run func(*client)) *client {
	name := fmt.Sprintf("client%d", index)
	process := s.world.NewProcess(event.Peer{Role: event.RoleLocal, Name: name})
	c := &client{
		name: name, schedule: s, loop: process.NewLoop(), commitID: wire.CommitID{Client: [16]byte{byte(index)}},
		connections: make([]*connection, len(s.brokers)), brokerIndex: index % len(s.brokers),
	}
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		c.yield = yield
		run(c)
	})
	c.resume, c.stop = func() { next() }, stop
	c.timer = c.loop.NewTimer(c.resume)
	c.loop.Post(c.resume)
	return c
}

func (c *client) getRemainingTime() time.Duration {
	if c.isClosed || c.isArriving && c.cancelsArrivals {
		return 0
	}
	return c.deadline - c.loop.Now()
}

// waitUntil suspends the coroutine until condition holds, timeout passes or the call's deadline does.
func (c *client) waitUntil(timeout time.Duration, condition func() bool) bool {
	for end := c.loop.Now() + timeout; !condition(); {
		delay := min(end-c.loop.Now(), c.getRemainingTime())
		if delay <= 0 {
			return false
		}
		c.timer.Reset(delay)
		c.isClosed = !c.yield(struct{}{})
	}
	return true
}

// sleep waits between calls.
func (c *client) sleep(delay time.Duration) {
	c.deadline = c.loop.Now() + delay
	c.waitUntil(delay, func() bool { return false })
}

// backOff waits for the next delay of backoff, and reports whether the call has time left.
func (c *client) backOff(backoff *retry.Backoff) bool {
	c.waitUntil(c.schedule.world.DrawDuration(backoff.NextRange()), func() bool { return false })
	return c.getRemainingTime() > 0
}

// runAttempts calls attempt, on one broker after another, until it succeeds, its
// error is final, or the deadline passes.
func (c *client) runAttempts(attempt func(conn *connection, timeout time.Duration) error) error {
	attempts := retry.Schedule{AttemptTimeout: c.schedule.settings.FirstAttemptTimeout}
	// Past a small deduplication window, a retry's outcome is unknown even in a healthy store.
	if c.schedule.load.isHealed && c.schedule.settings.Limits.CommitRecordCount != 0 {
		attempts.AttemptTimeout = retry.FirstAttemptTimeout
	}
	for index := c.brokerIndex; ; index = (index + 1) % len(c.connections) {
		conn, err := c.connect(index)
		if err == nil {
			startTime, remaining := c.loop.Now(), c.getRemainingTime()
			if err = attempt(conn, retry.LimitTimeout(attempts.AttemptTimeout, remaining)); err == nil {
				c.brokerIndex = index
				return nil
			}
			attempts.RecordFailure(c.loop.Now() - startTime)
		}
		c.schedule.logger.Debug("attempt failed", "session", c.session.id, "broker", c.schedule.brokers[index].name, "error", err)
		isCanceled := c.schedule.settings.CancelsRetries && !c.schedule.faults.isStopped && c.schedule.drawChance(2)
		if isCanceled || !kv.IsRetryable(err) || !c.backOff(&attempts.Backoff) {
			return err
		}
	}
}

// connect returns a connection on which the store is served.
func (c *client) connect(index int) (*connection, error) {
	conn, name := c.connections[index], c.schedule.brokers[index].name
	if conn == nil || conn.isClosed {
		conn = &connection{client: c}
		conn.conn = c.loop.Dial(event.Endpoint{Name: name, Address: name, Service: event.ServiceStore}, conn)
		conn.conn.Send(c.codec.AppendFrame(nil, 0, &wire.Hello{Protocol: wire.ProtocolVersion, HasRevision: true}))
		c.connections[index] = conn
	}
	if !c.waitUntil(handshakeTimeout, func() bool { return conn.welcome != nil || conn.isClosed }) {
		conn.close()
	}
	switch {
	case conn.isClosed || conn.welcome.Store == 0:
		return nil, kv.Errorf(kv.CodeUnavailable, "%s is unreachable or has no root", name)
	case conn.welcome.Store != storeID:
		return nil, kv.Errorf(kv.CodeWrongStore, "%s serves store %s", name, conn.welcome.Store)
	}
	return conn, nil
}

// roundTrip returns nil, the broker's error, or errNoReply.
func (n *connection) roundTrip(request wire.Request, reply wire.Message) error {
	c := n.client
	n.lastID, n.reply = n.lastID+1, nil
	n.conn.Send(c.codec.AppendFrame(nil, n.lastID, request))
	isDone := func() bool { return n.reply != nil || n.isClosed }
	if request.Type() == wire.TypeCommit && wire.IsWithdrawable(request) && !c.schedule.faults.isStopped && c.schedule.drawChance(withdrawalRatio) {
		c.waitUntil(c.schedule.world.DrawDuration(0, maxWithdrawalDelay), isDone)
	} else if !c.waitUntil(request.GetTimeout()+replyGrace, isDone) && c.getRemainingTime() > 0 {
		n.close() // The broker is silent.
	}
	if n.reply == nil {
		if wire.IsWithdrawable(request) && !n.isClosed {
			n.conn.Send(c.codec.AppendFrame(nil, n.lastID, &wire.Withdraw{}))
		}
		return errNoReply
	}
	messageType, _, body, _ := wire.SplitFrame(n.reply)
	var refusal wire.Error
	switch {
	case messageType == reply.Type() && c.codec.Parse(body, reply) == nil:
		return nil
	case messageType == wire.TypeError && c.codec.Parse(body, &refusal) == nil && refusal.Cause.Code != kv.CodeOK:
		return &refusal.Cause
	}
	return fmt.Errorf("%w: a request of type %d got the reply %.64q", wire.ErrMalformed, request.Type(), n.reply)
}

func (n *connection) close() {
	n.isClosed = true
	n.conn.Close()
}

// HandleFrame implements event.Handler.
func (n *connection) HandleFrame(frame []byte) {
	c := n.client
	messageType, id, body, err := wire.SplitFrame(frame)
	switch {
	case id == 0 && messageType == wire.TypeError:
		n.close()
	case id == 0 && messageType == wire.TypeWelcome && n.welcome == nil:
		n.welcome = new(wire.Welcome)
		err = c.codec.Parse(body, n.welcome)
		n.logIndex = n.welcome.Head.LogIndex
	case id == 0 || id > n.lastID || id == n.lastID && n.reply != nil:
		err = errors.Join(err, fmt.Errorf("it has type %d and ID %d, and the last request has ID %d", messageType, id, n.lastID))
	case id == n.lastID:
		n.reply = bytes.Clone(frame)
	}
	if err != nil {
		c.schedule.addFailure("a client received an invalid frame: %v", err)
	}
	c.resume()
}

// HandleClose implements event.Handler.
func (n *connection) HandleClose(error) {
	n.close()
	n.client.resume()
}
