package checker

import (
	"bytes"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// recordAllgather records a call of size 2. gathered has the values separated by spaces, and is empty for a failure.
func (s *script) recordAllgather(rank int, contribution, gathered string, version uint64) *Operation {
	response := Response{Token: buildToken(version), Gathered: bytes.Fields([]byte(gathered))}
	if gathered == "" {
		response = NewErrorResponse(kv.ErrBarrierAborted)
	}
	return s.recordCall(SessionID(rank), Request{Kind: KindBarrier, Barrier: Barrier{"g", rank, 2}, Contribution: []byte(contribution)}, response)
}

func TestAllgatherRules(t *testing.T) {
	prepare := func(s *script) {
		s.recordCommit(1, "m", 1)
		s.now += time.Millisecond
	}
	runRuleCases(t, prepare, func(s *script) { s.recordFinal(5, buildMarker("m", 1)) }, []ruleCase{
		{"a call resumes a failed one", nil, func(s *script) {
			s.recordAllgather(0, "a", "", 0)
			s.recordAllgather(1, "x", "a x", 4)
			s.recordAllgather(0, "b", "a x", 4)
		}},
		{"a value is missing", []Rule{RuleAllgather}, func(s *script) { s.recordAllgather(0, "a", "a", 4) }},
		{"ranks are swapped", []Rule{RuleAllgather}, func(s *script) {
			s.recordAllgather(0, "a", "x a", 4)
			s.recordAllgather(1, "x", "x a", 4)
		}},
		{"a value counts in two rounds", []Rule{RuleAllgather}, func(s *script) {
			s.recordAllgather(0, "a", "", 0)
			s.recordAllgather(1, "x", "a x", 4)
			s.recordAllgather(1, "y", "a y", 5)
		}},
		{"a call returns the previous round", []Rule{RuleAllgather}, func(s *script) {
			s.recordAllgather(1, "x", "", 0)
			s.recordAllgather(0, "a", "a x", 4)
			s.recordAllgather(0, "b", "a x", 4)
		}},
		{"a call returns before the other began", []Rule{RuleBarrierEarly}, func(s *script) {
			s.recordAllgather(0, "a", "a x", 4)
			s.now += time.Millisecond
			s.recordAllgather(1, "x", "a x", 4)
		}},
		{"the token precedes a rank's write", []Rule{RuleBarrierToken}, func(s *script) {
			s.recordAllgather(1, "x", "", 0)
			s.recordAllgather(0, "a", "a x", 1)
		}},
	})
}

// A round of two ranks takes the versions 2 to 5.
func TestAllgatherExplainsOnlyItsOwnVersions(t *testing.T) {
	prepare := func(s *script) {
		s.recordCommit(1, "m", 1)
		s.now += time.Millisecond
		first := s.recordAllgather(0, "a", "a x", 4)
		first.End = s.recordAllgather(1, "x", "a x", 4).End
	}
	runRuleCases(t, prepare, func(*script) {}, []ruleCase{
		{"no gap", nil, func(s *script) { s.recordFinal(5, buildMarker("m", 1)) }},
		{"one more version", []Rule{RuleVersionGap}, func(s *script) { s.recordFinal(6, buildMarker("m", 1)) }},
	})
}
