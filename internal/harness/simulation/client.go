package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

// These stand for the failover delay and the watchdog of package client.
const (
	handshakeTimeout = time.Second
	replyMargin      = 1600 * time.Millisecond
)

// While faults run, one in withdrawalRatio attempts of large commits is withdrawn within maxWithdrawalDelay.
const (
	withdrawalRatio    = 4
	maxWithdrawalDelay = 10 * time.Millisecond
)

// One in provisionalRatio barrier calls is provisional, like those of a proxy.
const provisionalRatio = 3

// watchPollTimeout is short, because an idle watch delays the end of a schedule.
const watchPollTimeout = 10 * time.Millisecond

var errBrokerSilent = errors.New("the connection closed or the request's timeout passed")

// client is the clientcore.Environment of one simulated process. It makes one call at a time,
// in a coroutine that the events of its loop resume. Every broker is one of its endpoints.
type client struct {
	core     clientcore.Client
	name     string
	schedule *schedule
	loop     *simulated.Loop
	codec    wire.Codec

	timer        event.Timer
	yield        func(struct{}) bool
	resume, stop func()
	isClosed     bool // stop was called, so nothing waits any more

	// user is the wire.Hello.User of new connections.
	user        uint32
	connections []*connection // by broker index; nil until dialed

	// These describe the call in progress.
	deadline   time.Duration
	isArriving bool
	// maxPageEntries caps wire.List.MaxEntries, because the workload's listings would otherwise fit in one page.
	maxPageEntries uint32
	// cancelsArrivals ends every wait at a barrier, as a canceled context would.
	cancelsArrivals bool
}

// callContext is the context of a client's current call. Its deadline is in simulated time, and it has no Done channel.
type callContext struct {
	context.Context
	client *client
}

func (c callContext) Deadline() (time.Time, bool) {
	return time.Unix(0, int64(c.client.deadline)), true
}

func (c callContext) Err() error {
	if c.client.getRemainingTime() <= 0 {
		return context.DeadlineExceeded
	}
	return nil
}

// connection is a client's connection to one broker. At most one reply is awaited.
type connection struct {
	clientcore.Connection // its Transport is nil during the handshake
	client                *client
	brokerName            string
	conn                  event.Conn
	isClosed              bool

	lastID uint64
	reply  []byte // the frame that answers lastID, or nil
}

func startClient(s *schedule, index int, run func(*client)) *client {
	name := fmt.Sprintf("client%d", index)
	process := s.world.NewProcess(event.Peer{Role: event.RoleLocal, Name: name})
	c := &client{name: name, schedule: s, loop: process.NewLoop(), connections: make([]*connection, len(s.brokers))}
	c.core = clientcore.Client{
		Environment: c, EndpointCount: len(s.brokers), ID: [16]byte{byte(index)}, MaxIndexAge: s.settings.MaxIndexAge, WatchPollTimeout: watchPollTimeout,
	}
	if s.settings.GrantRate != 0 {
		c.user = limitedUser
	}
	c.preferBroker(index)
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		c.yield = yield
		run(c)
	})
	c.resume, c.stop = func() { next() }, stop
	c.timer = c.loop.NewTimer(c.resume)
	c.loop.Post(c.resume)
	return c
}

// preferBroker makes the next call start at the broker with index, modulo the number of brokers.
func (c *client) preferBroker(index int) {
	c.core.PreferredIndex.Store(int32(index % len(c.connections)))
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

func (c *client) sleepBetweenCalls(delay time.Duration) {
	c.deadline = c.loop.Now() + delay
	c.waitUntil(delay, func() bool { return false })
}

func (c *client) Now() time.Time { return time.Unix(0, int64(c.loop.Now())) }

func (c *client) DrawBelow(limit uint64) uint64 { return c.schedule.random.Uint64N(limit) }

// Sleep precedes each retry.
func (c *client) Sleep(ctx context.Context, delay time.Duration) bool {
	if s := c.schedule; s.settings.CancelsRetries && !s.faults.isStopped && s.drawChance(2) {
		c.deadline = c.loop.Now()
	}
	c.waitUntil(delay, func() bool { return false })
	return ctx.Err() == nil
}

// StartTask does not run the task, because the client has one coroutine. Its pins therefore expire after wire.PinDuration.
func (*client) StartTask(func(context.Context)) (stop func()) { return func() {} }

func (*client) NewGroup(ctx context.Context) (clientcore.Group, context.Context) {
	return new(serialGroup), ctx
}

// serialGroup runs each task at once, until one fails.
type serialGroup struct{ err error }

func (g *serialGroup) Go(task func() error) {
	if g.err == nil {
		g.err = task()
	}
}

func (g *serialGroup) Wait() error { return g.err }

func (c *client) Connect(_ context.Context, index int) (*clientcore.Connection, error) {
	conn, name := c.connections[index], c.schedule.brokers[index].name
	if conn == nil || conn.isClosed {
		conn = &connection{client: c, brokerName: name}
		conn.conn = c.loop.Dial(event.Endpoint{Name: name, Address: name, Service: event.ServiceStore}, conn)
		conn.conn.Send(c.codec.AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion, User: c.user}))
		c.connections[index] = conn
	}
	if !c.waitUntil(handshakeTimeout, func() bool { return conn.Transport != nil || conn.isClosed }) {
		conn.disconnect()
	}
	switch {
	case conn.isClosed:
		return nil, kv.Errorf(kv.CodeUnavailable, "%s is unreachable", name)
	case conn.Store != 0 && conn.Store != c.schedule.digests.finalStore && !slices.Contains(c.schedule.digests.forcedStores, conn.Store):
		c.schedule.addFailure("%s serves store %s", name, conn.Store)
	}
	return &conn.Connection, nil
}

