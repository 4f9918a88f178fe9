package client

import (
	"context"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

type (
	// Inspection is the open barriers and the leases under a prefix.
	Inspection = kv.Inspection
	// OpenBarrier is a barrier at which at least one rank waits.
	OpenBarrier = kv.OpenBarrier
	// LeaseSummary is a lease with keys under the inspected prefix.
	LeaseSummary = kv.LeaseSummary
	// Grant lets a Unix user read the keys under a prefix, and possibly write them.
	Grant = kv.Grant
)

// InspectPrefix lists the open barriers under prefix with their missing ranks, and the leases that have
// keys under it. It reads the latest state, so it needs a majority.
func (c *Client) InspectPrefix(ctx context.Context, prefix string) (Inspection, error) {
	var reply wire.InspectReply
	err := c.queryRevisedBroker(ctx, &reply, func(timeout time.Duration) wire.Request { return &wire.Inspect{Timeout: timeout, Prefix: prefix} })
	return reply.Inspection, err
}

// ListGrants returns the caller's latest grants in prefix order, or none if it has full access.
func (c *Client) ListGrants(ctx context.Context) ([]Grant, error) {
	var reply wire.GrantsReply
	err := c.queryRevisedBroker(ctx, &reply, func(timeout time.Duration) wire.Request {
		return &wire.ListGrants{Status: wire.Status{Timeout: timeout}}
	})
	return reply.Grants, err
}

// queryRevisedBroker sends a request that needs wire.Revision 1. An older broker causes ErrInvalidArgument.
func (c *Client) queryRevisedBroker(ctx context.Context, reply wire.Message, buildRequest func(timeout time.Duration) wire.Request) error {
	return (&retrier{client: c}).run(ctx, func(connection *connection, timeout time.Duration) error {
		if connection.revision == 0 {
			return kv.Errorf(kv.CodeInvalidArgument, "the broker runs a release before 0.4.0, which does not know this request")
		}
		return connection.roundTrip(ctx, buildRequest(timeout), timeout, reply)
	})
}
