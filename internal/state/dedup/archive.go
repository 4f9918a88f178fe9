package dedup

import (
	"bytes"
	"encoding/binary"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// A reply can be thousands of times larger than the usual record, so a few would move the horizon of all users. A restricted user's large
// reply is therefore in Table.archive, and its record is a stub. That still prevents a second execution once the reply is evicted.

// maxInlineRecordBytes is the size of the largest record of a restricted user that holds its reply.
const maxInlineRecordBytes = 256

var evictedResultsReply = wire.CommitReply{
	Result: kv.CodeOutcomeUnknown, Message: "the commit was applied, and its results were evicted because its user has the most",
}

func (r *commitRecord) formatArchiveKey() string {
	return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(bytes.Clone(r.ID.Client[:]), r.ID.Sequence), r.User))
}

// isStub uses that the state machine records no other reply with a LogIndex, except for a manifest.
func (r *commitRecord) isStub() bool {
	return r.User != 0 && r.reply.LogIndex != 0 && r.BodyHash != manifestBodyHash
}

// archiveReply turns t.record, which was decided at logIndex, into a stub, if that is necessary.
func (t *Table) archiveReply(logIndex uint64) {
	record := &t.record
	if len(t.encoded) <= maxInlineRecordBytes || !t.HasArchive || record.User == 0 || record.BodyHash == manifestBodyHash {
		return
	}
	t.encoded = t.codec.Append(t.encoded[:0], &record.reply)
	t.archive.PutRecord(&replicated.ArchiveRecord{Key: record.formatArchiveKey(), Owner: uint64(record.User), Position: logIndex, Value: bytes.Clone(t.encoded)})
	record.reply = wire.CommitReply{Result: record.reply.Result, Version: record.reply.Version, LogIndex: logIndex}
	t.encoded = t.codec.Append(t.encoded[:0], record)
}

// resolveReply returns the reply of record.
func (t *Table) resolveReply(record *commitRecord) (reply wire.CommitReply) {
	if !record.isStub() {
		return record.reply
	}
	switch value := t.archive.FindValue(record.formatArchiveKey()); {
	case value != nil:
		if err := t.codec.Parse(value, &reply); err != nil {
			panic("statemachine: an archived reply changed in memory")
		}
		return reply
	case record.reply.Result == kv.CodeOK:
		return evictedResultsReply
	}
	return wire.CommitReply{Result: record.reply.Result, Version: record.reply.Version, Message: "the reason of the commit's refusal was evicted"}
}
