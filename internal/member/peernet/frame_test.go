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
	decoded, decodedSender, err := codec.DecodeRaft(append(codec.encodeAppendHead(message, sender), entry.GetData()...)[1:])
	if err != nil || decodedSender != sender || !proto.Equal(decoded, message) {
		t.Errorf("the decoded message differs from the original: sender %+v, error %v", decodedSender, err)
	}
	if fieldCount := entry.ProtoReflect().Descriptor().Fields().Len(); fieldCount != 4 {
		t.Errorf("an entry has %d fields, and encodeAppendHead encodes 4", fieldCount)
	}
}
