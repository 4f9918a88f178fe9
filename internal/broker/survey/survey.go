// Package survey collects the state, the latency and the usage of every broker of a cluster.
package survey

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// maxSurveyDuration is how long a survey waits for silent nodes.
	maxSurveyDuration = 3 * time.Second
	// maxSurveyRequests bounds the requests that share one survey.
	maxSurveyRequests = 64
	// A survey sends queryCount queries and keeps each hop's least round trip, so that one delay makes no broker slow.
	queryCount    = 3
	queryInterval = 50 * time.Millisecond
	// An incomplete survey queries again after surveyRetryInterval, because a relay that changes its parent loses the reports in flight.
	surveyRetryInterval = time.Second
)

var errMemberSilent = errors.New("it did not answer in time")

// Topology is the part of the cluster file that a survey needs.
type Topology struct {
	Members []event.Endpoint
	// PreferredParents holds each broker's preferred parent, by the broker's name.
	PreferredParents map[string]string
}

// survey queries the tree below every member. It has connections of its own, so it needs neither a parent
// nor a majority. See journal/observability.md.
type survey struct {
	loop    event.Loop
	done    func(*surveyResults)
	codec   wire.Codec
	timer   event.Timer
	conns   []event.Conn
	results surveyResults
	// silentCount is the number of results.brokers with wire.SurveyQueried.
	silentCount   int
	answeredLoops wire.AnsweredLoops
	// queryTimer ends each interval between queries, and intervalCount is the number that have ended.
	queryTimer    event.Timer
	intervalCount uint64
	// hasStatus is set once the store's status, which lists the current members, has arrived or failed.
	hasStatus, isFinished bool
}

// Runner runs one survey at a time on Loop.
type Runner struct {
	Loop event.Loop
	// LoadTopology is called off the loop for each survey.
	LoadTopology func() (Topology, error)
	// QueryStatus is server.Backend.CollectStatus.
	QueryStatus func(*wire.Status, func(*wire.StatusReply, error))
	worker      event.Worker // nil before the first survey
	// callbacks is empty unless a survey is running.
	callbacks []func(*wire.StatusReply, error)
}

// SurveyBrokers implements server.BrokerBackend. Concurrent requests share one survey.
func (r *Runner) SurveyBrokers(message *wire.Survey, done func(*wire.StatusReply, error)) {
	if len(r.callbacks) == maxSurveyRequests {
		done(nil, kv.Errorf(kv.CodeOverloaded, "%d requests already wait for a survey", maxSurveyRequests))
		return
	}
	r.callbacks = append(r.callbacks, done)
	if len(r.callbacks) > 1 {
		return
	}
	if r.worker == nil {
		r.worker = r.Loop.NewWorker()
	}
	var topology Topology
	var err error
	r.worker.Do(func() { topology, err = r.LoadTopology() }, func() {
		if err != nil {
			r.deliverReply(nil, kv.Errorf(kv.CodeInvalidArgument, "the broker cannot list the brokers: %v", err))
			return
		}
		s := &survey{loop: r.Loop, done: r.encodeResults, answeredLoops: wire.AnsweredLoops{}}
		duration := min(maxSurveyDuration, message.Timeout*3/4)
		s.start(topology, duration)
		r.QueryStatus(&wire.Status{Timeout: duration}, s.addUnlistedMembers)
	})
}

func (r *Runner) encodeResults(results *surveyResults) {
	var reply wire.StatusReply
	var err error
	r.worker.Do(func() { reply.JSON, err = json.Marshal(results.summarize()) }, func() { r.deliverReply(&reply, err) })
}

func (r *Runner) deliverReply(reply *wire.StatusReply, err error) {
	callbacks := r.callbacks
	r.callbacks = nil
	for _, done := range callbacks {
		done(reply, err)
	}
}

func (s *survey) start(topology Topology, duration time.Duration) {
	s.results = surveyResults{topology: topology, brokers: map[string]wire.SurveyResult{}, memberErrors: map[string]error{}}
	s.timer = s.loop.NewTimer(s.finish)
	s.timer.Reset(duration)
	for _, member := range topology.Members {
		s.dialMember(member)
	}
	s.queryTimer = s.loop.NewTimer(s.finishInterval)
	s.sendQueries()
}

