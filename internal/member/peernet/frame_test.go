package peernet

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"holloway.example/rootcast/internal/member/base"
)

func TestAppendHeadAndDataDecodeAsTheMessage(t *testing.T) {
	var codec Codec
	entry := &raftpb.Entry{Term: new(uint64(2)), Index: new(uint64(300)), Type: raftpb.EntryConfChange.Enum(), Data: make([]byte, base.MaxEntryBytes)}
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{entry}, Commit: new(uint64(299))}
	sender := Freshness{CommitIndex: 299}
	decoded, decodedSender, err := codec.DecodeRaft(append(codec.encodeAppendHead(FrameRaft, message, sender), entry.GetData()...)[1:])
	if err != nil || decodedSender != sender || !proto.Equal(decoded, message) {
		t.Errorf("the decoded message differs from the original: sender %+v, error %v", decodedSender, err)
	}
	if fieldCount := entry.ProtoReflect().Descriptor().Fields().Len(); fieldCount != 4 {
		t.Errorf("an entry has %d fields, and encodeAppendHead encodes 4", fieldCount)
	}
}

func TestAnnouncementHasGenerationOnlyFromThisRelease(t *testing.T) {
	var codec Codec
	current := Announcement{Store: 9, Epoch: 4, AppliedIndex: 6, Generation: 1 << 53, IsCurrent: true}
	for encoded, expected := range map[string]Announcement{
		string(codec.Append(nil, &current)): current,
		// Release 0.8.0, after three forced recoveries, with a lineage.
		"\x09\x03\x04\x00\x06\x01\x08\x08\x02\x01\x00\x01": {Store: 9},
	} {
		var actual Announcement
		err := codec.Parse([]byte(encoded), &actual)
		if err != nil || actual.Store != expected.Store || actual.Generation != expected.Generation || actual.IsCurrent != expected.IsCurrent {
			t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
		}
	}
}
