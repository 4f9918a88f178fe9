package wire

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/usage"
)

func makeSamples() []Layout {
	key, item := []byte("key"), kv.Item{Version: 7, Size: 5, Data: []byte("value")}
	head := Head{Root: Root{Version: 9, Hash: Hash{1}}, LogIndex: 4, QuorumAge: time.Second, Leader: "member1"}
	freshness := Freshness{Mode: ModeMaxStaleness, Version: 1 << 60, Staleness: time.Minute}
	missing := Missing{Count: 2, Ranks: []uint32{1, 300}}
	return []Layout{
		&Hello{Protocol: ProtocolVersion, Subscribe: true, Since: kv.Token{Store: 3, Version: 8}},
		&Welcome{Store: 3, Head: head},
		&Announce{Head: head, Changes: Changes{From: 8, Keys: key, Directories: key}},
		&Error{Cause: kv.Error{Code: kv.CodeNotFresh, Message: "message"}},
		&Read{Timeout: time.Second, Freshness: freshness, Keys: [][]byte{key, key}},
		&Read{Freshness: Freshness{Mode: ModeExact, IsTransient: true, Version: 9}, Keys: [][]byte{key}},
		&ReadReply{Version: 9, Items: []kv.Item{item}},
		&WaitKey{Timeout: time.Second, Freshness: freshness, Key: key},
		&List{Timeout: time.Second, Prefix: key, Start: key, OneLevel: true, KeysOnly: true},
		&ListReply{Version: 9, Entries: []ListEntry{{key, item}}, Next: key},
		&ReadValue{Timeout: time.Second, Version: 9, Key: key, Manifest: Hash{2}, Offset: 1 << 20},
		&ValueReply{Data: key},
		&CountReply{Version: 7, KeyCount: 1 << 40},
		&Pin{Timeout: time.Second, Version: 9},
		&PinReply{Root: head.Root},
		&Reserve{Timeout: time.Second, User: 7, Prefixes: []string{"job/"}, Count: 300, MaxDelay: time.Second, IsLarge: true}, &ReserveReply{Count: 3, Delay: time.Microsecond, Interval: 1500},
		&GrantUsers{Users: []uint32{7, 1001}},
		&Receipt{},
		&Unpin{Version: 9},
		&Fetch{Timeout: time.Second, Version: 9, Locators: []Locator{{Hash{3}, key}}, ReadAheadBytes: 1},
		&FetchReply{Nodes: [][]byte{key}},
		&Commit{Timeout: time.Second, Body: key},
		&CommitBody{ID: CommitID{[16]byte{4}, 5}, RecentIndex: 6, Txn: kv.Txn{
			Conditions: []kv.Condition{{Kind: kv.ConditionValueEquals, Key: "key", Version: 1, Value: key}},
			Operations: []kv.Operation{{Kind: kv.OperationAdd, Key: "key", Value: key, Delta: -1 << 63}},
		}},
		&CommitReply{Result: kv.CodeConditionFailed, Message: "message", Version: 9, LogIndex: 4, FailedCondition: 1, Results: []int64{-1}},
		&ReadIndex{Timeout: time.Second, Barrier: "barrier", ListMissing: true},
		&ReadIndexReply{Version: 9, Round: 2, Missing: missing},
		&Arrive{Timeout: time.Second, Name: "barrier", Round: 2, Size: 400, Ranks: missing.Ranks},
		&ArrivalSets{Timeout: time.Second, Name: "barrier", Round: 2, Size: 400, ArrivalSets: []ArrivalSet{
			{ID: 1 << 60, Epoch: 3, TTL: time.Second, IsProvisional: true, IsConfirmed: true, Callers: []Caller{NewCaller(399, 7)}},
		}},
		&ArriveReply{Outcome: BarrierTimedOut, Version: 9, Size: 400, Missing: missing},
		&PolicyDelta{kv.GrantDelta{Version: 9, Removed: []kv.Grant{{User: 1, Prefix: "a/"}}, Added: []kv.Grant{{User: 2, Prefix: "b/", IsWritable: true}}}},
		&PolicyChanges{{Kind: kv.ChangeSetQuota, User: 1, Prefix: key, Bytes: 1 << 40}},
		&Status{Timeout: time.Second},
		&StatusReply{JSON: key},
		&UsageQuery{Window: time.Second, Prefix: "a/", Depth: 2, Order: usage.SentBytes, User: usage.SeveralUsers},
		&UsageReport{IsFinal: true, Report: usage.Report{
			Keys:  usage.Summary{Rows: []usage.Row{{Name: "a/", Counts: usage.Counts{1, 2, 3, 4}, User: 5, BrokerCount: 6, BusiestBroker: "b", BusiestCount: 7}}},
			Users: usage.Summary{Total: usage.Counts{1, 2, 3, 4}, MaxError: 5}, AnsweredBrokers: []string{"b"},
		}},
		&ListWaits{Timeout: time.Second, Prefix: "a/"},
	}
}

