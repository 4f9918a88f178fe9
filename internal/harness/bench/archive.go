package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	archivedKeyCount = 8
	// archiveShare is the rate of archives, as a share of the commit rate.
	archiveShare = 0.05
)

func (s *schedulerRun) measureArchives(ctx context.Context, description report.Phase) error {
	return s.measureOpenLoop(ctx, description, archiveShare*s.generator.config.OfferedCommitRate, s.archiveJob)
}

// archiveJob writes a job's keys, and moves them while another client adds one. Only the move is the operation.
func (s *schedulerRun) archiveJob(r *request) {
	g, archiver, lateWriter := s.generator, s.drawClient(r), s.drawClient(r)
	prefix := fmt.Sprint(s.prefix, "jobs/", g.jobSequence.Add(1), "/")
	source, destination := prefix+"running/", prefix+"archived/"
	var puts, expected []kv.Operation
	for index := range archivedKeyCount {
		puts, expected = append(puts, s.buildPut(source, index)), append(expected, s.buildPut(destination, index))
	}
	if version, _ := r.commit(archiver.session, puts); version == 0 {
		// commit has recorded the error.
		r.finishRequest(report.MetricOperation, false)
		return
	}
	var lateVersion uint64
	var late sync.WaitGroup
	child := g.newRequest(r.ctx, time.Now(), 0)
	defer child.release()
	late.Go(func() {
		lateVersion, _ = child.commit(lateWriter.session, []kv.Operation{s.buildPut(source, archivedKeyCount)})
	})
	version, err := archiver.MovePrefix(r.ctx, source, destination)
	hasMoved := r.finishCall(report.MetricOperation, 1, err)
	late.Wait()
	if !hasMoved || lateVersion == 0 {
		return
	}
	if lateVersion < version {
		expected = append(expected, s.buildPut(destination, archivedKeyCount))
	} else {
		expected = append(expected, s.buildPut(source, archivedKeyCount))
	}
	r.callStart = time.Now()
	entries, err := s.drawClient(r).session.List(r.ctx, prefix, max(version, lateVersion))
	if r.finishCall(report.MetricRead, len(expected), err) {
		s.reportViolation(fmt.Sprintf("archive at version %d beside a put at version %d", version, lateVersion), checkPuts(entries, expected))
	}
}
