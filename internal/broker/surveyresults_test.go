package broker

import (
	"slices"
	"testing"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

func TestSurveySumsHopsAndListsTheWorstFirst(t *testing.T) {
	s := &survey{results: surveyResults{
		topology: Topology{PreferredParents: map[string]string{
			"relay": "kv1", "leaf": "relay", "paused": "relay", "killed": "relay", "old": "kv1", "hidden": "old", "deep": "hidden",
		}},
		brokers: map[string]wire.ProbeResult{},
	}}
	for _, result := range []wire.ProbeResult{
		{Name: "relay", Parent: "kv1", State: wire.ProbeSent},
		{Name: "old", Parent: "kv1", State: wire.ProbeUnsupported},
		{Name: "relay", Parent: "kv1", State: wire.ProbeAnswered, Version: 8, VersionLag: 2, RoundTripMicroseconds: 250_000},
		{Name: "paused", Parent: "relay", State: wire.ProbeSent},
		{Name: "leaf", Parent: "relay", State: wire.ProbeAnswered, Version: 5, VersionLag: 3, RoundTripMicroseconds: 500_000},
		// The leaf also has a connection to a parent that it is trying.
		{Name: "leaf", Parent: "kv1", State: wire.ProbeSent},
		{Name: "unlisted", Parent: "kv1", State: wire.ProbeAnswered, Version: 10},
	} {
		s.addResult(result)
	}
	expected := []kv.BrokerStatus{
		{Name: "paused", Parent: "relay", State: kv.BrokerSilent},
		{Name: "killed", Parent: "relay", State: kv.BrokerMissing},
		{Name: "deep", Parent: "hidden", State: kv.BrokerUnknown},
		{Name: "hidden", Parent: "old", State: kv.BrokerUnknown},
		{Name: "old", Parent: "kv1", State: kv.BrokerUnknown},
		{Name: "leaf", Parent: "relay", State: kv.BrokerOK, Version: 5, VersionLag: 5, RoundTripSeconds: 0.75},
		{Name: "relay", Parent: "kv1", State: kv.BrokerOK, Version: 8, VersionLag: 2, RoundTripSeconds: 0.25},
		{Name: "unlisted", Parent: "kv1", State: kv.BrokerOK, Version: 10},
	}
	if actual := s.results.summarize().Brokers; !slices.Equal(actual, expected) || s.silentCount != 1 {
		t.Errorf("the survey awaits %d brokers and lists %+v, expected 1 and %+v", s.silentCount, actual, expected)
	}
}
