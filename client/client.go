// Package client is the Go client of Rootcast.
//
// A Client holds connections to brokers. A Session holds a token, which is a
// lower bound on the snapshot of its reads. Every call reconnects, fails over
// and retries until its context ends, so give each context a deadline.
package client

import (
	"context"
	"crypto/rand"
	"os"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/kv"
)

// watchPollTimeout is about how often an idle watch repeats its request.
const watchPollTimeout = 30 * time.Second

// Client multiplexes sessions on at most three connections to each endpoint. It is safe for concurrent use.
type Client struct {
	endpoints []*endpoint
	core      clientcore.Client
	// lifetime ends with Close, and with it all connections and background work.
	lifetime context.Context
	cancel   context.CancelFunc
	// barrierCount is the number of barrier calls that wait on the shared connections.
	barrierCount               atomic.Int32
	commitLimiter, readLimiter callLimiter
	renewals                   renewalSchedule
	contenders                 contenderSet
}

// Dial connects to the first of endpoints that answers. An endpoint is the path
// of a broker's Unix socket. The others are dialed when a call fails over.
// ctx bounds only the call to Dial.
func Dial(ctx context.Context, endpoints ...string) (*Client, error) {
	return DialAsUser(ctx, 0, endpoints...)
}

// DialAsUser is Dial for a process that acts on behalf of the Unix user uid, and gets only that
// user's access. The process must be root or the broker's own user. A uid of 0 changes nothing.
func DialAsUser(ctx context.Context, uid uint32, endpoints ...string) (*Client, error) {
	if len(endpoints) == 0 {
		return nil, kv.Errorf(kv.CodeInvalidArgument, "no endpoint: expected the path of a broker's Unix socket")
	}
	client := &Client{core: clientcore.Client{
		EndpointCount: len(endpoints), MaxIndexAge: retry.MaxIndexAge, FirstAttemptTimeout: retry.FirstAttemptTimeout, WatchPollTimeout: watchPollTimeout,
	}}
	client.commitLimiter.baseLimit, client.readLimiter.baseLimit = maxRunningCommits, maxRunningReadKeys
	for index, path := range endpoints {
		if path == "" || len(path) > maxSocketPathBytes {
			return nil, kv.Errorf(kv.CodeInvalidArgument,
				"endpoint %q has %d bytes: expected a Unix socket path of 1 to %d bytes", path, len(path), maxSocketPathBytes)
		}
		newEndpoint := func() *endpoint {
			return &endpoint{client: client, index: int32(index), path: path, user: uid, hasFallback: len(endpoints) > 1}
		}
		added := newEndpoint()
		added.largeCommitEndpoint, added.renewalEndpoint = newEndpoint(), newEndpoint()
		added.renewalEndpoint.isForRenewals = true
		client.endpoints = append(client.endpoints, added)
	}
	if token, err := ParseToken(os.Getenv("ROOTCAST_LEASE")); err == nil {
		client.core.InheritedLease = token
	}
	_, _ = rand.Read(client.core.ID[:]) // never fails
	client.lifetime, client.cancel = context.WithCancel(context.Background())
	client.contenders.closing, client.contenders.startClosing = context.WithCancel(client.lifetime)
	client.core.Environment = &environment{endpoints: client.endpoints, lifetime: client.lifetime}
	if err := client.core.RunAttempts(ctx, 0, func(*clientcore.Connection, time.Duration) error { return nil }); err != nil {
		client.cancel()
		return nil, err
	}
	return client, nil
}

// Close closes the connections. Calls in progress and later calls fail with
// ErrClosed, or with ErrOutcomeUnknown for a commit that was already sent.
//
// It first waits until unfinished or failed calls of Lock and Unlock have deleted their keys: for
// at most 1 s, or the TTL of a resumed lease, which another process may keep alive, up to 30 s.
func (c *Client) Close() error {
	c.contenders.drain()
	c.cancel()
	for _, endpoint := range c.endpoints {
		for _, connection := range []*connection{endpoint.current.Load(), endpoint.largeCommitEndpoint.current.Load(), endpoint.renewalEndpoint.current.Load()} {
			if connection != nil {
				connection.Close(ErrClosed)
			}
		}
	}
	return nil
}

// NewSession returns a session without a token, which reads at Latest until it has one.
func (c *Client) NewSession() *Session {
	return &Session{client: c, core: clientcore.Session{Client: &c.core}}
}

// getPreferredConnection returns the open connection that calls try first, or nil.
func (c *Client) getPreferredConnection() *connection {
	return c.endpoints[c.core.PreferredIndex.Load()].getOpenConnection()
}
