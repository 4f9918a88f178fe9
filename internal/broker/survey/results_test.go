package survey

import (
	"slices"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestSurveySumsHopsAndListsTheWorstFirst(t *testing.T) {
	s := &survey{results: surveyResults{
		topology: Topology{PreferredParents: map[string]string{
			"relay": "kv1", "leaf": "relay", "paused": "relay", "killed": "relay",
		}},
		brokers: map[string]wire.SurveyResult{},
	}}
	for _, result := range []wire.SurveyResult{
		{Name: "relay", Parent: "kv1", State: wire.SurveyQueried},
		{Name: "relay", Parent: "kv1", State: wire.SurveyAnswered, Version: 8, VersionLag: 2, RoundTripMicroseconds: 250_000, Release: "0.9.0"},
		{Name: "paused", Parent: "relay", State: wire.SurveyQueried},
		{Name: "leaf", Parent: "relay", State: wire.SurveyAnswered, Version: 5, VersionLag: 3, RoundTripMicroseconds: 500_000},
		// The leaf also has a connection to a parent that it is trying.
		{Name: "leaf", Parent: "kv1", State: wire.SurveyQueried},
		{Name: "unlisted", Parent: "kv1", State: wire.SurveyAnswered, Version: 10},
	} {
		s.addResult(result)
	}
	expected := []kv.BrokerStatus{
		{Name: "paused", Parent: "relay", State: kv.BrokerSilent},
		{Name: "killed", Parent: "relay", State: kv.BrokerMissing},
		{Name: "leaf", Parent: "relay", State: kv.BrokerOK, Release: kv.UnknownRelease, Version: 5, VersionLag: 5, RoundTripSeconds: 0.75, HopSeconds: 0.5, SiblingHopSeconds: 0.5},
		{Name: "relay", Parent: "kv1", State: kv.BrokerOK, Release: "0.9.0", Version: 8, VersionLag: 2, RoundTripSeconds: 0.25, HopSeconds: 0.25, IsSlow: true},
		{Name: "unlisted", Parent: "kv1", State: kv.BrokerOK, Release: kv.UnknownRelease, Version: 10},
	}
	if actual := s.results.summarize().Brokers; !slices.Equal(actual, expected) || s.silentCount != 1 {
		t.Errorf("the survey awaits %d brokers and lists %+v, expected 1 and %+v", s.silentCount, actual, expected)
	}
}

func TestSurveyComparesTheLeastRoundTripWithSiblings(t *testing.T) {
	s := &survey{results: surveyResults{brokers: map[string]wire.SurveyResult{}}}
	addAnswers := func(name, parent string, milliseconds ...uint64) {
		for _, roundTrip := range milliseconds {
			s.addResult(wire.SurveyResult{Name: name, Parent: parent, State: wire.SurveyQueried})
			s.addResult(wire.SurveyResult{Name: name, Parent: parent, State: wire.SurveyAnswered, RoundTripMicroseconds: 1000 * roundTrip})
		}
	}
	addAnswers("relay", "kv1", 1)
	addAnswers("leaf", "relay", 1)
	addAnswers("outlier", "relay", 40, 1, 40)
	addAnswers("within-margin", "relay", 3)
	addAnswers("slow-leaf", "relay", 9, 8, 9)
	addAnswers("slow-relay", "kv2", 20)
	addAnswers("child1", "slow-relay", 20)
	addAnswers("child2", "slow-relay", 22)
	var names []string
	for _, status := range s.results.summarize().Brokers {
		if status.IsSlow {
			names = append(names, status.Name)
		}
	}
	if expected := []string{"slow-relay", "slow-leaf"}; !slices.Equal(names, expected) || s.silentCount != 0 {
		t.Errorf("the slow brokers are %q and %d are silent, expected %q and 0", names, s.silentCount, expected)
	}
}
