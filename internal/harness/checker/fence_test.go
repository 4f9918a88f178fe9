package checker

import (
	"errors"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

// recordFence records a fence of size 1 that writes the marker "a".
func (s *script) recordFence(response Response) {
	txn := kv.Txn{Operations: []kv.Operation{buildPut("a", markerValue)}}
	s.recordCall(0, Request{Kind: KindBarrier, Barrier: Barrier{Name: "b", Size: 1}, Txn: txn}, response)
}

func TestFenceRules(t *testing.T) {
	runRuleCases(t, writeNothing, writeNothing, []ruleCase{
		{"writes precede the release", nil, func(s *script) {
			s.recordFence(Response{Token: buildToken(2)})
			s.recordFinal(2, buildMarker("a", 1))
		}},
		{"writes follow the release", []Rule{RuleBarrierToken}, func(s *script) {
			s.recordFence(Response{Token: buildToken(1)})
			s.recordFinal(2, buildMarker("a", 2))
		}},
		{"writes apply twice", []Rule{RuleAppliedTwice, RuleSnapshot}, func(s *script) {
			s.recordFence(Response{Token: buildToken(2)})
			s.recordFinal(2, buildEntry("a", "2", 1))
		}},
		{"reported writes are absent", []Rule{RuleLostWrite}, func(s *script) {
			s.recordFence(NewErrorResponse(errors.Join(kv.ErrBarrierAborted, kv.ErrWritesApplied)))
			s.recordCommit(0, "c", 1)
			s.recordFinal(1, buildMarker("c", 1))
		}},
		{"denied writes are present", []Rule{RuleRefusedWrite}, func(s *script) {
			s.recordFence(NewErrorResponse(kv.ErrUnavailable))
			s.recordFinal(1, buildMarker("a", 1))
		}},
		{"unknown writes are present", nil, func(s *script) {
			s.recordFence(NewErrorResponse(kv.ErrOutcomeUnknown))
			s.recordFinal(1, buildMarker("a", 1))
		}},
	})
}
