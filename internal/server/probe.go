package server

import (
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxOpenProbes bounds the probes whose reports are forwarded. A new one replaces the oldest.
	maxOpenProbes = 48
	// MaxProbeBacklogBytes is the unwritten output past which a report is dropped. Its brokers then appear silent.
	MaxProbeBacklogBytes = 8 << 20
)

// Surveyor is the Backend of a broker that can probe the whole tree.
type Surveyor interface {
	// SurveyBrokers answers with a kv.BrokerSurvey, under the rules of Backend.
	SurveyBrokers(message *wire.Survey, done func(*wire.StatusReply, error))
}

// openProbe is a probe that was sent to the subscribers.
type openProbe struct {
	id      uint64
	sentAt  time.Duration
	forward func(*wire.ProbeReport)
}

// probeTable holds the newest probes, each at its ID modulo maxOpenProbes.
type probeTable struct {
	lastID uint64
	probes [maxOpenProbes]openProbe
}

// ProbeChildren sends a probe to the subscribers, and returns a result for each.
// It later passes each of their reports to forward, which may retain it.
func (s *Server) ProbeChildren(forward func(*wire.ProbeReport)) (results []wire.ProbeResult) {
	s.probes.lastID++
	id := s.probes.lastID
	s.probes.probes[id%maxOpenProbes] = openProbe{id, s.loop.Now(), forward}
	for _, c := range s.connections {
		if !c.isSubscribed {
			continue
		}
		result := wire.ProbeResult{Name: c.peer.Name, State: wire.ProbeUnsupported}
		if c.answersProbes {
			result.State = wire.ProbeSent
			c.send(id, &wire.Probe{})
		}
		results = append(results, result)
	}
	return results
}

// DescribeSelf returns this server's own result of a probe.
func (s *Server) DescribeSelf() wire.ProbeResult {
	return wire.ProbeResult{State: wire.ProbeAnswered, Version: s.Version(), PendingRequestCount: uint64(s.countPendingRequests())}
}

func (c *connection) handleProbeReport(id uint64, body []byte) error {
	s, report := c.server, new(wire.ProbeReport)
	if !c.answersProbes {
		return wire.ErrMalformed
	}
	probe := s.probes.probes[id%maxOpenProbes]
	if err := s.codec.Parse(body, report); err != nil || probe.id != id {
		return err
	}
	if own := report.NameSender(c.peer.Name); own != nil {
		own.RoundTripMicroseconds = uint64((s.loop.Now() - probe.sentAt).Microseconds())
		own.VersionLag = s.Version() - min(own.Version, s.Version())
	}
	probe.forward(report)
	return nil
}

// handleProbe starts a probe on every frontend of a member. The member's own result follows those of all its children.
func (c *connection) handleProbe(id uint64) error {
	s := c.server
	if !c.isBroker() || s.fetcher != nil {
		return wire.ErrMalformed
	}
	sendReport := func(report *wire.ProbeReport) {
		if c.conn.QueuedBytes() <= MaxProbeBacklogBytes {
			c.send(id, report)
		}
	}
	remainingCount := s.options.Group.Size()
	s.options.Group.VisitServers(func(frontend *Server) {
		results := frontend.ProbeChildren(func(report *wire.ProbeReport) { s.loop.Post(func() { sendReport(report) }) })
		s.loop.Post(func() {
			if remainingCount--; remainingCount == 0 {
				results = append(results, s.DescribeSelf())
			}
			sendReport(&wire.ProbeReport{Results: results})
		})
	})
	return nil
}

// serveSurvey needs full access, because a survey wakes every broker of the cluster.
func (s *Server) serveSurvey(r *request, message *wire.Survey) {
	surveyor, canSurvey := s.backend.(Surveyor)
	if !canSurvey || r.connection.peer.Role != event.RoleLocal {
		r.fail(kv.Errorf(kv.CodePermissionDenied, "only root and a broker's own user may survey the brokers"))
		return
	}
	surveyor.SurveyBrokers(message, forwardReply[*wire.StatusReply](r))
}
