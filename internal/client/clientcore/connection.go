package clientcore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// Transport carries the requests of one Connection.
type Transport interface {
	// RoundTrip sends request and decodes its reply. The error is from
	// Connection.NewNoReplyError, unless the request was not sent or the broker refused it.
	RoundTrip(ctx context.Context, request wire.Request, reply wire.Message) error
	// Close fails every pending request with cause. This package calls it only after a malformed reply.
	Close(cause error)
}

// maxLogIndexTime is how long after its report a log index is used for a new commit. The broker refuses an index that
// is too old, but if that refusal is lost, no retry has an outcome. The deduplication window lasts 52 s at peak load.
const maxLogIndexTime = 5 * time.Second

// LogIndexRefresher is a Transport that can get the broker's log index without sending a commit.
type LogIndexRefresher interface {
	// RefreshLogIndex fails if the broker does not answer.
	RefreshLogIndex(ctx context.Context) error
}

// OneWaySender is a Transport that can send a message without a reply.
type OneWaySender interface {
	// SendOneWay queues message ahead of every later request, and does not block.
	SendOneWay(id uint64, message wire.Message)
}

// RenewalRouter is a Transport on which a request may wait behind a large one.
type RenewalRouter interface {
	// SelectRenewalConnection returns a connection to the same store for a request that keeps a lease or a pin alive.
	// An error ends the attempt.
	SelectRenewalConnection(ctx context.Context) (*Connection, error)
}

// Connection is the state of a connection to a broker, which serves the one store named in its wire.Welcome.
type Connection struct {
	Transport
	path     string
	Store    kv.StoreID // zero if the broker has no root
	Revision uint32     // wire.Welcome.Revision
	mergerID uint64     // wire.Welcome.MergerID
	// IsForRenewals is set for the further connection that a RenewalRouter opens.
	IsForRenewals bool
	// headVersion and logIndex are the highest values that the broker has reported. They advance together, since a fence needs both to be recent.
	headVersion, logIndex atomic.Uint64
	// logIndexTime is when logIndex was reported, in Unix seconds, which also advance while the machine is suspended.
	logIndexTime atomic.Int64
}

// RecordLogIndex takes a log index that the broker reported no earlier than reportTime.
func (c *Connection) RecordLogIndex(index uint64, reportTime time.Time) {
	raiseTo(&c.logIndex, index)
	if seconds := reportTime.Unix(); c.logIndexTime.Load() != seconds {
		c.logIndexTime.Store(seconds)
	}
}

// CopyLogIndex takes the log index and the version of source, unless that serves another store.
func (c *Connection) CopyLogIndex(source *Connection) {
	if reportTime := time.Unix(source.logIndexTime.Load(), 0); source.Store == c.Store {
		raiseTo(&c.headVersion, source.headVersion.Load())
		c.RecordLogIndex(source.logIndex.Load(), reportTime)
	}
}

// HasRecentLogIndex reports whether a new commit may use the connection's log index.
func (c *Connection) HasRecentLogIndex(now time.Time) bool {
	age := now.Unix() - c.logIndexTime.Load()
	return age >= 0 && age <= int64(maxLogIndexTime/time.Second)
}

func (c *Connection) sendOneWay(id uint64, message wire.Message) {
	if sender, canSend := c.Transport.(OneWaySender); canSend {
		sender.SendOneWay(id, message)
	}
}

func (c *Connection) selectRenewalConnection(ctx context.Context) (*Connection, error) {
	if router, canRoute := c.Transport.(RenewalRouter); canRoute {
		return router.SelectRenewalConnection(ctx)
	}
	return c, nil
}

// Init sets the connection's state from the handshake with the endpoint at path.
func (c *Connection) Init(transport Transport, path string, welcome *wire.Welcome) {
	c.Transport, c.path, c.Store, c.Revision = transport, path, welcome.Store, welcome.Revision
	c.mergerID = welcome.MergerID
	c.headVersion.Store(welcome.Head.Root.Version)
	c.logIndex.Store(welcome.Head.LogIndex)
}

// noReplyError means that a request may have been sent, and no valid reply came. It matches ErrUnavailable.
type noReplyError struct {
	path  string
	cause error
}

// NewNoReplyError returns the error of a request that may have been sent, and got no valid reply.
func (c *Connection) NewNoReplyError(cause error) error { return &noReplyError{c.path, cause} }

func (e *noReplyError) Error() string {
	// The retrier reports the end of the context.
	if errors.Is(e.cause, context.DeadlineExceeded) || errors.Is(e.cause, context.Canceled) {
		return fmt.Sprintf("unavailable: no reply from endpoint %q", e.path)
	}
	return fmt.Sprintf("unavailable: no reply from endpoint %q: %v", e.path, e.cause)
}

func (*noReplyError) Unwrap() error { return kv.ErrUnavailable }

func isNoReply(err error) bool {
	_, ok := errors.AsType[*noReplyError](err)
	return ok
}

// DecodeReply returns nil, the *kv.Error that the broker sent, or an error that matches wire.ErrMalformed.
func DecodeReply(codec *wire.Codec, messageType wire.Type, body []byte, reply wire.Message) error {
	if messageType == reply.Type() {
		return codec.Parse(body, reply)
	}
	if messageType != wire.TypeError {
		return fmt.Errorf("%w: reply has type %d, expected %d", wire.ErrMalformed, messageType, reply.Type())
	}
	var refusal wire.Error
	if codec.Parse(body, &refusal) != nil || refusal.Cause.Code == kv.CodeOK {
		return wire.ErrMalformed
	}
	return &refusal.Cause
}

// ParseReply is DecodeReply, and closes the connection if the reply is malformed.
func (c *Connection) ParseReply(codec *wire.Codec, messageType wire.Type, body []byte, reply wire.Message) error {
	err := DecodeReply(codec, messageType, body, reply)
	if errors.Is(err, wire.ErrMalformed) {
		return c.rejectReply(err)
	}
	return err
}

// rejectReply closes a connection whose broker violated the protocol, and returns the call's error.
func (c *Connection) rejectReply(cause error) error {
	c.Close(cause)
	return c.NewNoReplyError(cause)
}

// raiseTo sets value to at least minimum.
func raiseTo(value *atomic.Uint64, minimum uint64) {
	for {
		current := value.Load()
		if current >= minimum || value.CompareAndSwap(current, minimum) {
			return
		}
	}
}