// RoundTrip implements clientcore.Transport.
func (n *connection) RoundTrip(_ context.Context, request wire.Request, reply wire.Message) error {
	c := n.client
	switch request := request.(type) {
	case *wire.List:
		if c.maxPageEntries > 0 {
			request.MaxEntries = min(cmp.Or(request.MaxEntries, c.maxPageEntries), c.maxPageEntries)
		}
	case *wire.Arrive:
		c.isArriving, request.IsProvisional = true, request.Ticket%provisionalRatio == 0
	}
	err := n.exchangeFrames(request, reply)
	if arrival, isArrival := reply.(*wire.ArriveReply); isArrival && err == nil && arrival.Outcome == wire.BarrierReleased {
		c.isArriving = false // An allgather now reads its values, which cancelsArrivals must not end.
	}
	if err != nil {
		c.schedule.logger.Debug("attempt failed", "client", c.name, "broker", n.brokerName, "error", err)
		c.schedule.countRateRefusal(err)
	}
	switch reply := reply.(type) {
	case *wire.WatchReply:
		c.schedule.countEvent("watch compared snapshots", err == nil && !reply.IsContinuous)
		c.schedule.countEvent("watch resumed from the whole state", errors.Is(err, kv.ErrSnapshotExpired))
	case *wire.CommitReply:
		c.schedule.countEvent("commit below the deduplication horizon", err == nil && reply.Result == kv.CodeOutcomeUnknown)
	default:
		c.schedule.countEvent("read of an expired snapshot", errors.Is(err, kv.ErrSnapshotExpired))
	}
	return err
}

func (n *connection) exchangeFrames(request wire.Request, reply wire.Message) error {
	c := n.client
	n.lastID, n.reply = n.lastID+1, nil
	n.conn.Send(c.codec.AppendFrame(nil, n.lastID, request))
	isDone := func() bool { return n.reply != nil || n.isClosed }
	if request.Type() == wire.TypeCommit && wire.IsWithdrawable(request) && !c.schedule.faults.isStopped && c.schedule.drawChance(withdrawalRatio) {
		c.waitUntil(c.schedule.world.DrawDuration(0, maxWithdrawalDelay), isDone)
	} else if !c.waitUntil(request.GetTimeout()+replyMargin, isDone) && c.getRemainingTime() > 0 {
		n.disconnect() // The broker is silent.
	}
	if n.reply == nil {
		if wire.IsWithdrawable(request) && !n.isClosed {
			n.conn.Send(c.codec.AppendFrame(nil, n.lastID, &wire.Withdraw{}))
		}
		return n.NewNoReplyError(errBrokerSilent)
	}
	messageType, _, body, _ := wire.SplitFrame(n.reply)
	return n.ParseReply(&c.codec, messageType, body, reply)
}

// SendOneWay implements clientcore.OneWaySender.
func (n *connection) SendOneWay(id uint64, message wire.Message) {
	if !n.isClosed {
		n.conn.Send(n.client.codec.AppendFrame(nil, id, message))
	}
}

// Close implements clientcore.Transport.
func (n *connection) Close(cause error) {
	n.client.schedule.addFailure("%s sent a malformed reply: %v", n.brokerName, cause)
	n.disconnect()
}

func (n *connection) disconnect() {
	n.isClosed = true
	n.conn.Close()
}

// HandleFrame implements event.Handler.
func (n *connection) HandleFrame(frame []byte) {
	c := n.client
	messageType, id, body, err := wire.SplitFrame(frame)
	switch {
	case id == 0 && messageType == wire.TypeError:
		n.disconnect()
	case id == 0 && messageType == wire.TypeWelcome && n.Transport == nil:
		var welcome wire.Welcome
		err = c.codec.Parse(body, &welcome)
		n.Init(n, n.brokerName, &welcome)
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
	n.disconnect()
	n.client.resume()
}
