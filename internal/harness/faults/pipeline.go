package faults

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/checker"
)

const (
	pipelinedSessionCount = 6
	// A burst of commits through one broker is larger than the least send window of a relay.
	burstCommitCount = 160
	// The wide reads that follow it, through one broker, fill a relay's fetch window.
	burstReadCount = 48
	burstInterval  = time.Second
	pollTimeout    = 2 * time.Millisecond
)

// pipelineLoad runs the workload's commits, point reads and barriers on one client.Pipeline. One goroutine owns it.
type pipelineLoad struct {
	*Load
	pipeline *client.Pipeline
	random   *rand.Rand
	sessions []*pipelinedSession
}

type pipelinedSession struct {
	id      checker.SessionID
	session *client.Session
	// nextCallTime is zero while a call is in flight.
	nextCallTime time.Time
}

// runPipeline makes calls until the load stops.
func (l *Load) runPipeline() {
	pipeline, err := client.NewPipeline()
	if err != nil {
		l.reportError(err)
		return
	}
	defer pipeline.Close()
	p := &pipelineLoad{Load: l, pipeline: pipeline, random: rand.New(rand.NewPCG(l.config.Seed, uint64(l.allocateSessionID())))}
	for index := range checker.SessionID(pipelinedSessionCount) {
		p.sessions = append(p.sessions, newPipelinedSession(sessionCount+index, drawElement(p.random, l.allClients)))
	}
	for burstTime := time.Now().Add(burstInterval); !l.hasStopped(); p.pollSessions(pollTimeout) {
		if now := time.Now(); now.After(burstTime) && pipeline.Len() < burstCommitCount {
			burstTime = now.Add(burstInterval)
			p.startBurst()
		}
	}
}

// pollSessions starts the calls that are due, and runs the callbacks of those that have ended.
func (p *pipelineLoad) pollSessions(timeout time.Duration) {
	now := time.Now()
	for _, s := range p.sessions {
		if !s.nextCallTime.IsZero() && now.After(s.nextCallTime) {
			p.startRequest(s, p.drawRequest(s, checker.KindCommit, checker.KindRead, checker.KindBarrier, checker.KindObserve))
		}
	}
	p.pipeline.Poll(timeout)
}

// startBurst starts all of its calls between two polls, so that they are sent together. It draws their requests first, and polls
// meanwhile: drawing can take a second under the race detector, and the end of a call in flight is recorded only in Poll.
func (p *pipelineLoad) startBurst() {
	var sessions [burstCommitCount + burstReadCount]*pipelinedSession
	var requests [len(sessions)]checker.Request
	commitTarget, readTarget := drawElement(p.random, p.allClients), drawElement(p.random, p.allClients)
	for index := range sessions {
		if index < burstCommitCount {
			sessions[index] = newPipelinedSession(p.allocateSessionID(), commitTarget)
			requests[index] = p.drawRequest(sessions[index], checker.KindCommit)
		} else {
			sessions[index] = newPipelinedSession(p.allocateSessionID(), readTarget)
			requests[index] = p.workload.DrawWideRead()
		}
		p.pollSessions(0)
	}
	for index, s := range sessions {
		p.startRequest(s, requests[index])
	}
}

func newPipelinedSession(id checker.SessionID, target *client.Client) *pipelinedSession {
	return &pipelinedSession{id: id, session: target.NewSession(), nextCallTime: time.Now()}
}

// drawRequest returns the session's next request that has one of kinds.
func (p *pipelineLoad) drawRequest(s *pipelinedSession, kinds ...checker.Kind) checker.Request {
	request := p.workload.Next(s.id)
	for !slices.Contains(kinds, request.Kind) || request.Freshness.Mode == checker.ModeExact {
		request = p.workload.Next(s.id)
	}
	return request
}

func (p *pipelineLoad) startRequest(s *pipelinedSession, request checker.Request) {
	operation := p.beginCall(s.id, request, drawElement(p.random, callTimeouts))
	if operation == nil {
		return
	}
	s.nextCallTime = time.Time{}
	ctx, cancel := p.newCallContext(operation)
	finish := func(response checker.Response) {
		cancel()
		p.finishCall(operation, response)
		var err error
		if s.session, err = p.drawNextSession(p.random, s.session); err != nil {
			p.reportError(fmt.Errorf("move session %d to another broker: %w", s.id, err))
		}
		s.nextCallTime = time.Now().Add(drawDuration(p.random, maxThinkTime))
	}
	p.submitRequest(ctx, s.session, operation.Request, finish)
}

func (p *pipelineLoad) submitRequest(ctx context.Context, session *client.Session, request checker.Request, finish func(checker.Response)) {
	switch request.Kind {
	case checker.KindCommit:
		p.pipeline.Commit(ctx, session, request.Txn, func(result client.CommitResult, err error) {
			finish(applyError(checker.NewCommitResponse(result.Token, result.Results), err))
		})
	case checker.KindRead:
		p.pipeline.GetMany(ctx, session, request.Keys, func(borrowed []client.Entry, err error) {
			entries := slices.Clone(borrowed)
			for index := range entries {
				entries[index].Value = bytes.Clone(entries[index].Value)
			}
			finish(applyError(checker.NewReadResponse(entries), err))
		}, buildReadOptions(request)...)
	case checker.KindBarrier:
		barrier := request.Barrier
		p.pipeline.Fence(ctx, session, barrier.Name, barrier.Rank, barrier.Size, request.Txn.Operations, func(token client.Token, err error) {
			finish(applyError(checker.Response{Token: token}, err))
		})
	default:
		finish(executeRequest(ctx, session, request))
	}
}
