package faults

import (
	"context"
	"errors"
	"iter"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/checker"
)

// executeRequest makes the client call that request describes.
func executeRequest(ctx context.Context, session *client.Session, request checker.Request) checker.Response {
	var response checker.Response
	var err error
	switch request.Kind {
	case checker.KindRenew:
		err = renewLease(ctx, session, request.Lease)
	case checker.KindCommit, checker.KindLeaseCommit:
		var result client.CommitResult
		result, err = session.Commit(ctx, request.Txn)
		response = checker.NewCommitResponse(result.Token, result.Results)
	case checker.KindBarrier:
		if request.IsAllgather() {
			response.Gathered, err = session.Allgather(ctx, request.Barrier.Name, request.Barrier.Rank, request.Barrier.Size, request.Contribution)
			response.Token = session.Token()
			break
		}
		response.Token, err = session.Fence(ctx, request.Barrier.Name, request.Barrier.Rank, request.Barrier.Size, request.Txn.Operations...)
	case checker.KindObserve:
		err = session.Observe(request.Freshness.Token)
	default:
		if request.Range.IsCount {
			response, err = countKeys(ctx, session, request)
			break
		}
		var entries []client.Entry
		entries, err = readEntries(ctx, session, request)
		response = checker.NewReadResponse(entries)
	}
	return applyError(response, err)
}

// applyError returns the response of a call that returned err, which may be nil.
func applyError(response checker.Response, err error) checker.Response {
	if err != nil {
		response = checker.NewErrorResponse(err)
		response.IsLeaseUnconfirmed = errors.Is(err, client.ErrLeaseUnconfirmed)
	}
	if failure, ok := errors.AsType[*client.ConditionError](err); ok {
		response.Token, response.FailedCondition = failure.Token, failure.Index
	}
	return response
}

func countKeys(ctx context.Context, session *client.Session, request checker.Request) (checker.Response, error) {
	count, getToken := session.Count, session.Token
	if request.Freshness.Mode == checker.ModeExact {
		snapshot, err := session.SnapshotAt(ctx, request.Freshness.Token)
		if err != nil {
			return checker.Response{}, err
		}
		defer snapshot.Close()
		count, getToken = snapshot.Count, snapshot.Token
	}
	keyCount, err := count(ctx, request.Prefix, buildReadOptions(request)...)
	return checker.Response{KeyCount: keyCount, Token: getToken()}, err
}

func readEntries(ctx context.Context, session *client.Session, request checker.Request) ([]client.Entry, error) {
	options := buildReadOptions(request)
	switch {
	case request.Freshness.Mode == checker.ModeExact:
		snapshot, err := session.SnapshotAt(ctx, request.Freshness.Token)
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		if request.Kind == checker.KindList {
			return collectEntries(snapshot.List(ctx, request.Prefix, options...))
		}
		return snapshot.GetMany(ctx, request.Keys)
	case request.Kind == checker.KindList:
		return collectEntries(session.List(ctx, request.Prefix, options...))
	case request.Kind == checker.KindWaitKey:
		entry, err := session.WaitForKey(ctx, request.Keys[0], options...)
		return []client.Entry{entry}, err
	case len(request.Keys) == 1:
		entry, err := session.Get(ctx, request.Keys[0], options...)
		if errors.Is(err, client.ErrNotFound) {
			err = nil
		}
		return []client.Entry{entry}, err
	default:
		return session.GetMany(ctx, request.Keys, options...)
	}
}

func buildReadOptions(request checker.Request) []client.ReadOption {
	var options []client.ReadOption
	switch request.Freshness.Mode {
	case checker.ModeAtLeast:
		options = append(options, client.AtLeast(request.Freshness.Token))
	case checker.ModeLatest:
		options = append(options, client.Latest())
	case checker.ModeMaxStaleness:
		options = append(options, client.MaxStaleness(request.Freshness.Staleness))
	case checker.ModeEventual:
		options = append(options, client.Eventual())
	}
	if request.OneLevel {
		options = append(options, client.OneLevel())
	}
	if request.KeysOnly {
		options = append(options, client.KeysOnly())
	}
	if request.Range != (checker.Range{}) {
		options = append(options, client.Start(request.Range.Start), client.End(request.Range.End))
	}
	if request.Range.Limit > 0 {
		options = append(options, client.Limit(request.Range.Limit))
	}
	if request.Range.IsReverse {
		options = append(options, client.Reverse())
	}
	return options
}

func collectEntries(listing iter.Seq2[client.Entry, error]) ([]client.Entry, error) {
	var entries []client.Entry
	for entry, err := range listing {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
