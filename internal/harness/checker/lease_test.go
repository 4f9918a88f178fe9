package checker

import (
	"maps"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// checkCalls checks a history of calls that start at the given times, and a final listing of entries at finalVersion.
func checkCalls(calls map[time.Duration]*Operation, finalVersion uint64, entries ...kv.Entry) map[Rule]int {
	final := &Operation{Session: 1, Start: time.Hour, End: 2 * time.Hour, Request: Request{Kind: KindList, Prefix: "job/", IsFinal: true}}
	final.Token = kv.Token{Store: 1, Version: finalVersion}
	for _, entry := range entries {
		entry.Snapshot = final.Token
		final.Entries = append(final.Entries, entry)
	}
	history := History{Operations: []*Operation{final}}
	for start, call := range calls {
		call.Start, call.End = start, start+time.Millisecond
		history.Operations = append(history.Operations, call)
	}
	return Check(history, 0).ViolationCounts
}

func TestLeaseRules(t *testing.T) {
	read := func(version uint64, hasFirst, hasSecond bool) *Operation {
		token := kv.Token{Store: 1, Version: version}
		entries := []kv.Entry{{Found: hasFirst, Snapshot: token}, {Found: hasSecond, Snapshot: token}}
		return &Operation{Request: Request{Kind: KindLeaseRead, Lease: 1}, Response: NewReadResponse(entries)}
	}
	renew := func() *Operation { return &Operation{Request: Request{Kind: KindRenew, Lease: 1}} }
	for name, test := range map[string]struct {
		calls        map[time.Duration]*Operation
		finalVersion uint64
		expected     map[Rule]int
	}{
		"valid":                   {map[time.Duration]*Operation{9 * time.Second: renew(), 20 * time.Second: read(2, false, false)}, 2, nil},
		"early":                   {map[time.Duration]*Operation{9 * time.Second: renew(), 18 * time.Second: read(2, false, false)}, 2, map[Rule]int{RuleLeaseEarly: 1}},
		"partial":                 {map[time.Duration]*Operation{20 * time.Second: read(2, true, false)}, 2, map[Rule]int{RuleLeaseAtomic: 1}},
		"revived":                 {map[time.Duration]*Operation{20 * time.Second: read(2, false, false), time.Minute: renew()}, 2, map[Rule]int{RuleLeaseRevived: 1}},
		"renewal takes a version": {map[time.Duration]*Operation{9 * time.Second: renew()}, 3, map[Rule]int{RuleVersionGap: 1}},
	} {
		grant := kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationGrantLease, TTL: 10 * time.Second}}}
		test.calls[1] = &Operation{Request: Request{Kind: KindLeaseCommit, Txn: grant}, Response: Response{Token: kv.Token{Store: 1, Version: 1}}}
		if actual := checkCalls(test.calls, test.finalVersion); !maps.Equal(actual, test.expected) {
			t.Errorf("%s: the violations are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestWatchRules(t *testing.T) {
	workload := NewWorkload(WorkloadConfig{Prefix: "job/"})
	finalWrite := workload.BuildFinalWatchedWrite()
	written := kv.Entry{Key: finalWrite.Txn.Operations[0].Key, Value: []byte(markerValue), Found: true, ModifiedVersion: 1}
	for name, test := range map[string]struct {
		changes     []kv.Entry
		lastVersion uint64
		expected    map[Rule]int
	}{
		"valid":        {[]kv.Entry{written}, 1, nil},
		"lost change":  {nil, 1, map[Rule]int{RuleSnapshot: 2}},
		"out of order": {[]kv.Entry{written}, 0, map[Rule]int{RuleWatchOrder: 1, RuleSnapshot: 1}},
	} {
		mirror, token := workload.NewMirrors()[0], kv.Token{Store: 1, Version: 1}
		calls := map[time.Duration]*Operation{1: {Request: finalWrite, Response: Response{Token: token}}}
		calls[time.Second] = &Operation{Request: mirror.BuildRequest(), Response: mirror.ApplyBatch(token, true, test.changes)}
		token.Version = test.lastVersion
		calls[time.Minute] = &Operation{Request: mirror.BuildRequest(), Response: mirror.ApplyBatch(token, false, nil)}
		if actual := checkCalls(calls, 1, written); !maps.Equal(actual, test.expected) {
			t.Errorf("%s: the violations are %v, expected %v", name, actual, test.expected)
		}
	}
}
