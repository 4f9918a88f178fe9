package ledger

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
)

func checkSpans(spans []Span, unknownWrites ...keyspace.WriteID) (err error) {
	checked := New(0)
	for _, write := range unknownWrites {
		checked.AddUnknownWrite(write)
	}
	for _, span := range spans {
		err = errors.Join(err, checked.Add(span))
	}
	for span := range checked.Spans() {
		err = errors.Join(err, checked.Verify(span))
	}
	return err
}

// The model is a table of the last write of each key at each version.
func TestLedgerAgreesWithAModelInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const keyCount = 3
		writtenKeys := rapid.SliceOfN(rapid.IntRange(0, keyCount-1), 1, 20).Draw(t, "writtenKeys")
		var writes []Span
		lastWrites := make([][keyCount]Span, len(writtenKeys)+1)
		for index, key := range writtenKeys {
			version := uint64(index + 1)
			write := Span{Key: keyspace.Key(key), Write: keyspace.WriteID(100 + index), From: version, To: version, IsAcknowledged: true}
			writes, lastWrites[version] = append(writes, write), lastWrites[version-1]
			lastWrites[version][key] = write
		}
		spans, isCorrect := slices.Clone(writes), true
		for range rapid.IntRange(0, 10).Draw(t, "readCount") {
			snapshot := rapid.IntRange(1, len(writes)).Draw(t, "snapshot")
			expected := lastWrites[snapshot][rapid.SampledFrom(writtenKeys[:snapshot]).Draw(t, "key")]
			read := Span{Key: expected.Key, Write: expected.Write, From: expected.From, To: uint64(snapshot)}
			if rapid.IntRange(0, 9).Draw(t, "corruption") == 0 {
				read.Write = rapid.SampledFrom(writes).Draw(t, "write").Write
				read.From = rapid.SampledFrom(writes[:snapshot]).Draw(t, "from").From
			}
			spans, isCorrect = append(spans, read), isCorrect && read.Write == expected.Write && read.From == expected.From
		}
		if err := checkSpans(rapid.Permutation(spans).Draw(t, "order")); (err == nil) != isCorrect {
			t.Fatalf("the history is correct: %t, but the ledger returned: %v", isCorrect, err)
		}
	})
}

func TestCursorDoesNotChangeTheResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected, actual, cursor := New(0), New(0), &Cursor{}
		for range 60 {
			from := rapid.Uint64Range(1, 40).Draw(t, "from")
			span := Span{
				Key: keyspace.Key(rapid.IntRange(0, 1).Draw(t, "key")), Write: keyspace.WriteID(rapid.IntRange(1, 2).Draw(t, "write")),
				From: from, To: from + rapid.Uint64Range(0, 2).Draw(t, "length"), IsAcknowledged: rapid.Bool().Draw(t, "isAcknowledged"),
			}
			if actualErr, expectedErr := actual.AddAt(cursor, span), expected.Add(span); (actualErr == nil) != (expectedErr == nil) {
				t.Fatalf("AddAt returned %v for %s, expected %v", actualErr, span, expectedErr)
			}
		}
		if actualSpans, expectedSpans := slices.Collect(actual.Spans()), slices.Collect(expected.Spans()); !slices.Equal(actualSpans, expectedSpans) {
			t.Fatalf("the spans are %v, expected %v", actualSpans, expectedSpans)
		}
	})
}

func TestUnacknowledgedWriteIsAllowedOnlyIfItsOutcomeIsUnknown(t *testing.T) {
	read := []Span{{Key: 1, Write: 9, From: 5, To: 7}}
	if err := checkSpans(read, 9); err != nil {
		t.Errorf("write of unknown outcome: %v", err)
	}
	if checkSpans(read) == nil {
		t.Error("a write that was not applied was visible, and the ledger returned no error")
	}
	if checkSpans(append(read, Span{Key: 1, Write: 9, From: 3, To: 3, IsAcknowledged: true})) == nil {
		t.Error("a write was applied twice, and the ledger returned no error")
	}
}

func TestRemoveVerifiesAndFreesAKey(t *testing.T) {
	checked := New(0)
	for round := range uint64(100) {
		err := errors.Join(
			checked.Add(Span{Key: 1, Write: 1, From: 1, To: 1, IsAcknowledged: true}),
			checked.Add(Span{Key: 1, Write: 2, From: 2, To: 2, IsAcknowledged: round%2 == 0}),
		)
		if err != nil {
			t.Fatal(err)
		}
		if err := checked.Remove(1); (err == nil) != (round%2 == 0) {
			t.Fatalf("Remove returned %v in round %d", err, round)
		}
	}
	if remaining := slices.Collect(checked.Spans()); len(remaining) > 0 {
		t.Errorf("spans remain: %v", remaining)
	}
	used := checked.lockShard(1)
	defer used.mutex.Unlock()
	if len(used.olderRecords) != 1 {
		t.Errorf("the shard has %d older records, expected 1 that is reused", len(used.olderRecords))
	}
}

func TestTableAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual table
		expected := map[keyspace.Key]uint64{}
		for step, key := range rapid.SliceOfN(rapid.Uint64Range(0, 40), 50, 500).Draw(t, "keys") {
			toggled := keyspace.Key(key)
			if reserved := actual.reserveSlot(toggled); reserved.newest.from != expected[toggled] {
				t.Fatalf("key %d has version %d, expected %d", key, reserved.newest.from, expected[toggled])
			} else if reserved.isEmpty() {
				reserved.newest.from, expected[toggled] = uint64(step+1), uint64(step+1)
			} else {
				actual.removeSlot(actual.findIndex(toggled))
				delete(expected, toggled)
			}
			if int(actual.keyCount) != len(expected) {
				t.Fatalf("keyCount is %d, expected %d", actual.keyCount, len(expected))
			}
		}
	})
}

func TestReserveKeepsTheSpans(t *testing.T) {
	const keyCount = 1000
	l := New(0)
	for _, reservedCount := range []int{0, 100 * keyCount} {
		l.Reserve(reservedCount)
		for index := range keyCount {
			err := l.Add(Span{Key: keyspace.NewKey(keyspace.KindData, index), Write: keyspace.WriteID(reservedCount), From: 1, To: 2})
			if isConflict := reservedCount > 0; (err != nil) != isConflict {
				t.Fatalf("Add of key %d returned %v, expected a conflict: %t", index, err, isConflict)
			}
		}
	}
}