func (s *survey) dialMember(member event.Endpoint) {
	s.results.memberErrors[member.Name] = errMemberSilent
	s.conns = append(s.conns, dialWithHello(s.loop, member, surveyHandler{s, member.Name}))
}

func dialWithHello(loop event.Loop, member event.Endpoint, handler event.Handler) event.Conn {
	conn := loop.Dial(member, handler)
	conn.Send(new(wire.Codec).AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion}))
	return conn
}

// addUnlistedMembers extends the survey to the members in the store's status that the cluster file lacks, and repeats its queries.
func (s *survey) addUnlistedMembers(reply *wire.StatusReply, err error) {
	if s.isFinished {
		return
	}
	s.hasStatus = true
	var status kv.Status
	topology := &s.results.topology
	if listedCount := len(topology.Members); err == nil && json.Unmarshal(reply.JSON, &status) == nil {
		for _, member := range status.Members {
			if !slices.ContainsFunc(topology.Members, func(listed event.Endpoint) bool { return listed.Name == member.Name }) {
				added := event.Endpoint{Name: member.Name, Address: member.Address, Service: event.ServiceStore}
				topology.Members = append(topology.Members, added)
				s.dialMember(added)
			}
		}
		if len(topology.Members) > listedCount {
			s.intervalCount = 0
			s.sendQueries()
		}
	}
	s.finishIfComplete()
}

func (s *survey) sendQueries() {
	for _, conn := range s.conns {
		conn.Send(s.codec.AppendFrame(nil, s.intervalCount+1, &wire.SurveyQuery{}))
	}
	s.queryTimer.Reset(queryInterval)
}

func (s *survey) finishInterval() {
	s.intervalCount++
	if s.intervalCount != queryCount {
		s.sendQueries()
	}
	if s.intervalCount >= queryCount {
		s.queryTimer.Reset(surveyRetryInterval)
		s.finishIfComplete()
	}
}

// addResult keeps the best result of each broker, which has two parents while it changes them. A relay is silent until all its loops have answered.
func (s *survey) addResult(result wire.SurveyResult) {
	brokers := s.results.brokers
	previous, isKnown := brokers[result.Name]
	if !isKnown && len(brokers) >= len(s.results.topology.PreferredParents)+maxUnlistedBrokers {
		return
	} else if !s.answeredLoops.AddResult(&result) {
		result.State = wire.SurveyQueried
	}
	isBetter := result.State > previous.State || result.State == previous.State && result.RoundTripMicroseconds < previous.RoundTripMicroseconds
	if isKnown && !isBetter {
		return
	}
	brokers[result.Name] = result
	if isKnown && previous.State == wire.SurveyQueried {
		s.silentCount--
	}
	if result.State == wire.SurveyQueried {
		s.silentCount++
	}
}

func (s *survey) finishIfComplete() {
	isAwaited := func(member event.Endpoint) bool {
		return errors.Is(s.results.memberErrors[member.Name], errMemberSilent)
	}
	if s.hasStatus && s.intervalCount >= queryCount && s.silentCount == 0 && !slices.ContainsFunc(s.results.topology.Members, isAwaited) {
		s.finish()
	}
}

func (s *survey) finish() {
	s.isFinished = true
	s.timer.Stop()
	s.queryTimer.Stop()
	for _, conn := range s.conns {
		conn.Close()
	}
	s.done(&s.results)
}

// surveyHandler is the event.Handler of a survey's connection to one member.
type surveyHandler struct {
	survey     *survey
	memberName string
}

func (h surveyHandler) HandleFrame(frame []byte) {
	s := h.survey
	messageType, _, body, _ := wire.SplitFrame(frame)
	var report wire.SurveyReport
	var refusal wire.Error
	switch codec := &s.codec; {
	case messageType == wire.TypeSurveyReport && codec.Parse(body, &report) == nil:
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
	case messageType == wire.TypeError && codec.Parse(body, &refusal) == nil:
		h.HandleClose(&refusal.Cause)
	}
}

func (h surveyHandler) HandleClose(err error) {
	if memberErrors := h.survey.results.memberErrors; errors.Is(memberErrors[h.memberName], errMemberSilent) {
		memberErrors[h.memberName] = err
		h.survey.finishIfComplete()
	}
}
