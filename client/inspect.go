package client

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/usage"
	"holloway.example/rootcast/internal/model/wire"
)

// surveyExtraTimeout lets the first attempt of a survey wait for silent brokers.
const surveyExtraTimeout = 4 * time.Second

type (
	// Inspection is the open barriers and the leases under a prefix.
	Inspection = kv.Inspection
	// OpenBarrier is a barrier at which at least one rank waits.
	OpenBarrier = kv.OpenBarrier
	// LeaseSummary is a lease with keys under the inspected prefix.
	LeaseSummary = kv.LeaseSummary
	// Grant lets a Unix user read the keys under a prefix, and possibly write them.
	Grant = kv.Grant
	// BrokerSurvey describes every broker, the worst first.
	BrokerSurvey = kv.BrokerSurvey
	// BrokerStatus describes one broker.
	BrokerStatus = kv.BrokerStatus
)

// Status describes the store. It works without a majority.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return fetchStatus[Status](ctx, c, 0, func(timeout time.Duration) wire.Request { return &wire.Status{Timeout: timeout} })
}

// SurveyBrokers queries every broker of the cluster, and waits up to 3 s for those that do not answer.
// It works without a majority. The caller must be root or the broker's own user.
func (c *Client) SurveyBrokers(ctx context.Context) (BrokerSurvey, error) {
	return fetchStatus[BrokerSurvey](ctx, c, surveyExtraTimeout, func(timeout time.Duration) wire.Request { return &wire.Survey{Timeout: timeout} })
}

// fetchStatus sends a request whose reply is a wire.StatusReply, and decodes its JSON.
func fetchStatus[Result Status | BrokerSurvey](
	ctx context.Context, client *Client, extraTimeout time.Duration, buildRequest func(timeout time.Duration) wire.Request,
) (result Result, err error) {
	var reply wire.StatusReply
	if err := client.core.RunAttempts(ctx, extraTimeout, func(connection *clientcore.Connection, timeout time.Duration) error {
		return connection.RoundTrip(ctx, buildRequest(timeout), &reply)
	}); err != nil {
		return result, err
	}
	if err := json.Unmarshal(reply.JSON, &result); err != nil {
		return result, fmt.Errorf("decode the status reply: %w", err)
	}
	return result, nil
}

// InspectPrefix lists the open barriers under prefix with their missing ranks, and the leases that have
// keys under it. It reads the latest state, so it needs a majority.
func (c *Client) InspectPrefix(ctx context.Context, prefix string) (Inspection, error) {
	var reply wire.InspectReply
	err := c.queryBroker(ctx, &reply, func(timeout time.Duration) wire.Request { return &wire.Inspect{Timeout: timeout, Prefix: prefix} })
	return reply.Inspection, err
}

// AwaitedKeys lists the absent keys under a prefix for which clients wait.
type AwaitedKeys struct {
	// Keys has the 256 keys with the most waiters, the most first.
	Keys []AwaitedKey
	// WaiterCount includes the waiters of the keys that Keys omits.
	WaiterCount uint64
	// IsComplete is false if a node did not answer in time, or runs release 0.8.0.
	IsComplete bool
}

// AwaitedKey is a key for which at least one request waits.
type AwaitedKey struct {
	// Key is cut to 256 bytes.
	Key         string
	WaiterCount uint64
	// Broker has the most waiters, of BrokerCount brokers that have any.
	Broker      string
	BrokerCount int
}

// ListAwaitedKeys asks the brokers whose clients wait for a key under prefix, and waits up to 1 s for them. It needs no majority.
func (c *Client) ListAwaitedKeys(ctx context.Context, prefix string) (AwaitedKeys, error) {
	var reply wire.UsageReport
	err := c.core.RunAttempts(ctx, surveyExtraTimeout, func(connection *clientcore.Connection, timeout time.Duration) error {
		if connection.Revision < wire.RevisionCapacity {
			return kv.Errorf(kv.CodeInvalidArgument, "the broker runs release 0.8.0, which cannot list awaited keys")
		}
		return connection.RoundTrip(ctx, &wire.ListWaits{Timeout: timeout, Prefix: prefix}, &reply)
	})
	awaited := AwaitedKeys{WaiterCount: reply.Keys.Total[usage.Requests], IsComplete: reply.IsFinal && !reply.HasGaps}
	for _, row := range reply.Keys.Rows {
		awaited.Keys = append(awaited.Keys, AwaitedKey{row.Name, row.Counts[usage.Requests], row.BusiestBroker, int(row.BrokerCount)})
	}
	return awaited, err
}

// ListGrants returns the caller's latest grants in prefix order, or none if it has full access.
func (c *Client) ListGrants(ctx context.Context) ([]Grant, error) {
	var reply wire.GrantsReply
	err := c.queryBroker(ctx, &reply, func(timeout time.Duration) wire.Request {
		return &wire.ListGrants{Status: wire.Status{Timeout: timeout}}
	})
	return reply.Grants, err
}

func (c *Client) queryBroker(ctx context.Context, reply wire.Message, buildRequest func(timeout time.Duration) wire.Request) error {
	return c.core.RunAttempts(ctx, 0, func(connection *clientcore.Connection, timeout time.Duration) error {
		return connection.RoundTrip(ctx, buildRequest(timeout), reply)
	})
}
