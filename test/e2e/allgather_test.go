package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

func countKeys(ctx context.Context, session *client.Session, prefix string) (keyCount int, err error) {
	for _, err := range session.List(ctx, prefix, client.Latest()) {
		if err != nil {
			return 0, err
		}
		keyCount++
	}
	return keyCount, nil
}

func TestAllgatherReturnsEachRoundsValuesAndLeavesNoKeys(t *testing.T) {
	const size, roundCount = 200, 4
	f := startFixture(t, describeSmallTree())
	clients := []*client.Client{f.dialBrokers(1), f.dialBrokers(2)}
	buildValue := func(round, rank int) []byte {
		// The first values are empty, chunked, and too large to be merged.
		repeatCounts := []int{0, 1000, 50_000, 1}
		return bytes.Repeat(fmt.Appendf(nil, "%d.%d;", round, rank), repeatCounts[min(rank, len(repeatCounts)-1)])
	}
	var ranks errgroup.Group
	for rank := range size {
		session := clients[rank%len(clients)].NewSession()
		ranks.Go(func() error {
			for round := range roundCount {
				if _, err := session.Put(f.Ctx, fmt.Sprintf("earlier/%d/%d", round, rank), nil); err != nil {
					return err
				}
				values, err := session.Allgather(f.Ctx, "job/1/addresses", rank, size, buildValue(round, rank))
				if err != nil || len(values) != size {
					return fmt.Errorf("rank %d got %d values in round %d: %w", rank, len(values), round, err)
				}
				for peer, value := range values {
					if !bytes.Equal(value, buildValue(round, peer)) {
						return fmt.Errorf("rank %d got %.32q from rank %d in round %d", rank, value, peer, round)
					}
				}
				if _, err := session.Get(f.Ctx, fmt.Sprintf("earlier/%d/%d", round, (rank+1)%size)); err != nil {
					return err
				}
			}
			if keyCount, err := countKeys(f.Ctx, session, "job/"); err != nil || keyCount > 0 {
				return fmt.Errorf("%d keys remain: %w", keyCount, err)
			}
			return nil
		})
	}
	requireNoError(t, ranks.Wait())
}

func TestFailedAllgatherLeavesNoKeysAndCanBeRepeated(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	session := f.openSession(2)
	ctx, cancel := context.WithTimeout(f.Ctx, 2*time.Second)
	defer cancel()
	_, err := session.Allgather(ctx, "job/a", 0, 2, []byte("first"))
	requireError(t, err, client.ErrBarrierAborted, `barrier "job/a" timed out; missing ranks: 1`)
	for keyCount := 1; keyCount > 0; time.Sleep(10 * time.Millisecond) {
		keyCount, err = countKeys(f.Ctx, session, "job/")
		requireNoError(t, err)
	}

	pipeline, err := client.NewPipeline()
	requireNoError(t, err)
	var results []string
	for rank, caller := range []*client.Session{session, f.openSession(1)} {
		pipeline.Allgather(f.Ctx, caller, "job/a", rank, 2, fmt.Append(nil, rank), func(values [][]byte, err error) {
			results = append(results, fmt.Sprintf("%s %v", values, err))
		})
	}
	pipeline.Close()
	requireContains(t, strings.Join(results, ", "), "[0 1] <nil>, [0 1] <nil>")
}

func TestAllgatherRefusesBadInputAndSurvivesItsBroker(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	session, other := f.openSession(2, 1), f.openSession(1)
	var waiter errgroup.Group
	var values [][]byte
	waiter.Go(func() (err error) {
		values, err = session.Allgather(f.Ctx, "job/a", 0, 2, []byte("zero"))
		return err
	})
	f.waitForMissingRanks(kv.FormatGatherBarrier("job/a"), 1)
	_, err := other.Allgather(f.Ctx, "job/a", 1, 3, []byte("mismatch"))
	requireError(t, err, client.ErrInvalidArgument, "has size 2")
	_, err = other.Allgather(f.Ctx, "job/a", 1, 2, make([]byte, kv.MaxValueBytes+1))
	requireError(t, err, client.ErrTooLarge, "value size")
	_, err = other.Allgather(f.Ctx, strings.Repeat("n", kv.MaxKeyBytes), 1, 2, nil)
	requireError(t, err, client.ErrTooLarge, "allgather name size")

	requireNoError(t, f.getBroker(2).Kill())
	_, err = other.Allgather(f.Ctx, "job/a", 1, 2, []byte("one"))
	requireNoError(t, err)
	requireNoError(t, waiter.Wait())
	requireContains(t, fmt.Sprintf("%s", values), "[zero one]")
}

func TestAllgatherCommand(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	startRank := func(rank string, arguments ...string) *program {
		return f.startProgram(2, append([]string{"rootcast", "allgather", "job/a", "--rank", rank, "--size", "3"}, arguments...)...)
	}
	sessionPath := filepath.Join(t.TempDir(), "session")
	startRank("0").requireExit(2, "exactly one of VALUE and --file")
	startRank("0", "a", "--timeout", "2s", "--session", sessionPath).requireExit(2, "missing ranks: 1, 2")
	for _, value := range []string{"a", "b"} {
		first, second, third := startRank("0", value, "--session", sessionPath), startRank("1", "two\nlines"), startRank("2", "\xff", "--json")
		expected := value + "\n" + `"two\nlines"` + "\n" + `"\xff"` + "\n"
		first.requireExit(0, expected)
		second.requireExit(0, expected)
		third.requireExit(0, `"entries":[{"value":"`+value+`"},{"value":"two\nlines"},{"value_base64":"/w=="}]`)
	}
}

func TestAllgatherFailsIfItsRankHasAnotherCallsValue(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	first := f.startProgram(1, "rootcast", "allgather", "job/a", "--rank", "0", "--size", "2", "first")
	second := f.startProgram(2, "rootcast", "allgather", "job/a", "--rank", "0", "--size", "2", "second")
	waitUntil(f.Ctx, t, func() error {
		if keyCount, err := countKeys(f.Ctx, f.openSession(1), "job/"); keyCount != 2 {
			return errors.Join(err, fmt.Errorf("%d values were put, expected 2", keyCount))
		}
		return nil
	})
	values, err := f.openSession(1).Allgather(f.Ctx, "job/a", 1, 2, []byte("peer"))
	requireNoError(t, err)
	if string(values[0]) == "second" {
		first, second = second, first
	}
	first.requireExit(0, string(values[0]))
	second.requireExit(2, "completed with the value of another call of rank 0")
}