func TestLayoutsRoundTripAndRejectTruncation(t *testing.T) {
	var codec Codec
	for index, sample := range makeSamples() {
		encoded := codec.Append(nil, sample)
		decoded := makeSamples()[index]
		reflect.ValueOf(decoded).Elem().SetZero()
		if err := codec.Parse(encoded, decoded); err != nil || !reflect.DeepEqual(decoded, sample) {
			t.Errorf("%+v decoded as %+v, %v", sample, decoded, err)
		}
		for size := range encoded {
			if codec.Parse(encoded[:size], decoded) == nil {
				t.Errorf("%T accepts %d of its %d bytes", sample, size, len(encoded))
			}
		}
		if codec.Parse(append(encoded, 0), decoded) == nil {
			t.Errorf("%T accepts a trailing byte", sample)
		}
	}
}

func TestLogTimesAreOptional(t *testing.T) {
	var codec Codec
	for _, build := range []func(time.Duration) Message{
		func(logTime time.Duration) Message { return &ReadIndexReply{LogTime: logTime} },
		func(logTime time.Duration) Message {
			return &ReadIndexReply{Outcome: BarrierReleased, LogTime: logTime}
		},
		func(logTime time.Duration) Message { return &ArriveReply{LogTime: logTime} },
		func(logTime time.Duration) Message {
			return &ArrivalSets{ArrivalSets: []ArrivalSet{{}, {LogTime: logTime}}}
		},
	} {
		decoded := build(0)
		for _, sample := range []Message{build(time.Hour + 1), build(0)} {
			if err := codec.Parse(codec.Append(nil, sample), decoded); err != nil || !reflect.DeepEqual(decoded, sample) {
				t.Errorf("%+v decoded as %+v, %v", sample, decoded, err)
			}
		}
	}
}

func TestListRangeIsOptional(t *testing.T) {
	var codec Codec
	var decoded List
	plain := string(codec.Append(nil, &List{}))
	for trailer, sample := range map[string]List{"": {}, "\x01e\x00": {End: []byte("e")}, "\x00\x01": {IsReverse: true}, "\x00\x02": {IsCount: true}} {
		encoded := codec.Append(nil, &sample)
		if err := codec.Parse(encoded, &decoded); err != nil || string(encoded) != plain+trailer || string(codec.Append(nil, &decoded)) != plain+trailer {
			t.Errorf("%+v is encoded as %q and decoded as %+v, %v", sample, encoded, decoded, err)
		}
	}
}

func TestPinFieldsAreOptional(t *testing.T) {
	var codec Codec
	for trailer, sample := range map[string]Pin{"": {}, "\x07": {User: 7}, "\x00\x01": {IsTransient: true}, "\x07\x01": {User: 7, IsTransient: true}, "\x00\x02": {IsReleased: true}} {
		encoded, decoded := codec.Append(nil, &sample), Pin{User: 1, IsTransient: true}
		if err := codec.Parse(encoded, &decoded); err != nil || decoded != sample || string(encoded) != "\x00\x00"+trailer {
			t.Errorf("%+v was encoded as %x and decoded as %+v, %v; expected the trailer %x", sample, encoded, decoded, err, trailer)
		}
	}
}

func FuzzParse(f *testing.F) {
	var codec Codec
	for index, sample := range makeSamples() {
		f.Add(uint8(index), codec.Append(nil, sample))
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) {
		var codec Codec
		samples := makeSamples()
		value := samples[int(index)%len(samples)]
		if codec.Parse(input, value) != nil {
			return
		}
		canonical := codec.Append(nil, value)
		if err := codec.Parse(canonical, value); err != nil || !bytes.Equal(codec.Append(nil, value), canonical) {
			t.Fatalf("%x does not survive a round trip as %T: %v", input, value, err)
		}
	})
}
