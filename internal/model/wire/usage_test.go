package wire

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

func TestPeekFirstKey(t *testing.T) {
	const timeout = time.Hour
	key, freshness := []byte("key"), Freshness{Mode: ModeMaxStaleness, Version: 1 << 60, Staleness: time.Minute}
	buildCommit := func(txn kv.Txn) Commit {
		return Commit{Timeout: timeout, Body: new(Codec).Append(nil, &CommitBody{RecentIndex: 1 << 40, Txn: txn})}
	}
	put := kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationAdd, Key: "key", TTL: time.Second}, {Key: "other"}}}
	for expected, messages := range map[string][]Message{
		"key": {
			&Read{Timeout: timeout, Freshness: freshness, Keys: [][]byte{key, nil}},
			&WaitKey{Timeout: timeout, Freshness: freshness, Key: key},
			&List{Timeout: timeout, Freshness: freshness, Prefix: key},
			&ReadValue{Timeout: timeout, Version: 1 << 60, Key: key},
			&Watch{Timeout: timeout, Target: kv.WatchTarget{Key: "key"}},
			&Arrive{Timeout: timeout, Name: "key"},
			new(buildCommit(put)),
			new(buildCommit(kv.Txn{Conditions: []kv.Condition{{Key: "key"}}})),
			&Fence{Commit: buildCommit(put), Name: "barrier"},
		},
		"": {&Read{Timeout: timeout}, new(buildCommit(kv.Txn{})), &Status{Timeout: timeout}, &Withdraw{}},
	} {
		for _, message := range messages {
			body := new(Codec).Append(nil, message)
			if actual, exists := PeekFirstKey(message.Type(), body); actual != expected || exists != (expected != "") {
				t.Errorf("%T has first key %q, %t; expected %q", message, actual, exists, expected)
			}
			for size := range body {
				if actual, exists := PeekFirstKey(message.Type(), body[:size]); exists && actual != expected {
					t.Errorf("%d bytes of %T have first key %q", size, message, actual)
				}
			}
		}
	}
}

func TestSurveyReportHasReleasesAtOldestRevision(t *testing.T) {
	var codec Codec
	report := &SurveyReport{Results: []SurveyResult{{Name: "a"}, {Name: "b", Release: "0.9.0"}}}
	var decoded SurveyReport
	if err := codec.Parse(codec.Append(nil, report.LimitToRevision(OldestRevision)), &decoded); err != nil || decoded.Results[1].Release != "0.9.0" {
		t.Errorf("decoded %+v, %v", decoded, err)
	}
}
