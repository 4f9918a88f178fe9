package simulation

import (
	"context"
	"errors"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/model/kv"
)

// One in pipelinedRatio point reads starts like one of a client.Pipeline.
const pipelinedRatio = 4

var optionsByMode = map[checker.Mode]clientcore.OptionKind{
	checker.ModeAtLeast: clientcore.OptionAtLeast, checker.ModeLatest: clientcore.OptionLatest,
	checker.ModeMaxStaleness: clientcore.OptionMaxStaleness, checker.ModeEventual: clientcore.OptionEventual,
}

// session converts the workload's requests to calls of a clientcore.Session.
type session struct {
	clientcore.Session
	client *client
	id     checker.SessionID
	// watch and mirror are set if the session watches.
	watch  clientcore.Watch
	mirror *checker.Mirror
	// lockKey is that of the last call of Lock.
	lockKey string
}

func (c *client) newSession(id checker.SessionID) *session {
	return &session{Session: clientcore.Session{Client: &c.core}, client: c, id: id}
}

func (s *session) executeRequest(ctx context.Context, request *checker.Request) checker.Response {
	var response checker.Response
	var err error
	switch request.Kind {
	case checker.KindObserve:
		err = s.Restore(clientcore.SessionState{Token: request.Freshness.Token, IsEstablished: true}, nil)
	case checker.KindWatch:
		// A batch without content is recorded too, so that the checker sees a snapshot that omits a change.
		var batch clientcore.WatchBatch
		if batch, _, err = s.watch.ReadBatch(ctx); err == nil {
			response = s.mirror.ApplyBatch(batch.Snapshot, batch.IsReset, batch.Entries)
		}
	case checker.KindRenew:
		_, err = s.RenewLease(ctx, request.Lease)
	case checker.KindCommit, checker.KindLeaseCommit:
		var result clientcore.CommitResult
		result, err = s.commitTxn(ctx, request.Txn)
		response = checker.NewCommitResponse(result.Token, result.Results)
	case checker.KindLock:
		response, err = s.acquireLock(ctx, request)
	case checker.KindUnlock:
		response, err = s.releaseLock(ctx)
	case checker.KindBarrier:
		response, err = s.waitAtBarrier(ctx, request)
	default:
		response, err = s.readEntries(ctx, request)
	}
	if err != nil {
		response = checker.NewErrorResponse(err)
	}
	if failure, ok := errors.AsType[*clientcore.ConditionError](err); ok {
		response.Token, response.FailedCondition = failure.Token, failure.Index
	}
	return response
}

func (s *session) commitTxn(ctx context.Context, txn kv.Txn) (clientcore.CommitResult, error) {
	commit, err := s.NewCommit(txn)
	if err != nil {
		return clientcore.CommitResult{}, err
	}
	defer commit.Release()
	result, err := commit.RunAttempts(ctx, commit.SendAttempt)
	s.client.schedule.countEvent("commit resolved by a retry", commit.IsUncertain() && !errors.Is(err, kv.ErrOutcomeUnknown))
	return result, err
}

// waitAtBarrier calls Allgather, Fence or, without operations, Barrier.
func (s *session) waitAtBarrier(ctx context.Context, request *checker.Request) (response checker.Response, err error) {
	name, rank, size := request.Barrier.Name, request.Barrier.Rank, request.Barrier.Size
	if request.IsAllgather() {
		allgather := s.NewAllgather(name, rank, size, request.Contribution)
		defer allgather.Finish()
		response.Gathered, err = allgather.Run(ctx, s.runFence)
		response.Token = s.Token()
		s.client.schedule.countEvent("allgather", err == nil)
		return response, err
	}
	fence, err := s.NewFence(name, rank, size, request.Txn.Operations)
	defer fence.Barrier.Finish()
	if err == nil {
		response.Token, err = s.runFence(ctx, fence)
	}
	return response, err
}

func (s *session) runFence(ctx context.Context, fence *clientcore.Fence) (kv.Token, error) {
	if err := fence.RunWrites(ctx, fence.GetCommit().SendAttempt); err != nil {
		return kv.Token{}, err
	}
	barrier := fence.Barrier
	s.client.schedule.countEvent("fence in one request", barrier.Phase == clientcore.PhaseEnded)
	s.client.schedule.countEvent("fence resolved by a retry", fence.Request.Ticket != 0 && barrier.Phase == clientcore.PhaseLookup)
	token, err := barrier.Token, barrier.FindRound(ctx)
	if err == nil && barrier.Phase != clientcore.PhaseEnded {
		token, err = barrier.WaitForOutcome(ctx)
	}
	return fence.BuildResult(ctx, token, err)
}

// readEntries performs a point read, a wait for a key or a listing.
func (s *session) readEntries(ctx context.Context, request *checker.Request) (response checker.Response, err error) {
	freshness := request.Freshness
	options := clientcore.ReadOptions{Kind: optionsByMode[freshness.Mode], Token: freshness.Token, Staleness: freshness.Staleness}
	if request.OneLevel {
		options.Kind |= clientcore.OptionOneLevel
	}
	if request.KeysOnly {
		options.Kind |= clientcore.OptionKeysOnly
	}
	if request.Range.IsReverse {
		options.Kind |= clientcore.OptionReverse
	}
	options.Start, options.End, options.Limit = request.Range.Start, request.Range.End, request.Range.Limit
	required := s.BuildRequirement(options)
	if freshness.Mode == checker.ModeExact {
		unpin, err := s.PinVersion(ctx, freshness.Token)
		if err != nil {
			return response, err
		}
		defer unpin()
		required = clientcore.NewExactRequirement(freshness.Token)
	}
	entries := make([]kv.Entry, len(request.Keys))
	switch {
	case request.Range.IsCount:
		response.KeyCount, response.Token, err = s.CountKeys(ctx, required, request.Prefix, options)
		return response, err
	case request.Kind == checker.KindList:
		response.Token, err = s.ListPrefix(ctx, required, request.Prefix, options, func(entry kv.Entry, _ error) bool {
			response.Entries = append(response.Entries, entry)
			return true
		})
		return response, err
	case request.Kind == checker.KindWaitKey:
		entries[0], err = s.WaitForKey(ctx, required, request.Keys[0])
	case !s.client.schedule.drawChance(pipelinedRatio) || !s.sendPipelinedRead(ctx, required, request.Keys, entries):
		entries, err = s.ReadKeys(ctx, required, request.Keys)
	}
	return checker.NewReadResponse(entries), err
}

// sendPipelinedRead sends one request to the preferred broker, and reports whether its reply has set entries.
func (s *session) sendPipelinedRead(ctx context.Context, required clientcore.Requirement, keys []string, entries []kv.Entry) bool {
	conn := s.client.connections[s.Client.PreferredIndex.Load()]
	if conn == nil || conn.isClosed || s.CheckConnection(&conn.Connection, required.Token) != nil {
		return false
	}
	var buffers clientcore.ReadBuffers
	request := buffers.PrepareRequest(&required, keys, s.Client.GetPipelinedTimeout(ctx, s.Client.Now()))
	return conn.RoundTrip(ctx, request, &buffers.Reply) == nil && s.ApplyReadReply(&conn.Connection, &required, keys, entries, &buffers.Reply)
}
