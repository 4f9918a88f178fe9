package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

// claimOutcome is what the workers were told, and the store's state after their last call.
type claimOutcome struct {
	moves []target.Move
	// unknownCount is the number of failed calls that may have claimed a job.
	unknownCount int
	// isExhausted is true if a worker found the queue empty.
	isExhausted bool
	// entries holds the claimed jobs and then the queue.
	entries []kv.Entry
}

// measureClaims has workers move the head of the queue to the claimed jobs. It has no warm-up, which could empty the queue.
func (s *schedulerRun) measureClaims(ctx context.Context, description report.Phase) error {
	g := s.generator
	moves, unknownCounts := make([][]target.Move, g.config.workerCount), make([]int, g.config.workerCount)
	hasSeenEnd := make([]bool, g.config.workerCount)
	err := s.measureCompetition(ctx, description, g.config.workerCount, 0, func(r *request, index int) bool {
		move, err := s.clients[index].MoveFirst(r.ctx, s.queuePrefix, s.claimedPrefix)
		switch {
		case errors.Is(err, kv.ErrNotFound):
			hasSeenEnd[index] = true
		case r.finishCall(report.MetricOperation, 1, err):
			moves[index] = append(moves[index], move)
			r.countCompletion(func(traffic *report.Traffic) { traffic.ConflictCount += int64(move.ConflictCount) })
		case !kv.IsRetryable(err):
			unknownCounts[index]++
		}
		return !hasSeenEnd[index]
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	// The claimed jobs sort before the queue, so this one snapshot has all jobs in order.
	entries, err := g.control.List(ctx, s.prefix, target.Latest)
	if err != nil {
		return fmt.Errorf("list the jobs: %w", err)
	}
	outcome := claimOutcome{entries: entries, moves: slices.Concat(moves...), isExhausted: slices.Contains(hasSeenEnd, true)}
	for _, count := range unknownCounts {
		outcome.unknownCount += count
	}
	s.reportViolation("claims", s.checkClaims(outcome))
	return nil
}

// checkClaims returns an error unless the jobs left the queue in order, each to exactly one worker.
func (s *schedulerRun) checkClaims(outcome claimOutcome) error {
	entries, queueLength := outcome.entries, s.generator.config.queueLength
	claimedCount := 0
	for ; claimedCount < len(entries) && strings.HasPrefix(entries[claimedCount].Key, s.claimedPrefix); claimedCount++ {
		if entry := entries[claimedCount]; claimedCount > 0 && entry.ModifiedVersion < entries[claimedCount-1].ModifiedVersion {
			return fmt.Errorf("job %q was claimed at version %d, before its predecessor", entry.Key, entry.ModifiedVersion)
		}
	}
	expected := make([]kv.Operation, queueLength)
	for index := range expected {
		prefix := s.queuePrefix
		if index < claimedCount {
			prefix = s.claimedPrefix
		}
		expected[index] = s.buildPut(prefix, index)
	}
	if err := checkPuts(entries, expected); err != nil {
		return err
	}
	isClaimed := make([]bool, claimedCount)
	for _, move := range outcome.moves {
		index, err := strconv.Atoi(move.Name)
		switch {
		case err != nil || index < 0 || index >= claimedCount:
			return fmt.Errorf("a worker claimed %q, which is not among the %d claimed jobs", move.Name, claimedCount)
		case isClaimed[index]:
			return fmt.Errorf("job %q was claimed twice", move.Name)
		case move.Version != entries[index].ModifiedVersion || !slices.Equal(move.Value, entries[index].Value):
			return fmt.Errorf("a worker claimed %q with value %.16x at version %d, but the store has %.16x at version %d",
				move.Name, move.Value, move.Version, entries[index].Value, entries[index].ModifiedVersion)
		}
		isClaimed[index] = true
	}
	switch {
	case claimedCount > len(outcome.moves)+outcome.unknownCount:
		return fmt.Errorf("%d jobs left the queue, but workers got %d, and %d calls have an unknown outcome", claimedCount, len(outcome.moves), outcome.unknownCount)
	case outcome.isExhausted && claimedCount < queueLength:
		return fmt.Errorf("a worker found the queue empty, but %d jobs remain", queueLength-claimedCount)
	}
	return nil
}
