package member

import (
	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/statemachine"
)

// Only appends of these sizes are compressed. See journal/replication-bytes.md.
const minCompressedBytes, maxCompressedBytes = 512, 2 * maxEntryBytes

// compressedEntries holds recent entries by their index modulo its length, so that each is compressed once for all current followers.
type compressedEntries [16]*raftpb.Entry

func (e *compressedEntries) compressEntry(entry *raftpb.Entry) *raftpb.Entry {
	slot := &e[entry.GetIndex()%uint64(len(e))]
	if (*slot).GetIndex() != entry.GetIndex() || (*slot).GetTerm() != entry.GetTerm() {
		*slot = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type, Data: s2.Encode(nil, entry.GetData())}
	}
	return *slot
}

// encodeRaftFrame returns a frameRaft or a frameCompressedRaft, which is valid until the next use of the codec.
func (c *consensus) encodeRaftFrame(message *raftpb.Message, sender freshness) []byte {
	entries := message.GetEntries()
	if size := measureEntries(entries); size < minCompressedBytes || size > maxCompressedBytes || c.replica.applied.snapshot.Level < statemachine.LevelIsolation {
		return c.replica.codec.encodeRaft(frameRaft, message, sender)
	}
	message.Entries = make([]*raftpb.Entry, len(entries))
	for position, entry := range entries {
		message.Entries[position] = c.compressed.compressEntry(entry)
	}
	frame := c.replica.codec.encodeRaft(frameCompressedRaft, message, sender)
	message.Entries = entries
	return frame
}

func decompressEntries(entries []*raftpb.Entry) error {
	totalBytes := 0
	for _, entry := range entries {
		size, err := s2.DecodedLen(entry.GetData())
		if err != nil {
			return err
		}
		totalBytes += size
		if err := kv.CheckLimit("decompressed append size in bytes", totalBytes, maxCompressedBytes); err != nil {
			return err
		}
		entry.Data, err = s2.Decode(nil, entry.GetData())
		if err != nil {
			return err
		}
	}
	return nil
}
