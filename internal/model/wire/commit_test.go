package wire

import (
	"bytes"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

func FuzzValidateCommit(f *testing.F) {
	for _, operation := range []kv.Operation{
		{Kind: kv.OperationPut, Key: "key", Value: []byte("value"), TTL: time.Minute},
		{Kind: kv.OperationPut, Key: "key", ReportsSize: true},
		{Kind: kv.OperationDeletePrefix, Key: "job/1/"},
		{Kind: kv.OperationAdd, Delta: 1},
		{Kind: kv.OperationPutIfAbsent, Key: "key", Lease: 4},
	} {
		for user := range uint32(2) {
			f.Add(new(Codec).Append(nil, &CommitBody{RecentIndex: 5, User: user, Txn: kv.Txn{
				Conditions: []kv.Condition{{Kind: kv.NewestConditionKind, Key: "key", Version: 3}},
				Operations: []kv.Operation{operation, {Kind: kv.OperationDelete, Key: "other"}},
			}}))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var body CommitBody
		expected := kv.CodeInvalidArgument
		if new(Codec).Parse(input, &body) == nil && body.User == 0 {
			expected = kv.CodeOf(body.Txn.Validate())
		}
		if recentIndex, err := ValidateCommit(input); kv.CodeOf(err) != expected || err == nil && recentIndex != body.RecentIndex {
			t.Fatalf("ValidateCommit(%x) returned %d and %v, expected %d and code %d", input, recentIndex, err, body.RecentIndex, expected)
		}
	})
}

func TestQuotaMarkerHasTheEncodingOfEarlierReleases(t *testing.T) {
	encodeTxn := func(txn kv.Txn) []byte { return new(Codec).Append(nil, &CommitBody{Txn: txn}) }
	put, add := kv.Operation{Kind: kv.OperationPut, Key: "key"}, kv.Operation{Kind: kv.OperationAdd, Key: "key", Delta: 1}
	markedPut, markedAdd := put, add
	markedPut.Delta, markedAdd.Value = -0x51554f5441, []byte("QUOTA")
	for _, pair := range [][2]kv.Operation{{put, markedPut}, {add, markedAdd}} {
		operations := []kv.Operation{pair[0], put}
		actual := encodeTxn(kv.Txn{Operations: operations, ChecksQuotasStepwise: true})
		if expected := encodeTxn(kv.Txn{Operations: []kv.Operation{pair[1], put}}); !bytes.Equal(actual, expected) {
			t.Errorf("the encoding is %x, expected %x", actual, expected)
		}
		if hasQuotaMarker(&operations[0]) {
			t.Errorf("encoding changed the caller's operation to %+v", operations[0])
		}
	}
}

func TestMergedWritesCountOnceEach(t *testing.T) {
	put, add := kv.Operation{Kind: kv.OperationPut, Key: "key"}, kv.Operation{Kind: kv.OperationAdd, Key: "key", Delta: 3}
	for _, second := range []kv.Operation{put, add} {
		for writeCount, expected := range map[int]int{0: 4, 1: 1, 2: 2, 4: 4, 5: 4} {
			txn := kv.Txn{Operations: []kv.Operation{put, second, put, put}, ChecksQuotasStepwise: true, WriteCount: writeCount}
			body := new(Codec).Append(nil, &CommitBody{Txn: txn})
			if _, err := ValidateCommit(body); err != nil || MeasureCommit(body).CallCount != expected {
				t.Errorf("WriteCount %d counts as %d calls with error %v, expected %d", writeCount, MeasureCommit(body).CallCount, err, expected)
			}
		}
	}
}
