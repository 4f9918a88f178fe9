package server

import (
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/usage"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// After a query's window, a server merges reports for at most mergeDelay, and then forwards each one for forwardDuration.
	// So a silent child costs no other's report, at any depth, and neither value affects a result's correctness.
	mergeDelay, forwardDuration = 200 * time.Millisecond, 2 * time.Second
	// Any user can cause a query of awaited keys, so those get only maxWaitQueries of the maxUsageQueries, of which a restricted user gets its share.
	maxUsageQueries, maxWaitQueries = 64, 48
)

// usageQueryTable passes each wire.UsageQuery down the tree, and merges the reports on their way up. See journal/top.md.
type usageQueryTable struct {
	loop        event.Loop
	connections *connectionSet
	access      *authorizer
	keyWaits    *keyWaitTable
	meters      *meterList
	queries     map[uint64]*usageQuery // by frame ID
}

// usageQuery lasts until its timer ends. A report that is not final can follow the final one: that of a child which another parent queried.
type usageQuery struct {
	merger *usage.Merger
	send   func(*wire.UsageReport)
	timer  event.Timer
	// pendingCount counts the children and the meter that have not finished.
	pendingCount            int
	isForwarding, hasWindow bool
	// user is the restricted user who asks for awaited keys, or zero.
	user uint32
}

func (q *usageQuery) startForwarding() {
	q.isForwarding = true
	q.timer.Reset(forwardDuration)
}

func (t *usageQueryTable) hasCapacity(message *wire.UsageQuery) bool {
	if message.Window != 0 {
		return len(t.queries) < maxUsageQueries
	}
	ownCount := 0
	for _, other := range t.queries {
		if other.user != 0 && other.user == message.User {
			ownCount++
		}
	}
	return budget.IsWithinShare(ownCount+1, len(t.queries), maxWaitQueries)
}

// startQuery passes one or more reports to send, which may retain them. servesClients is set for the server that has a broker's clients.
func (t *usageQueryTable) startQuery(id uint64, message *wire.UsageQuery, servesClients bool, send func(*wire.UsageReport)) {
	if isRepeated := t.queries[id] != nil; isRepeated || !t.hasCapacity(message) {
		send(&wire.UsageReport{Report: usage.Report{HasGaps: !isRepeated}, IsFinal: true})
		return
	}
	query := &usageQuery{merger: usage.NewMerger(message.Order), send: send, pendingCount: 1, hasWindow: message.Window != 0}
	if t.queries[id] = query; !query.hasWindow {
		query.user = message.User
	}
	query.timer = t.loop.NewTimer(func() {
		if query.isForwarding {
			delete(t.queries, id)
			return
		}
		query.startForwarding()
		send(&wire.UsageReport{Report: query.merger.TakeReport()})
	})
	query.timer.Reset(message.Window + mergeDelay)

	own := &wire.UsageReport{IsFinal: true}
	var waits waitSummary
	if message.Window == 0 {
		waits = t.keyWaits.summarizeWaits(message)
		own.Keys = waits.keys
	} else if servesClients && len(*t.meters) < maxMeterCount {
		query.pendingCount++
		t.meters.startMeter(t.loop, id, message, func(report usage.Report) { t.addReport(id, &wire.UsageReport{Report: report, IsFinal: true}) })
	}
	for _, c := range t.connections.open {
		if c.isSubscribed && (message.Window != 0 || waits.children[c]) {
			query.pendingCount++
			c.send(id, message)
		}
	}
	if !waits.hasOtherUser {
		t.addReport(id, own)
		return
	}
	// That user's grant may have ended before the asker's began. The latest policy then ends its waits.
	t.access.refreshPolicy(t.loop.Now()+forwardDuration, func(err error) {
		report := usage.Report{HasGaps: err != nil}
		if err == nil {
			report.Keys = t.keyWaits.summarizeWaits(message).keys
		}
		t.addReport(id, &wire.UsageReport{Report: report, IsFinal: true})
	})
}

func (t *usageQueryTable) handleReport(c *connection, id uint64, body []byte) error {
	var report wire.UsageReport
	if !c.isSubscribed || new(wire.Codec).Parse(body, &report) != nil {
		return wire.ErrMalformed
	}
	report.NameSender(c.peer.Name)
	t.addReport(id, &report)
	return nil
}

func (t *usageQueryTable) addReport(id uint64, report *wire.UsageReport) {
	query := t.queries[id]
	if query == nil {
		return
	}
	if query.merger.Add(&report.Report); report.IsFinal {
		query.pendingCount--
	}
	isFinal := report.IsFinal && query.pendingCount == 0
	if isFinal && query.hasWindow {
		query.startForwarding()
	} else if isFinal {
		query.timer.Stop()
		delete(t.queries, id)
	}
	if isFinal || query.isForwarding {
		query.send(&wire.UsageReport{Report: query.merger.TakeReport(), IsFinal: isFinal})
	}
}

// waitSummary describes a server's key waits under the prefix of a query.
type waitSummary struct {
	// keys are those that clients wait for.
	keys usage.Summary
	// children are the child brokers that wait for any. A child's wait can outlast its client's, so only the child knows whether it counts.
	children map[*connection]bool
	// hasOtherUser is set if a restricted user asks, and keys has a wait of another restricted user.
	hasOtherUser bool
}

func (t *keyWaitTable) summarizeWaits(query *wire.UsageQuery) waitSummary {
	var table usage.Table
	summary := waitSummary{children: map[*connection]bool{}}
	for key, wait := range t.byKey {
		if !strings.HasPrefix(key, query.Prefix) {
			continue
		}
		for _, r := range wait.requests {
			if c := r.connection; c.isBroker() {
				summary.children[c] = true
			} else {
				table.Add(key, usage.SeveralUsers, usage.Counts{usage.Requests: 1})
				summary.hasOtherUser = summary.hasOtherUser || query.User != 0 && c.account != nil && c.account.user != query.User
			}
		}
	}
	summary.keys = table.TakeSummary()
	return summary
}

// handleUsageQuery queries the children of every frontend of a member.
func (s *Server) handleUsageQuery(c *connection, id uint64, body []byte) error {
	var message wire.UsageQuery
	if !s.mayQueryTree(c) || s.codec.Parse(body, &message) != nil {
		return wire.ErrMalformed
	}
	pendingCount := s.options.Group.Size()
	s.options.Group.VisitServers(func(frontend *Server) {
		frontend.usageQueries.startQuery(id, &message, false, func(report *wire.UsageReport) {
			s.loop.Post(func() {
				if report.IsFinal {
					pendingCount--
				}
				report.IsFinal = report.IsFinal && pendingCount == 0
				c.sendReport(id, report)
			})
		})
	})
	return nil
}

func (s *Server) serveListWaits(r *Request, message *wire.ListWaits) {
	if s.broker == nil {
		r.Fail(kv.Errorf(kv.CodeInvalidArgument, "only a broker lists awaited keys"))
	} else if r.proceed(kv.CheckLimit("prefix size in bytes", len(message.Prefix), kv.MaxKeyBytes)) {
		done := forwardReply[*wire.UsageReport](r)
		s.broker.ListWaits(message, func(report *wire.UsageReport, err error) {
			if err != nil || r.isFinished || r.connection.account == nil {
				done(report, err)
				return
			}
			// The report has no version, and no announcement has preceded it. A policy that is as new fails r if its grant has ended.
			kept := *report
			r.enterStage(stageConfirmation)
			s.access.refreshPolicy(r.deadline, func(err error) { done(&kept, err) })
		})
	}
}
