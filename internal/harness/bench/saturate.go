package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	maxDefaultConcurrency = 4096
	// sampleHandoffRate is the rate, over all generators, of the handoffs that run beside a closed loop or an ensemble.
	sampleHandoffRate = 100
	// pipelineDepth is the number of cached reads in flight on one connection.
	pipelineDepth = 1024
	// maxReservedDataKeys is about the number of data keys that a short run writes or reads.
	maxReservedDataKeys = 4_000_000
	// minPeakDuration is the time for which a peak rate must hold.
	minPeakDuration     = 10 * time.Second
	catchUpPollInterval = 5 * time.Millisecond
)

// runSaturate measures the most commits, the most token reads, the most Latest reads, and the cost of a cached read.
func (g *generator) runSaturate(ctx context.Context) error {
	jobs, err := g.connectJobs(ctx, noEndpoint)
	if err != nil {
		return err
	}
	g.ledger.Reserve(len(jobs.sessions)*keyspace.RankSlotCount + min(g.config.KeyCount, maxReservedDataKeys))
	concurrency := cmp.Or(g.config.concurrency, min(len(jobs.sessions), maxDefaultConcurrency))
	sampleHandoffs := []stream{jobs.newHandoffSample()}
	stages := []struct {
		description report.Phase
		concurrency int
		calls       callSource
		streams     []stream
	}{
		{report.Phase{Name: report.PhaseCommits, IsHeadline: true}, concurrency, callSource{jobs.sessions, func(r *request, writer *session) call {
			r.setUniformKeys(keyspace.KindData, 1)
			return call{session: writer, isWrite: true}
		}}, sampleHandoffs},
		{report.Phase{Name: report.PhaseReads, IsHeadline: true}, concurrency, callSource{jobs.sessions, (*request).planRead}, sampleHandoffs},
		{report.Phase{Name: report.PhaseLatestReads}, concurrency, callSource{jobs.sessions, jobs.planLatestRead}, sampleHandoffs},
		{report.Phase{Name: report.PhaseCachedReads}, pipelineDepth, callSource{jobs.sessions[:1], func(r *request, reader *session) call {
			r.setHotKeys(1)
			return call{session: reader, expected: expectPresent}
		}}, nil},
	}
	duration := g.config.duration / time.Duration(len(stages))
	if duration < minPeakDuration {
		g.addNote(fmt.Sprintf("each phase lasts %s, but a peak rate must hold for %s", duration, minPeakDuration))
	}
	for _, stage := range stages {
		if _, err := g.waitForGenerators(ctx, stage.description.Name); err != nil {
			return err
		}
		running, err := g.startClosedLoop(ctx, stage.concurrency, stage.calls)
		if err != nil {
			return err
		}
		err = g.runTraffic(ctx, stage.streams, func() error {
			if err := g.measurePhase(ctx, stage.description, duration); err != nil {
				return err
			}
			running.stop()
			g.waitForFollowers(ctx)
			return nil
		})
		running.stop()
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *jobSet) newHandoffSample() stream {
	rate := sampleHandoffRate / float64(s.generator.config.GeneratorCount)
	return newStream(report.MetricHandoff, rate, callSource{s.sessions, s.planHandoff}.runBlocking)
}

// planLatestRead is planRead without a token. The answer must cover all that another session has seen.
func (s *jobSet) planLatestRead(r *request, reader *session) call {
	planned := r.planRead(reader)
	planned.isLatest = true
	planned.handedVersion = max(planned.handedVersion, s.drawSession(r.random).floor.Load())
	return planned
}

// waitForFollowers extends the current phase until all members have the version that the newest one has now.
// Its rates thus exclude work that a follower deferred.
func (g *generator) waitForFollowers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, g.config.duration+g.config.timeout)
	defer cancel()
	start := time.Now()
	var newestVersion uint64
	err := poll.Until(ctx, catchUpPollInterval, func() error {
		status, err := g.cluster.FetchStatus(ctx)
		if newestVersion == 0 {
			for _, member := range status.Members {
				newestVersion = max(newestVersion, member.Version)
			}
		}
		if index := slices.IndexFunc(status.Members, func(member kv.MemberStatus) bool { return member.Version < newestVersion }); index >= 0 {
			return fmt.Errorf("%s has not reached version %d", status.Members[index].Name, newestVersion)
		}
		return err
	})
	current := g.phase.Load()
	current.Note = fmt.Sprint("all followers current after ", time.Since(start).Round(time.Millisecond))
	if err != nil {
		current.Note = fmt.Sprint("not a valid peak: ", err)
	}
}
