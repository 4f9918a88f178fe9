package broker_test

import (
	"encoding/json"
	"testing"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/survey"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// requireHealthySurvey starts the broker "local", whose cluster file has only the member "first", and surveys it and the broker "other".
func (w *testWorld) requireHealthySurvey() {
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
	if err := json.Unmarshal(reply.JSON, &result); err != nil || len(result.Brokers) != 2 || result.Brokers[0].State != kv.BrokerOK {
		w.t.Errorf("the survey is %s (%v), expected 2 brokers with state %s", reply.JSON, err, kv.BrokerOK)
	}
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
