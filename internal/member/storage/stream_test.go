package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func encodeStream(t testing.TB, info CheckpointInfo, records [][]byte) []byte {
	var output bytes.Buffer
	w, err := NewStreamWriter(&output, info)
	requireNoError(t, err)
	requireNoError(t, errors.Join(exportRecords(records)(w.Add), w.Finish()))
	return output.Bytes()
}

func decodeStream(content []byte) (CheckpointInfo, [][]byte, error) {
	r, err := NewStreamReader(bytes.NewReader(content))
	if err != nil {
		return CheckpointInfo{}, nil, err
	}
	records, err := readRecords(r.Next)
	return r.Info, records, err
}

func TestStreamRoundTrip(t *testing.T) {
	info := newInfo(9, 3)
	info.Extra = []byte("membership")
	info.Metadata.ConfState = &raftpb.ConfState{
		Voters: []uint64{1, 2}, Learners: []uint64{3}, VotersOutgoing: []uint64{4}, LearnersNext: []uint64{5}, AutoLeave: new(true),
	}
	for _, records := range [][][]byte{nil, {{}}, {{1}, make([]byte, 2*syncStepBytes), {}, make([]byte, syncStepBytes)}} {
		actualInfo, actual, err := decodeStream(encodeStream(t, info, records))
		requireNoError(t, err)
		if !proto.Equal(actualInfo.Metadata, info.Metadata) || !bytes.Equal(actualInfo.Extra, info.Extra) ||
			!slices.EqualFunc(actual, records, bytes.Equal) {
			t.Fatalf("decoded %v and %d records, expected %v and %d", actualInfo, len(actual), info, len(records))
		}
	}
}

func TestStreamDetectsMissingOrRepeatedBlock(t *testing.T) {
	record := make([]byte, syncStepBytes)
	content := encodeStream(t, newInfo(1, 1), [][]byte{record, record})
	for start := 0; start < len(content); {
		end := start + blockHeaderBytes + int(binary.LittleEndian.Uint32(content[start:]))
		_, _, err := decodeStream(slices.Concat(content[:start], content[end:]))
		requireError(t, err, ErrCorrupt)
		if end < len(content) {
			_, _, err = decodeStream(slices.Concat(content[:end], content[start:]))
			requireError(t, err, ErrCorrupt)
		}
		start = end
	}
}

func FuzzStreamReader(f *testing.F) {
	f.Add(encodeStream(f, newInfo(1, 1), [][]byte{[]byte("record")}))
	f.Add([]byte("not a checkpoint"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, _, err := decodeStream(content); err != nil && !errors.Is(err, ErrNewerFormat) {
			requireError(t, err, ErrCorrupt)
		}
	})
}
