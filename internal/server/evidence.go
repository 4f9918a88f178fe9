package server

import (
	"cmp"
	"fmt"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// evidenceTimeout bounds one confirmation of an openEvidence. It outlasts a member's wait for a leader.
const evidenceTimeout = 3 * time.Second

// HistoryLoss is something that a broker has seen committed, and that the history of a server lacks.
type HistoryLoss struct {
	// Evidence names its Witness.
	Evidence wire.Evidence
	// IsRosterOnly means that only the server's roster was behind. That is no proof yet, because rosters travel apart from the head.
	IsRosterOnly bool
	Description  string
}

// EvidenceReceiver is what a Backend also implements to act on the wire.Evidence of child brokers.
type EvidenceReceiver interface {
	// ReportHistoryLoss is called before the server closes the connection of the witness.
	ReportHistoryLoss(loss HistoryLoss)
	// ObserveMinGeneration takes each wire.Evidence.MinGeneration, also while the server has no store.
	ObserveMinGeneration(generation uint64)
}

// openEvidence is a wire.Evidence that is ahead of the server. Either the server lags, or the store has lost commits.
// A ReadIndex tells which: it covers all that was committed before it, so no lag makes its reply lack the evidence.
//
// Until then, the connection's commits and ReadIndex requests wait, because a rolled-back store would answer them with versions that it reuses.
type openEvidence struct {
	wire.Evidence
	// failure is the error of the last confirmation. While it is set, those requests fail at once, and a timer repeats the confirmation.
	failure error
}

func (s *Server) handleEvidence(c *connection, body []byte) error {
	var evidence wire.Evidence
	if !c.isBroker() || s.codec.Parse(body, &evidence) != nil {
		return wire.ErrMalformed
	}
	if receiver, isReceiver := s.backend.(EvidenceReceiver); isReceiver {
		receiver.ObserveMinGeneration(evidence.MinGeneration)
	}
	s.addEvidence(c, evidence)
	return nil
}

// addEvidence confirms a subscriber's evidence at once. On other connections, the first request that depends on it does.
func (s *Server) addEvidence(c *connection, evidence wire.Evidence) {
	if s.Store() == 0 || c.isClosed {
		return
	}
	evidence.Witness = cmp.Or(evidence.Witness, c.peer.Name)
	c.evidence = &openEvidence{Evidence: evidence}
	if s.hasOpenEvidence(c) && c.isSubscribed {
		s.confirmEvidence(c, func(error) {})
	}
}

// hasOpenEvidence first resolves an evidence that the server has reached, which may close c.
func (s *Server) hasOpenEvidence(c *connection) bool {
	if open := c.evidence; open != nil {
		if loss, isBehind := s.findLoss(&open.Evidence, s.Version()); isBehind {
			return true
		} else if c.evidence = nil; loss.Description != "" {
			s.refuseWitness(c, loss)
		}
	}
	return false
}

// findLoss compares evidence with a history that ends at version. The loss has no Description if there is none. With isBehind, lag can explain it.
func (s *Server) findLoss(evidence *wire.Evidence, version uint64) (loss HistoryLoss, isBehind bool) {
	loss.Evidence = *evidence
	isOfStore, roster := evidence.Head.Store == s.Store(), s.roster
	reassignedVersion := s.Head.Timelines.FindReassignedVersion(s.Version(), evidence)
	switch seenVersion := max(evidence.Head.Version, evidence.NewestVersion); {
	case isOfStore && reassignedVersion != 0:
		loss.Description = fmt.Sprintf("broker %q has seen version %d, which this history has assigned again", evidence.Witness, reassignedVersion)
	case isOfStore && version < seenVersion:
		loss.Description = fmt.Sprintf("broker %q has seen version %d, and this history ends at version %d", evidence.Witness, seenVersion, version)
		isBehind = true
	case evidence.RosterStore == s.Store() && roster.ListMembers(0) != nil && roster.Store == s.Store() && roster.Version < evidence.RosterVersion:
		loss.Description = fmt.Sprintf("broker %q has seen membership version %d, and this history has version %d", evidence.Witness, evidence.RosterVersion, roster.Version)
		loss.IsRosterOnly, isBehind = true, true
	}
	return loss, isBehind
}

// confirmEvidence resolves the open evidence of c, unless it passes an error to done.
func (s *Server) confirmEvidence(c *connection, done func(error)) {
	open := c.evidence
	s.confirmer.confirmations.join(readIndexKey{}, s.loop.Now()+evidenceTimeout, func(reply *wire.ReadIndexReply, err error) {
		switch {
		case c.isClosed:
		case err != nil:
			if open.failure == nil {
				s.retryEvidence(c, open)
			}
			open.failure = err
		default:
			if c.evidence == open {
				c.evidence = nil
			}
			if loss, _ := s.findLoss(&open.Evidence, reply.Version); loss.Description != "" {
				s.refuseWitness(c, loss)
			}
		}
		done(err)
	})
}

// retryEvidence repeats the confirmation of open until it is resolved or replaced, or c closes.
func (s *Server) retryEvidence(c *connection, open *openEvidence) {
	s.loop.NewTimer(func() {
		if !c.isClosed && c.evidence == open && s.hasOpenEvidence(c) {
			s.confirmEvidence(c, func(error) { s.retryEvidence(c, open) })
		}
	}).Reset(HeartbeatInterval)
}

func (s *Server) refuseWitness(c *connection, loss HistoryLoss) {
	s.options.Logger.Warn("refused a child broker", "name", c.peer.Name, "error", loss.Description)
	if receiver, isReceiver := s.backend.(EvidenceReceiver); isReceiver {
		receiver.ReportHistoryLoss(loss)
	}
	s.connections.close(c, kv.Errorf(kv.CodeUnavailable, "%s", loss.Description))
}

// serveAfterEvidence calls serve once the server is known to have all that the sender of r has seen.
func (s *Server) serveAfterEvidence(r *Request, serve func()) {
	switch c := r.connection; {
	case !s.hasOpenEvidence(c):
		if r.proceed(nil) {
			serve()
		}
	case c.evidence.failure != nil:
		r.Fail(c.evidence.failure)
	default:
		r.enterStage(stageConfirmation)
		r.retain()
		s.confirmEvidence(c, func(err error) {
			r.Release()
			if r.proceed(err) {
				r.enterStage(stageBackend)
				serve()
			}
		})
	}
}

// sendNewTimelines precedes each Welcome and Announce.
func (a *announcer) sendNewTimelines(c *connection) {
	if timelines := a.head.Timelines; c.sentTimelines != timelines && c.isSubscribed && c.revision >= wire.RevisionIntegrity {
		c.send(0, cmp.Or(timelines, new(wire.Timelines)))
		c.sentTimelines = timelines
	}
}

// sendReplyTimeline precedes reply.
func (c *connection) sendReplyTimeline(reply *wire.CommitReply) {
	if reply.TimelineID != c.sentReplyTimelineID && c.isBroker() && c.revision >= wire.RevisionIntegrity {
		c.sentReplyTimelineID = reply.TimelineID
		c.send(0, &wire.ReplyTimeline{ID: reply.TimelineID})
	}
}
