package server

import (
	"bytes"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

var errUselessHedge = kv.Errorf(kv.CodeUnavailable, "the relay takes no hedged commit while its own commits are late")

func (s *Server) serveCommit(r *request, message *wire.Commit) {
	if r.connection.isStandby && (s.commitWindow.IsFull() || s.hedgeGate.IsLate(s.loop.TurnTime())) {
		r.fail(errUselessHedge)
	} else if r.connection.isBroker() || s.admitCommit(r, message) {
		s.forwardCommit(r, message)
	}
}

func (s *Server) forwardCommit(r *request, message *wire.Commit) {
	cost := s.measureCommitCost(message)
	if cost > 0 && s.commitWindow.IsFull() {
		// The body aliases the connection's read buffer. Its copy counts as retained memory.
		message.Body = bytes.Clone(message.Body)
		s.requests.commitBodyBytes -= r.commitBodyBytes
		r.commitBodyBytes = 0
		user, key := wire.ScanCommit(message.Body)
		if account := r.connection.account; account != nil {
			user = account.user
		}
		r.waitForWindow(&s.commitWindow, user, key, cost, func() { s.forwardCommit(r, message) })
		return
	}
	s.commitWindow.StartRequest(cost)
	startTime := s.loop.TurnTime()
	isSampled := cost > 0 && s.hedgeGate.StartSample(startTime)
	r.enterStage(stageBackend)
	r.retain()
	r.withdraw = s.backend.Commit(message, func(reply *wire.CommitReply, err error) {
		r.withdraw = nil
		r.release()
		if r.proceed(err) && r.proceed(r.checkCommitReply(reply)) {
			r.reply(reply)
		}
		if isSampled {
			s.hedgeGate.FinishSample(s.loop.TurnTime(), err)
		}
		if cost > 0 {
			s.commitWindow.FinishRequest(cost, startTime, s.loop.TurnTime(), err)
		}
	})
}

// admitCommit runs at the first server. It answers a commit that is invalid or whose index is too old, which keeps it out of the log.
func (s *Server) admitCommit(r *request, message *wire.Commit) bool {
	recentIndex, err := wire.ValidateCommit(message.Body)
	if r.proceed(err) && message.MaxIndexAge != 0 && s.logIndex-min(recentIndex, s.logIndex) > message.MaxIndexAge {
		r.reply(&wire.CommitReply{Result: kv.CodeOutcomeUnknown, LogIndex: s.logIndex})
	}
	return !r.isFinished
}

func (s *Server) serveStatus(r *request, message *wire.Status) {
	s.backend.CollectStatus(message, forwardReply[*wire.StatusReply](r))
}
