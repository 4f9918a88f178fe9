package client

import (
	"context"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	// streamedRequestID is the ID of the only request on a streamed attempt's connection.
	streamedRequestID = 1
	// streamedReplyMargin lets the broker's own timeout error arrive.
	streamedReplyMargin = time.Second
)

type (
	// CommitResult is the result of an applied transaction: the Token of the snapshot that it created,
	// and Results, which has the OperationResult of each operation, or is nil if none has one.
	// Sums lists each Sum and each PreviousSize of Results, in order.
	CommitResult = clientcore.CommitResult
	// OperationResult is what an operation reports: the Sum of an add, whether a conditional put IsApplied,
	// or the PreviousSize for Operation.ReportsSize.
	OperationResult = kv.Result
	// ConditionError reports the first false Condition of a transaction, its Index in Txn.Conditions,
	// and the Token of the snapshot in which it was false. It matches ErrConditionFailed.
	ConditionError = clientcore.ConditionError
)

// Put sets key to value, and returns the commit's token.
func (s *Session) Put(ctx context.Context, key string, value []byte) (Token, error) {
	return s.commitOperations(ctx, PutOperation(key, value))
}

// Delete deletes keys in one commit. Deleting an absent key succeeds.
func (s *Session) Delete(ctx context.Context, keys ...string) (Token, error) {
	operations := make([]Operation, len(keys))
	for index, key := range keys {
		operations[index] = DeleteOperation(key)
	}
	return s.commitOperations(ctx, operations...)
}

// DeletePrefix deletes every key under prefix, which must end in "/" and have no
// empty component. It aborts the barriers under prefix.
func (s *Session) DeletePrefix(ctx context.Context, prefix string) (Token, error) {
	return s.commitOperations(ctx, DeletePrefixOperation(prefix))
}

// DeleteRawPrefix deletes every key that starts with prefix: "job/1" also deletes "job/10".
func (s *Session) DeleteRawPrefix(ctx context.Context, prefix string) (Token, error) {
	return s.commitOperations(ctx, DeleteRawPrefixOperation(prefix))
}

func (s *Session) commitOperations(ctx context.Context, operations ...Operation) (Token, error) {
	result, err := s.Commit(ctx, Txn{Operations: operations})
	return result.Token, err
}

// Commit applies txn atomically and at most once, across retries and failovers.
// Every error but ErrOutcomeUnknown means that nothing was applied.
func (s *Session) Commit(ctx context.Context, txn Txn) (CommitResult, error) {
	commit, err := s.core.NewCommit(txn)
	if err != nil {
		return CommitResult{}, err
	}
	defer commit.Release()
	return s.client.runCommit(ctx, commit)
}

func (c *Client) runCommit(ctx context.Context, commit *clientcore.Commit) (CommitResult, error) {
	var firstKey string
	if operations := commit.Body.Txn.Operations; len(operations) > 0 {
		firstKey = operations[0].Key
	}
	if err := c.commitLimiter.acquire(ctx, firstKey, 1); err != nil {
		return commit.BuildResult(ctx, err) // A pipeline may have sent an attempt.
	}
	defer c.commitLimiter.release(1)
	return commit.RunAttempts(ctx, newCommitSender(commit))
}

// newCommitSender keeps a large commit off a connection on which a barrier call waits. A broker
// may postpone the commit, and then stops counting the arrivals of its connection.
// Such commits share a second connection, so that its flow control bounds them.
func newCommitSender(commit *clientcore.Commit) func(context.Context, *clientcore.Connection, time.Duration) error {
	return func(ctx context.Context, selected *clientcore.Connection, timeout time.Duration) error {
		shared, _ := selected.Transport.(*connection)
		if shared.endpoint.client.barrierCount.Load() > 0 && isLargeTxn(&commit.Body.Txn) {
			if second, err := shared.endpoint.largeCommitEndpoint.connect(ctx); err == nil {
				selected = &second.Connection
			} else if ctx.Err() != nil {
				return err
			}
		}
		return commit.SendAttempt(ctx, selected, timeout)
	}
}

func isLargeTxn(txn *Txn) bool {
	byteCount := 0
	for _, operation := range txn.Operations {
		byteCount += len(operation.Key) + len(operation.Value)
	}
	for _, condition := range txn.Conditions {
		byteCount += len(condition.Key) + len(condition.Value)
	}
	return byteCount > wire.MaxSmallCommitBytes
}

// StreamCommit is Commit for a large transaction. It writes the keys and values straight from txn, where
// Commit holds two copies of them, and does not delay the client's other calls. Each attempt opens a connection.
func (s *Session) StreamCommit(ctx context.Context, txn Txn) (CommitResult, error) {
	commit, err := s.core.NewCommit(txn)
	if err != nil {
		return CommitResult{}, err
	}
	defer commit.Release()
	commit.IsStreamed = true
	return commit.RunAttempts(ctx, func(ctx context.Context, selected *clientcore.Connection, timeout time.Duration) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(s.client.lifetime, cancel)()
		shared, _ := selected.Transport.(*connection)
		if shared.endpoint.hasFallback {
			go shared.endpoint.cancelOnSilence(ctx, cancel)
		}
		dedicated, err := shared.endpoint.openConnection(ctx)
		if err != nil {
			return err
		}
		defer dedicated.Close(ErrClosed)
		if err := commit.PrepareAttempt(ctx, &dedicated.Connection, timeout); err != nil {
			return err
		}
		return commit.FinishAttempt(&dedicated.Connection, dedicated.streamCommit(commit, timeout))
	})
}

// RefreshLogIndex implements clientcore.LogIndexRefresher.
func (c *connection) RefreshLogIndex(ctx context.Context) error {
	probe := c.endpoint.joinProbe()
	if err := c.endpoint.awaitDial(ctx, probe); err != nil {
		return err
	}
	if probe.err != nil && time.Since(probe.startTime) >= handshakeTimeout {
		return probe.err
	}
	return nil // a broker that refuses a new connection is running, and checks the index itself
}

// streamCommit is RoundTrip for the only user of the connection.
func (c *connection) streamCommit(commit *clientcore.Commit, timeout time.Duration) error {
	_ = c.socket.SetWriteDeadline(time.Now().Add(timeout)) // fails only on a closed socket
	if err := wire.WriteCommit(c.socket, streamedRequestID, &commit.Request, &commit.Body); err != nil {
		// The frame is incomplete, so this attempt cannot be in the log.
		return kv.Errorf(kv.CodeUnavailable, "endpoint %q did not read the whole commit: %v", c.endpoint.path, err)
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(timeout + streamedReplyMargin))
	for {
		replies, err := c.input.receiveReplies()
		for _, reply := range replies {
			if reply.id == streamedRequestID {
				return c.ParseReply(&c.codec, reply.messageType, reply.body, &commit.Reply)
			}
		}
		if err != nil {
			return c.NewNoReplyError(err)
		}
	}
}
