package member

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"holloway.example/rootcast/internal/event"
)

// A large entry is sent and received without a copy, since each one delays heartbeats and every later
// commit (journal/slow-corners.md). The encoding is ordinary Protocol Buffers, whose fields have no fixed order.

// The numbers of raftpb.Message.Entries and raftpb.Entry.Data.
const entriesField, dataField protowire.Number = 7, 4

// sendRaft sends a raftMessage on a connected link. Raft puts a large entry in a message of its own.
func (l *link) sendRaft(codec *frameCodec, message *raftpb.Message, sender freshness) {
	entries := message.GetEntries()
	if len(entries) != 1 || len(entries[0].GetData()) <= event.MaxCopiedFrameBytes {
		l.send(l.replica.consensus.abridgeAppend(l.peer, codec.encodeRaft(frameRaft, message, sender), entries))
		return
	}
	head, data := codec.encodeRaftHead(message, sender), entries[0].GetData()
	l.bytesSincePing += len(head) + len(data)
	l.conn.SendParts(head, data, nil)
}

// encodeRaftHead returns the frame of a message with one entry, up to that entry's data.
func (f *frameCodec) encodeRaftHead(message *raftpb.Message, sender freshness) []byte {
	// The entry is shared with other goroutines, and the message is not.
	entries := message.Entries
	message.Entries = nil
	messageHead, err := proto.Marshal(message)
	mustSucceed(err)
	message.Entries = entries
	entryHead, err := proto.Marshal(&raftpb.Entry{Term: entries[0].Term, Index: entries[0].Index, Type: entries[0].Type})
	mustSucceed(err)

	dataBytes := len(entries[0].GetData())
	entryHead = appendFieldHead(entryHead, dataField, dataBytes)
	messageHead = append(appendFieldHead(messageHead, entriesField, len(entryHead)+dataBytes), entryHead...)
	return append(binary.AppendUvarint(f.encode(frameRaft, &sender), uint64(len(messageHead)+dataBytes)), messageHead...)
}

func appendFieldHead(buffer []byte, number protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(size))
}

// unmarshalShared is proto.Unmarshal, except that the entries' data aliases encoded.
func unmarshalShared(encoded []byte, message *raftpb.Message) error {
	encodedEntries, err := unmarshalExcept(encoded, entriesField, message)
	for index := 0; index < len(encodedEntries) && err == nil; index++ {
		entry := new(raftpb.Entry)
		var values [][]byte
		if values, err = unmarshalExcept(encodedEntries[index], dataField, entry); len(values) > 0 {
			entry.Data = values[len(values)-1]
		}
		message.Entries = append(message.Entries, entry)
	}
	return err
}

// unmarshalExcept decodes every field but the length-delimited one with the given number, whose values it returns.
func unmarshalExcept(encoded []byte, excepted protowire.Number, message proto.Message) (values [][]byte, err error) {
	var others []byte
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if number == excepted && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tagSize:])
			values = append(values, value[:len(value):len(value)])
		} else {
			others = append(others, encoded[:size]...)
		}
		encoded = encoded[size:]
	}
	return values, proto.Unmarshal(others, message)
}
