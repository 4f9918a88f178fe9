package checker

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

// recordPlainRead records one GET of "k" for each value. The empty value stands for an absent key.
func (s *script) recordPlainRead(session SessionID, values ...string) *Operation {
	request, response := Request{Kind: KindPlainRead}, Response{}
	for _, value := range values {
		request.Keys = append(request.Keys, "k")
		response.Entries = append(response.Entries, kv.Entry{Key: "k", Value: []byte(value), Found: value != ""})
	}
	return s.recordCall(session, request, response)
}

func TestPlainReadRules(t *testing.T) {
	// Session 1 starts at version 1, and session 0 then writes versions 2 and 3.
	prepare := func(s *script) {
		s.recordCommit(1, "a", 1, buildPut("k", "one"))
		s.recordCommit(0, "b", 2, buildPut("k", "two"))
		s.recordCommit(0, "c", 3, buildPut("k", "three"))
	}
	finish := func(s *script) {
		s.recordCommit(0, "d", 4, buildPut("k", "four"))
		s.recordFinal(4, buildMarker("a", 1), buildMarker("b", 2), buildMarker("c", 3), buildMarker("d", 4), buildEntry("k", "four", 4))
	}
	rejected := []Rule{RulePlainRead}
	runRuleCases(t, prepare, finish, []ruleCase{
		{"stale but ordered", nil, func(s *script) {
			s.recordPlainRead(1, "one", "one", "two")
			s.recordPlainRead(1, "two")
			s.recordRead(1, Freshness{}, 2, buildEntry("k", "two", 2))
			s.recordPlainRead(1, "three")
		}},
		{"value never written", rejected, func(s *script) { s.recordPlainRead(1, "other") }},
		{"value written later", rejected, func(s *script) { s.recordPlainRead(1, "four") }},
		{"missing reply", rejected, func(s *script) { s.recordPlainRead(1, "one").Entries = nil }},
		{"older than the session's write", rejected, func(s *script) { s.recordPlainRead(1, "") }},
		{"stale first read", rejected, func(s *script) { s.recordPlainRead(2, "two") }},
		{"older than the pipeline's previous GET", rejected, func(s *script) { s.recordPlainRead(1, "two", "one") }},
		{"older than the previous plain read", rejected, func(s *script) {
			s.recordPlainRead(1, "three")
			s.recordPlainRead(1, "two")
		}},
		{"older than the previous read", rejected, func(s *script) {
			s.recordRead(1, eventual, 3, buildEntry("k", "three", 3))
			s.recordPlainRead(1, "two")
		}},
		{"read older than the previous plain read", []Rule{RuleSession}, func(s *script) {
			s.recordPlainRead(1, "three")
			s.recordRead(1, Freshness{}, 2, buildEntry("k", "two", 2))
		}},
	})
}
