package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
)

func TestFencePublishesEveryRankOnce(t *testing.T) {
	const size, roundCount = 600, 3
	f := startFixture(t, describeSmallTree())
	clients := []*client.Client{f.dialBrokers(1), f.dialBrokers(2)}
	var ranks errgroup.Group
	for rank := range size {
		session := clients[rank%len(clients)].NewSession()
		// Rank 0 is too large to be merged.
		value := fmt.Appendf(nil, "%*d", 256+max(1-rank, 0)*100_000, rank)
		ranks.Go(func() error {
			for round := range roundCount {
				prefix := fmt.Sprintf("job/1/%d/", round)
				_, err := session.Fence(f.Ctx, "job/1/start", rank, size, client.PutOperation(fmt.Sprint(prefix, rank), value), client.AddOperation(prefix+"count", 1))
				if err != nil {
					return err
				}
				entries, err := session.GetMany(f.Ctx, []string{prefix + "count", fmt.Sprint(prefix, (rank+1)%size)})
				if err != nil || string(entries[0].Value) != strconv.Itoa(size) || !entries[1].Found {
					return errors.Join(err, fmt.Errorf("rank %d read %.100v in round %d", rank, entries, round))
				}
			}
			return nil
		})
	}
	requireNoError(t, ranks.Wait())
}

func TestFenceErrorSaysWhetherWritesApplied(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	session := f.openSession(2)
	f.putValue(session, "job/text", "text")
	increment := client.AddOperation("job/count", 1)

	_, err := session.Fence(f.Ctx, "job/b", 0, 1, increment, client.AddOperation("job/text", 1))
	requireError(t, err, client.ErrInvalidArgument, "not a decimal int64")
	if errors.Is(err, client.ErrWritesApplied) {
		t.Errorf("the refusal %q matches ErrWritesApplied", err)
	}

	ctx, cancel := context.WithTimeout(f.Ctx, 3*time.Second)
	defer cancel()
	_, err = session.Fence(ctx, "job/b", 0, 2, increment)
	requireError(t, err, client.ErrBarrierAborted, "missing ranks: 1")
	requireError(t, err, client.ErrWritesApplied)

	// Otherwise the next wait could see the arrival that has timed out, and the round could then take the other size.
	f.waitForMissingRanks("job/b", 0, 1)
	waitForToken := f.startArrival(session, "job/b", 0)
	f.waitForMissingRanks("job/b", 1)
	_, err = f.openSession(1).Fence(f.Ctx, "job/b", 1, 3, increment)
	requireError(t, err, client.ErrInvalidArgument, "has size 2")
	requireError(t, err, client.ErrWritesApplied)
	requireContains(t, f.arriveAsLastRank("job/b"), waitForToken())
	f.requireValue(session, "job/count", "2")
}

func TestCanceledFenceStopsCounting(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	session := f.openSession(2)
	abandon, _ := f.driveCall(func(ctx context.Context) (client.Token, error) {
		return session.Fence(ctx, "job/b", 0, 2, client.AddOperation("job/count", 1))
	})()
	f.waitForMissingRanks("job/b", 1)
	abandon()
	f.waitForMissingRanks("job/b", 0, 1)
	waitForToken := f.startArrival(session, "job/b", 0)
	requireContains(t, f.arriveAsLastRank("job/b"), waitForToken())
	f.requireValue(session, "job/count", "1")
}

func TestFenceSurvivesItsBroker(t *testing.T) {
	for name, isReleaseLost := range map[string]bool{"open round": false, "lost release": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, describeSmallTree())
			session := f.openSession(2, 1)
			_, readOutput := f.driveCall(func(ctx context.Context) (client.Token, error) {
				return session.Fence(ctx, "job/b", 0, 2, client.AddOperation("job/count", 1))
			})()
			f.waitForMissingRanks("job/b", 1)
			if isReleaseLost {
				requireNoError(t, f.getBroker(2).Pause())
			} else {
				requireNoError(t, f.getBroker(2).Kill())
			}
			token := f.arriveAsLastRank("job/b")
			if isReleaseLost {
				requireNoError(t, f.getBroker(2).Kill())
			}
			requireContains(t, readOutput(), token)
			f.requireValue(session, "job/count", "1")
		})
	}
}

func TestFenceCommand(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	startRank := func(rank string, arguments ...string) *program {
		return f.startProgram(2, append([]string{"rootcast", "fence", "job/b", "--rank", rank, "--size", "2"}, arguments...)...)
	}
	startRank("0", "job/0").requireExit(2, "has no VALUE")
	startRank("0", "--lease", "malformed", "--timeout", "2s").requireExit(2, "--lease")
	startRank("0", "--ttl", "0s", "--timeout", "2s").requireExit(2, "TTL")
	startRank("0", "job/0", "early", "--timeout", "2s").requireExit(2, "missing ranks: 1", "writes were applied")
	first := startRank("0", "job/0", "a")
	second := startRank("1", "job/1", "b", "--session", filepath.Join(t.TempDir(), "session"))
	first.requireExit(0)
	second.requireExit(0, first.getOutput())
	f.requireValue(f.openSession(1), "job/0", "a")
	f.requireValue(f.openSession(1), "job/1", "b")
}
