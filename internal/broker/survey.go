package broker

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxSurveyDuration is how long a survey waits for silent nodes.
	maxSurveyDuration = 3 * time.Second
	// maxSurveyRequests bounds the requests that share one survey.
	maxSurveyRequests = 64
	// A survey sends surveyProbeCount probes and keeps each hop's least round trip, so that one delay makes no broker slow.
	surveyProbeCount    = 3
	surveyProbeInterval = 50 * time.Millisecond
	// An incomplete survey probes again after surveyRetryInterval, because a relay that changes its parent loses the reports in flight.
	surveyRetryInterval = time.Second
)

var (
	errMemberSilent = errors.New("it did not answer in time")
	errOlderMember  = errors.New("it runs an older release")
)

// Topology is the part of the cluster file that a survey needs.
type Topology struct {
	Members []event.Endpoint
	// PreferredParents holds each broker's preferred parent, by the broker's name.
	PreferredParents map[string]string
}

// answerProbe reports this broker, and then forwards its children's reports as they arrive.
func (l *link) answerProbe(id uint64) {
	b := l.broker
	if l != b.upstream.parent {
		return
	}
	sendReport := func(report *wire.ProbeReport) {
		if l.conn.QueuedBytes() <= server.MaxProbeBacklogBytes {
			l.send(id, report)
		}
	}
	sendReport(&wire.ProbeReport{Results: append(b.server.ProbeChildren(sendReport), b.server.DescribeSelf())})
}

// survey probes the tree below every member. It has connections of its own, so it needs neither a parent
// nor a majority, and a member of an older release closes nothing else. See journal/observability.md.
type survey struct {
	broker    *Broker
	callbacks []func(*wire.StatusReply, error)
	timer     event.Timer
	conns     []event.Conn
	results   surveyResults
	// silentCount is the number of results.brokers with wire.ProbeSent.
	silentCount int
	// probeTimer ends each interval between probes, and intervalCount is the number that have ended.
	probeTimer    event.Timer
	intervalCount uint64
}

// SurveyBrokers implements server.Surveyor. Concurrent requests share one survey.
func (b *Broker) SurveyBrokers(message *wire.Survey, done func(*wire.StatusReply, error)) {
	if b.survey != nil {
		if len(b.survey.callbacks) < maxSurveyRequests {
			b.survey.callbacks = append(b.survey.callbacks, done)
		} else {
			done(nil, kv.Errorf(kv.CodeOverloaded, "%d requests already wait for a survey", maxSurveyRequests))
		}
		return
	}
	if b.surveyWorker == nil {
		b.surveyWorker = b.loop.NewWorker()
	}
	s := &survey{broker: b, callbacks: []func(*wire.StatusReply, error){done}}
	b.survey = s
	var topology Topology
	var err error
	loadTopology := b.config.LoadTopology // A reload replaces b.config on the loop.
	b.surveyWorker.Do(func() { topology, err = loadTopology() }, func() {
		if err != nil {
			s.deliverReply(nil, kv.Errorf(kv.CodeInvalidArgument, "the broker cannot list the brokers: %v", err))
		} else {
			s.start(topology, min(maxSurveyDuration, message.Timeout*3/4))
		}
	})
}

func (s *survey) start(topology Topology, duration time.Duration) {
	b := s.broker
	s.results = surveyResults{topology: topology, brokers: map[string]wire.ProbeResult{}, memberErrors: map[string]error{}}
	s.timer = b.loop.NewTimer(s.finish)
	s.timer.Reset(duration)
	for _, member := range topology.Members {
		s.results.memberErrors[member.Name] = errMemberSilent
		conn := b.loop.Dial(member, surveyHandler{s, member.Name})
		conn.Send(b.codec.AppendFrame(nil, 0, &wire.Hello{Protocol: wire.ProtocolVersion}))
		s.conns = append(s.conns, conn)
	}
	s.probeTimer = b.loop.NewTimer(s.finishInterval)
	s.sendProbes()
}

func (s *survey) sendProbes() {
	for _, conn := range s.conns {
		conn.Send(s.broker.codec.AppendFrame(nil, s.intervalCount+1, &wire.Probe{}))
	}
	s.probeTimer.Reset(surveyProbeInterval)
}

func (s *survey) finishInterval() {
	s.intervalCount++
	if s.intervalCount != surveyProbeCount {
		s.sendProbes()
	}
	if s.intervalCount >= surveyProbeCount {
		s.probeTimer.Reset(surveyRetryInterval)
		s.finishIfComplete()
	}
}

// addResult keeps the best result of each broker, which has two parents while it changes them.
func (s *survey) addResult(result wire.ProbeResult) {
	brokers := s.results.brokers
	previous, isKnown := brokers[result.Name]
	isBetter := result.State > previous.State || result.State == previous.State && result.RoundTripMicroseconds < previous.RoundTripMicroseconds
	if isKnown && !isBetter || !isKnown && len(brokers) >= len(s.results.topology.PreferredParents)+maxUnlistedBrokers {
		return
	}
	if brokers[result.Name] = result; isKnown && previous.State == wire.ProbeSent {
		s.silentCount--
	} else if result.State == wire.ProbeSent {
		s.silentCount++
	}
}

func (s *survey) finishIfComplete() {
	isAwaited := func(member event.Endpoint) bool {
		return errors.Is(s.results.memberErrors[member.Name], errMemberSilent)
	}
	if s.intervalCount >= surveyProbeCount && s.silentCount == 0 && !slices.ContainsFunc(s.results.topology.Members, isAwaited) {
		s.finish()
	}
}

func (s *survey) finish() {
	s.timer.Stop()
	s.probeTimer.Stop()
	for _, conn := range s.conns {
		conn.Close()
	}
	var reply wire.StatusReply
	var err error
	s.broker.surveyWorker.Do(func() { reply.JSON, err = json.Marshal(s.results.summarize()) }, func() { s.deliverReply(&reply, err) })
}

func (s *survey) deliverReply(reply *wire.StatusReply, err error) {
	s.broker.survey = nil
	for _, done := range s.callbacks {
		done(reply, err)
	}
}

// surveyHandler is the event.Handler of a survey's connection to one member.
type surveyHandler struct {
	survey     *survey
	memberName string
}

func (h surveyHandler) HandleFrame(frame []byte) {
	s := h.survey
	messageType, _, body, _ := wire.SplitFrame(frame)
	var report wire.ProbeReport
	var refusal wire.Error
	switch codec := &s.broker.codec; {
	case messageType == wire.TypeProbeReport && codec.Parse(body, &report) == nil:
		own := report.NameSender(h.memberName)
		if own != nil {
			delete(s.results.memberErrors, h.memberName)
		}
		for index := range report.Results {
			if &report.Results[index] != own {
				s.addResult(report.Results[index])
			}
		}
		s.finishIfComplete()
	case messageType != wire.TypeError || codec.Parse(body, &refusal) != nil:
	case refusal.Cause.Code == kv.CodeInvalidArgument:
		h.HandleClose(errOlderMember)
	default:
		h.HandleClose(&refusal.Cause)
	}
}

func (h surveyHandler) HandleClose(err error) {
	if memberErrors := h.survey.results.memberErrors; errors.Is(memberErrors[h.memberName], errMemberSilent) {
		memberErrors[h.memberName] = err
		h.survey.finishIfComplete()
	}
}
