package faults

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	chunkBytes = 32 << 10
	// maxQueuedChunks bounds the data that one direction of a connection holds. The sender then blocks.
	maxQueuedChunks = 256
)

// rule impairs the traffic of the directions that it matches.
type rule struct {
	matches   func(sender, receiver string) bool
	isBlocked bool
	latency   time.Duration
	// timePerByte limits the bandwidth of each connection.
	timePerByte time.Duration
}

// network is a set of loopback TCP proxies, one for each node and each peer that it dials.
//
// A blocked direction holds its data and its end of stream, and delivers them once
// it is unblocked, as TCP's retransmissions would. A stream never loses bytes.
type network struct {
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	mutex sync.Mutex
	rules []*rule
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
	data     []byte
	readTime time.Time
}

func newNetwork() *network {
	ctx, cancel := context.WithCancel(context.Background())
	return &network{ctx: ctx, cancel: cancel, ruleRemoved: make(chan struct{}), connections: map[*proxiedConnection]struct{}{}}
}

// close closes all proxies and connections, and waits for their goroutines.
func (n *network) close() {
	n.cancel()
	n.group.Wait()
}

// addProxy returns the address at which the node dialer reaches the node listener, which is at address.
func (n *network) addProxy(dialer, listener, address string) (string, error) {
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

func (n *network) forwardConnection(accepted net.Conn, dialer, listener, address string) {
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

func (n *network) registerConnection(connection *proxiedConnection) (unregister func()) {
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
func (n *network) forwardStream(ctx context.Context, input, output net.Conn, sender, receiver string) {
	chunks := make(chan chunk, maxQueuedChunks)
	n.group.Go(func() {
		defer close(chunks)
		buffer := make([]byte, chunkBytes)
		for {
			byteCount, err := input.Read(buffer)
			select {
			case chunks <- chunk{bytes.Clone(buffer[:byteCount]), time.Now()}:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	})
	for next := range chunks {
		if !n.waitForDelivery(ctx, sender, receiver, next) {
			return
		}
		// If the receiver has gone, the opposite stream reports that, subject to its own rules.
		_, _ = output.Write(next.data)
	}
}

// waitForDelivery waits until the rules let next arrive, and returns false if ctx ends first.
func (n *network) waitForDelivery(ctx context.Context, sender, receiver string, next chunk) bool {
	for {
		combined, ruleRemoved := n.combineRules(sender, receiver)
		var elapsed <-chan time.Time
		if !combined.isBlocked {
			delay := max(time.Until(next.readTime.Add(combined.latency)), combined.timePerByte*time.Duration(len(next.data)))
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

func (n *network) combineRules(sender, receiver string) (combined rule, ruleRemoved <-chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, active := range n.rules {
		if active.matches(sender, receiver) {
			combined.isBlocked = combined.isBlocked || active.isBlocked
			combined.latency += active.latency
			combined.timePerByte += active.timePerByte
		}
	}
	return combined, n.ruleRemoved
}

// addRule applies added until remove is called.
func (n *network) addRule(added *rule) (remove func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules = append(n.rules, added)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(active *rule) bool { return active == added })
		close(n.ruleRemoved)
		n.ruleRemoved = make(chan struct{})
	}
}

// resetConnections closes the connections of which either direction matches, and drops the data that they hold.
func (n *network) resetConnections(matches func(sender, receiver string) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection := range n.connections {
		if matches(connection.dialer, connection.listener) || matches(connection.listener, connection.dialer) {
			connection.cancel()
		}
	}
}

// matchBoundary matches the traffic between the named nodes and all others.
func matchBoundary(names ...string) func(sender, receiver string) bool {
	return func(sender, receiver string) bool {
		return slices.Contains(names, sender) != slices.Contains(names, receiver)
	}
}
