package broker_test

import (
	"encoding/json"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/survey"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

func (w *testWorld) requireHealthySurvey() {
	w.t.Helper()
	if state := w.surveyWorstState(); state != kv.BrokerOK {
		w.t.Errorf("a broker has state %s, expected %s", state, kv.BrokerOK)
	}
}

// surveyWorstState starts the broker "local", whose cluster file has only the member "first", and surveys it and the broker "other".
func (w *testWorld) surveyWorstState() string {
	w.t.Helper()
	w.startBroker("local", broker.Config{LoadTopology: func() (survey.Topology, error) {
		return survey.Topology{
			Members:          []event.Endpoint{{Name: "first", Address: "first", Service: event.ServiceStore}},
			PreferredParents: map[string]string{"local": "first", "other": "first"},
		}, nil
	}}, "first")
	c := w.connect("local")
	var reply wire.StatusReply
	var result kv.BrokerSurvey
	if err := c.receive(c.send(&wire.Survey{Timeout: testTimeout}), &reply); err != nil {
		w.t.Fatal(err)
	}
	// The worst broker is listed first.
	if err := json.Unmarshal(reply.JSON, &result); err != nil || len(result.Brokers) != 2 {
		w.t.Fatalf("the survey is %s (%v), expected 2 brokers", reply.JSON, err)
	}
	return result.Brokers[0].State
}

func TestBrokersAnswerTheSurveyOfAMemberWithoutARoot(t *testing.T) {
	w := newTestWorld(t)
	w.startMember("first", 0)
	w.startBroker("other", broker.Config{}, "first")
	w.requireHealthySurvey()
}

func TestSurveyIncludesAMemberThatTheClusterFileLacks(t *testing.T) {
	w := newTestWorld(t)
	w.startMember("first", 1).status.Members = []kv.MemberStatus{{Name: "first", Address: "first"}, {Name: "added", Address: "added"}}
	w.startMember("added", 1)
	w.startBroker("other", broker.Config{}, "added")
	w.requireHealthySurvey()
}

func TestRelayHasAnsweredOnlyWhenAllItsLoopsHave(t *testing.T) {
	for expected, secondParent := range map[string]string{kv.BrokerOK: "first", kv.BrokerSilent: "absent"} {
		w := newTestWorld(t)
		w.startMember("first", 1)
		relay, options := w.NewProcess(event.Peer{Role: event.RoleBroker, Name: "other"}), server.Options{Group: new(server.Group)}
		w.startBrokerInProcess(relay, broker.Config{Server: options}, "first")
		w.startBrokerInProcess(relay, broker.Config{Server: options, LinkDelay: transport.Delay{Base: 400 * time.Millisecond}}, secondParent)
		startTime := w.Now()
		if state, elapsed := w.surveyWorstState(), w.Now()-startTime; state != expected || elapsed < 400*time.Millisecond {
			t.Errorf("the relay has state %s after %s, expected %s after the delay of its second loop", state, elapsed, expected)
		}
	}
}
