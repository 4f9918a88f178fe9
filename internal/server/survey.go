package server

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// maxOpenQueries bounds the queries whose reports are forwarded. A new one replaces the oldest.
	maxOpenQueries = 48
	// MaxSurveyBacklogBytes is the unwritten output past which a report is dropped. Its brokers then appear silent.
	MaxSurveyBacklogBytes = 8 << 20
)

// openQuery is a wire.SurveyQuery that was sent to the subscribers.
type openQuery struct {
	id      uint64
	sentAt  time.Duration
	forward func(*wire.SurveyReport)
}

// surveyTable passes surveys down the tree, and their reports up. It holds each query at its ID modulo maxOpenQueries.
type surveyTable struct {
	loop        event.Loop
	head        *Head
	connections *connectionSet
	lastID      uint64
	queries     [maxOpenQueries]openQuery
}

// queryChildren returns a result for each subscriber. It later passes each of their reports to forward, which may retain it.
func (t *surveyTable) queryChildren(forward func(*wire.SurveyReport)) (results []wire.SurveyResult) {
	t.lastID++
	t.queries[t.lastID%maxOpenQueries] = openQuery{t.lastID, t.loop.Now(), forward}
	for _, c := range t.connections.open {
		if c.isSubscribed {
			c.send(t.lastID, &wire.SurveyQuery{})
			results = append(results, wire.SurveyResult{Name: c.peer.Name, State: wire.SurveyQueried})
		}
	}
	return results
}

func (t *surveyTable) handleReport(c *connection, id uint64, body []byte) error {
	if !c.isSubscribed {
		return wire.ErrMalformed
	}
	query, report := t.queries[id%maxOpenQueries], new(wire.SurveyReport)
	if err := new(wire.Codec).Parse(body, report); err != nil || query.id != id {
		return err
	}
	own := report.NameSender(c.peer.Name)
	if own != nil {
		own.RoundTripMicroseconds = uint64((t.loop.Now() - query.sentAt).Microseconds())
		own.VersionLag = t.head.Version() - min(own.Version, t.head.Version())
	}
	query.forward(report)
	return nil
}

func (s *Server) describeSelf() wire.SurveyResult {
	return wire.SurveyResult{
		State: wire.SurveyAnswered, Version: s.Version(), PendingRequestCount: uint64(len(s.requests.deadlines.entries)), Release: s.options.Release,
	}
}

// AnswerQuery takes a wire.SurveyQuery or wire.UsageQuery from a broker's parent, which has revision. It passes each report to send.
func (s *Server) AnswerQuery(messageType wire.Type, id uint64, body []byte, revision uint32, send func(wire.Message)) error {
	if messageType == wire.TypeSurveyQuery {
		forward := func(report *wire.SurveyReport) { send(report.LimitToRevision(revision)) }
		own := s.describeSelf()
		if loops := s.options.Group.servers; len(loops) > 1 {
			own.LoopIndex, own.LoopCount = uint8(slices.Index(loops, s)), uint8(len(loops))
		}
		forward(&wire.SurveyReport{Results: append(s.surveys.queryChildren(forward), own)})
		return nil
	}
	var query wire.UsageQuery
	if err := s.codec.Parse(body, &query); err != nil {
		return err
	}
	// Only the first loop of a relay has clients.
	s.usageQueries.startQuery(id, &query, s.options.Group.servers[0] == s, func(report *wire.UsageReport) { send(report) })
	return nil
}

// mayQueryTree reports whether c may send a query that wakes every broker below this server.
func (s *Server) mayQueryTree(c *connection) bool {
	return s.broker == nil && (c.isBroker() || c.peer.Role == event.RoleAdmin)
}

func (c *connection) sendReport(id uint64, report wire.Message) {
	if c.conn.QueuedBytes() <= MaxSurveyBacklogBytes {
		c.send(id, report)
	}
}

// handleSurveyQuery queries the children of every frontend of a member. The member's own result follows those of all its children.
func (s *Server) handleSurveyQuery(c *connection, id uint64) error {
	if !s.mayQueryTree(c) {
		return wire.ErrMalformed
	}
	sendReport := func(report *wire.SurveyReport) { c.sendReport(id, report.LimitToRevision(c.revision)) }
	remainingCount := s.options.Group.Size()
	s.options.Group.VisitServers(func(frontend *Server) {
		results := frontend.surveys.queryChildren(func(report *wire.SurveyReport) { s.loop.Post(func() { sendReport(report) }) })
		s.loop.Post(func() {
			remainingCount--
			if remainingCount == 0 {
				results = append(results, s.describeSelf())
			}
			sendReport(&wire.SurveyReport{Results: results})
		})
	})
	return nil
}

var errSurveyDenied = kv.Errorf(kv.CodePermissionDenied, "only root and a broker's own user may survey the brokers")

// serveSurvey needs full access, because a survey wakes every broker of the cluster.
func (s *Server) serveSurvey(r *Request, message *wire.Survey) {
	if s.broker == nil || r.connection.peer.Role != event.RoleLocal {
		r.Fail(errSurveyDenied)
		return
	}
	s.broker.SurveyBrokers(message, forwardReply[*wire.StatusReply](r))
}
