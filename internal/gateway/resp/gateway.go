// Package resp serves the Redis protocol, RESP2 and RESP3, on a Unix socket.
//
// It is a user of the public client, connected to its broker's own socket, so
// sessions, retries and limits are the client's, and the broker enforces grants. See docs/redis.md.
package resp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/transport"
)

const (
	// DefaultTimeout is below the 5 s after which go-redis resends a command.
	DefaultTimeout = 4 * time.Second

	maxConnectionCount = 4096
	acceptBackoff      = 100 * time.Millisecond
)

// Options configures a Gateway.
type Options struct {
	// SocketPath defaults to the result of DeriveSocketPath.
	SocketPath string
	// Timeout bounds each command that has no timeout argument.
	Timeout time.Duration
}

// Broker is the broker of the gateway's process.
type Broker struct {
	// Endpoint is its Unix socket.
	Endpoint string
	Cache    Cache
	// Post runs callback in a batch of the broker's loop, before or after it returns. The loop must outlive the gateway.
	Post   func(callback func())
	Memory *budget.MemoryBudget
}

// Gateway accepts Redis clients. Until the first one connects, it has two goroutines and no buffers.
type Gateway struct {
	broker     Broker
	options    Options
	listener   *net.UnixListener
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup // also counts the open connections
	notifier   *transport.Notifier
	scheduler  *scheduler
	memory     *memoryPool
	workspaces workspacePool
	cursors    *cursorTable

	// clients maps a Unix user to its *userClient, from its first connection until its last grant is revoked.
	clients sync.Map
	dials   singleflight.Group
	// abandonedWrites maps the firstWriteHash of a pipelineTrace to its expiry.
	abandonedWrites sync.Map

	mutex            sync.Mutex
	connectionCount  int
	connectionCounts map[uint32]int
}

// DeriveSocketPath returns the default socket of the gateway of the broker at endpoint.
func DeriveSocketPath(endpoint string) string {
	return strings.TrimSuffix(endpoint, ".sock") + ".resp.sock"
}

// Listen starts a gateway to broker.
func Listen(broker Broker, options Options) (*Gateway, error) {
	if options.Timeout <= 0 {
		return nil, fmt.Errorf("the Redis gateway's timeout is %s: expected a positive duration", options.Timeout)
	}
	listener, err := transport.OpenUnixSocket(cmp.Or(options.SocketPath, DeriveSocketPath(broker.Endpoint)))
	if err != nil {
		return nil, fmt.Errorf("open the Redis gateway: %w", err)
	}
	notifier, err := transport.NewNotifier()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	g := &Gateway{
		notifier: notifier, scheduler: newScheduler(budget.WaitForMemory),
		broker: broker, options: options, listener: listener, cursors: newCursorTable(broker.Memory),
		connectionCounts: map[uint32]int{}, memory: newMemoryPool(broker.Memory),
	}
	g.lifetime, g.cancel = context.WithCancel(context.Background())
	g.goroutines.Go(g.acceptConnections)
	return g, nil
}

// Close waits for the connections, which close as stopServing describes, and then removes the socket.
// New connections wait in the kernel's backlog meanwhile: a client's retries of a refused dial end before the slowest drain.
func (g *Gateway) Close() error {
	g.cancel()
	err := g.listener.SetDeadline(time.Now())
	g.goroutines.Wait()
	g.notifier.Close()
	g.scheduler.close()
	for _, connected := range g.clients.Range {
		err = errors.Join(err, connected.(*userClient).Close())
	}
	return errors.Join(err, g.listener.Close())
}

func (g *Gateway) acceptConnections() {
	logLimiter := rate.Sometimes{Interval: time.Second}
	for id := int64(1); g.lifetime.Err() == nil; id++ {
		if g.countConnections() >= unconditionalWorkers && !budget.WaitForMemory() {
			continue // Connections wait in the kernel's backlog.
		}
		socket, err := g.listener.AcceptUnix()
		if err == nil {
			g.goroutines.Go(func() { g.startConnection(socket, id) })
		} else if g.lifetime.Err() == nil {
			logLimiter.Do(func() { slog.Warn("cannot accept a Redis connection", "error", err) })
			time.Sleep(acceptBackoff)
		}
	}
}

func (g *Gateway) countConnections() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.connectionCount
}

// startConnection consumes accepted.
func (g *Gateway) startConnection(accepted *net.UnixConn, id int64) {
	c, err := g.admitConnection(accepted, id)
	if err != nil && g.isStopping() {
		_ = accepted.Close() // a client resends after a closed connection, and gives up after an error
		return
	}
	if err != nil {
		refuseSocket(accepted, err)
		return
	}
	g.goroutines.Add(1)
	c.stopAborting = context.AfterFunc(g.lifetime, c.stopServing)
	c.stopEndingInput = context.AfterFunc(c.user.client.granted, c.socket.endInput)
	if err := g.notifier.Watch(c.socket.descriptor, c.socket.handleEvents); err != nil {
		c.output.appendError(err)
		c.close()
		return
	}
	g.scheduler.scheduleConnection(c)
}

func (g *Gateway) admitConnection(accepted *net.UnixConn, id int64) (c *connection, err error) {
	uid, err := transport.ReadPeerUID(accepted)
	if err == nil {
		err = g.reserveConnection(uid)
	}
	if err != nil {
		return nil, err
	}
	var detached *socket
	user, err := g.getUser(uid)
	if err == nil {
		detached, err = detachSocket(accepted, g.notifier)
	}
	if err != nil {
		g.releaseConnection(uid)
		return nil, err
	}
	return g.newConnection(detached, user, id), nil
}

func refuseSocket(socket *net.UnixConn, reason error) {
	var refusal reply
	refusal.appendError(reason)
	_, _ = socket.Write(refusal.buffer)
	_ = socket.Close()
}
