package devcluster

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	chunkBytes = 32 << 10
	// maxQueuedChunks bounds the data that one direction of a connection holds. The sender then blocks.
	maxQueuedChunks = 256
)

// Rule impairs the traffic of the directions that it matches.
type Rule struct {
	Matches   func(sender, receiver string) bool
	IsBlocked bool
	Latency   time.Duration
	// TimePerByte limits the bandwidth of each connection.
	TimePerByte time.Duration
	// MaxChunkBytes, unless zero, blocks a stream at its first read of more bytes, as a wrong MTU does.
	MaxChunkBytes int
}

// Network is a set of loopback TCP proxies, one for each node and each peer that it dials.
//
// A blocked direction holds its data and its end of stream, and delivers them once
// it is unblocked, as TCP's retransmissions would. A stream never loses bytes.
type Network struct {
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	// ruleCount is len(rules), for readers without the mutex.
	ruleCount atomic.Int64

	mutex   sync.Mutex
	uplinks map[string]*Uplink
	rules   []*Rule
	// ruleRemoved is closed and replaced when a rule is removed.
	ruleRemoved chan struct{}
	connections map[*proxiedConnection]struct{}
}

type proxiedConnection struct {
	dialer, listener string
	cancel           context.CancelFunc
}

// chunk is the result of one read.
type chunk struct {
	data      []byte
	readTime  time.Time
	departure departure
}

// NewNetwork returns a network without proxies.
func NewNetwork() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, cancel: cancel, uplinks: map[string]*Uplink{}, ruleRemoved: make(chan struct{}), connections: map[*proxiedConnection]struct{}{}}
}

// Close closes all proxies and connections, and waits for their goroutines.
func (n *Network) Close() {
	n.cancel()
	n.group.Wait()
}

// AddProxy returns the address at which the node dialer reaches the node listener, which is at address.
func (n *Network) AddProxy(dialer, listener, address string) (string, error) {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { _ = proxy.Close() })
	n.group.Go(func() {
		for {
			accepted, err := proxy.Accept()
			if err != nil {
				return
			}
			n.group.Go(func() { n.forwardConnection(accepted, dialer, listener, address) })
		}
	})
	return proxy.Addr().String(), nil
}

func (n *Network) forwardConnection(accepted net.Conn, dialer, listener, address string) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = accepted.Close() })
	defer n.registerConnection(&proxiedConnection{dialer, listener, cancel})()
	// A TCP handshake needs both directions.
	if !n.waitForDelivery(ctx, dialer, listener, chunk{}) || !n.waitForDelivery(ctx, listener, dialer, chunk{}) {
		return
	}
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = dialed.Close() })
	n.group.Go(func() {
		defer cancel()
		n.forwardStream(ctx, dialed, accepted, listener, dialer)
	})
	n.forwardStream(ctx, accepted, dialed, dialer, listener)
}

func (n *Network) registerConnection(connection *proxiedConnection) (unregister func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connections[connection] = struct{}{}
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.connections, connection)
	}
}

// forwardStream returns when the end of input has been delivered, or ctx ends.
func (n *Network) forwardStream(ctx context.Context, input, output net.Conn, sender, receiver string) {
	chunks := make(chan chunk, maxQueuedChunks)
	uplink := n.GetUplink(sender)
	// queuedCount includes the chunk that is being delivered. While it is 0, the reader may write to output.
	var queuedCount atomic.Int64
	n.group.Go(func() {
		defer close(chunks)
		buffer := make([]byte, chunkBytes)
		for {
			byteCount, err := input.Read(buffer)
			scheduled := uplink.scheduleDeparture(byteCount)
			if err == nil && scheduled.time.IsZero() && queuedCount.Load() == 0 && n.ruleCount.Load() == 0 {
				_, _ = output.Write(buffer[:byteCount])
				continue
			}
			queuedCount.Add(1)
			select {
			case chunks <- chunk{bytes.Clone(buffer[:byteCount]), time.Now(), scheduled}:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	})
	for next := range chunks {
		if !next.departure.wait(ctx) || !n.waitForDelivery(ctx, sender, receiver, next) {
			return
		}
		// If the receiver has gone, the opposite stream reports that, subject to its own rules.
		_, _ = output.Write(next.data)
		queuedCount.Add(-1)
	}
}

// waitForDelivery waits until the rules let next arrive, and returns false if ctx ends first.
func (n *Network) waitForDelivery(ctx context.Context, sender, receiver string, next chunk) bool {
	for {
		combined, ruleRemoved := n.combineRules(sender, receiver, len(next.data))
		var elapsed <-chan time.Time
		if !combined.IsBlocked {
			delay := max(time.Until(next.readTime.Add(combined.Latency)), combined.TimePerByte*time.Duration(len(next.data)))
			if delay <= 0 {
				return true
			}
			elapsed = time.After(delay)
		}
		select {
		case <-elapsed:
			return true
		case <-ruleRemoved:
		case <-ctx.Done():
			return false
		}
	}
}

func (n *Network) combineRules(sender, receiver string, byteCount int) (combined Rule, ruleRemoved <-chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, active := range n.rules {
		if active.Matches(sender, receiver) {
			combined.IsBlocked = combined.IsBlocked || active.IsBlocked || active.MaxChunkBytes > 0 && byteCount > active.MaxChunkBytes
			combined.Latency += active.Latency
			combined.TimePerByte += active.TimePerByte
		}
	}
	return combined, n.ruleRemoved
}

// AddRule applies added until remove is called.
func (n *Network) AddRule(added *Rule) (remove func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules = append(n.rules, added)
	n.ruleCount.Store(int64(len(n.rules)))
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(active *Rule) bool { return active == added })
		n.ruleCount.Store(int64(len(n.rules)))
		close(n.ruleRemoved)
		n.ruleRemoved = make(chan struct{})
	}
}

// ResetConnections closes the connections of which either direction matches, and drops the data that they hold.
func (n *Network) ResetConnections(matches func(sender, receiver string) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection := range n.connections {
		if matches(connection.dialer, connection.listener) || matches(connection.listener, connection.dialer) {
			connection.cancel()
		}
	}
}
