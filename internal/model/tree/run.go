package tree

import (
	"bytes"
	"encoding/binary"
	"runtime"
)

// A run is the sorted changes of one Span, as a sequence of records. Each record is a sequence of items:
//
//	item      shared uvarint, (suffix size << 2 | kind) uvarint, suffix, payload if it is a put
//	payload   version uvarint, value size uvarint, value unless it is chunked
//
// An item's key is the first shared bytes of the previous item's key, and then the suffix. An item with a
// chunked value ends its record, and each chunk follows as a record. A deletion applies only to earlier runs.

// itemKind also orders the items of one key. The values are part of the disk format.
type itemKind byte

const (
	itemDeletedPrefix itemKind = iota
	itemPut
	itemDeletedKey

	itemKindBits = 2
)

// runRecordBytes is the size at which a record of items ends.
const runRecordBytes = 8 << 10

// runWriter encodes a run. Its first error is final.
type runWriter struct {
	visit           func(record []byte) error
	record, lastKey []byte
	err             error
}

// ExportRun visits the records of a run with the changes in span, until visit returns an error. changes are those of
// the swept tree. A record is valid only during its visit. Each call's span must follow that of the previous call.
func (s *Sweep) ExportRun(span Span, changes *Changes, visit func(record []byte) error) error {
	defer runtime.KeepAlive(s)
	w, deletions := runWriter{visit: visit}, changes.listDeletions(span)
	var key []byte
	err := s.visitEntries(s.root, span, changes.since.number, func(leaf *node, index int) error {
		payload := leaf.encoding().payload(index)
		item := decodePayload(payload)
		if item.Version <= changes.since.version {
			return nil
		}
		key = leaf.encoding().appendKey(key[:0], index)
		for ; len(deletions) > 0 && bytes.Compare(deletions[0].key, key) <= 0; deletions = deletions[1:] {
			if next := deletions[0]; next.kind == itemDeletedPrefix || !bytes.Equal(next.key, key) {
				w.addItem(next.kind, next.key, nil)
			}
		}
		if !item.IsChunked() {
			w.addItem(itemPut, key, payload)
			return w.err
		}
		w.addItem(itemPut, key, payload[:len(payload)-hashBytes])
		w.flushRecord()
		manifest := leaf.links()[index]
		for _, chunk := range manifest.links() {
			w.emitRecord(chunk.encoding().chunkData())
			s.passNode(chunk)
		}
		s.passNode(manifest)
		return w.err
	})
	if err != nil {
		return err
	}
	for _, next := range deletions {
		w.addItem(next.kind, next.key, nil)
	}
	w.flushRecord()
	return w.err
}

func (w *runWriter) addItem(kind itemKind, key, payload []byte) {
	sharedBytes := measureCommonPrefix(w.lastKey, key)
	w.record = binary.AppendUvarint(w.record, uint64(sharedBytes))
	w.record = binary.AppendUvarint(w.record, uint64(len(key)-sharedBytes)<<itemKindBits|uint64(kind))
	w.record = append(append(w.record, key[sharedBytes:]...), payload...)
	w.lastKey = append(w.lastKey[:sharedBytes], key[sharedBytes:]...)
	if len(w.record) >= runRecordBytes {
		w.flushRecord()
	}
}

func (w *runWriter) flushRecord() {
	if len(w.record) > 0 {
		w.emitRecord(w.record)
		w.record = w.record[:0]
	}
}

func (w *runWriter) emitRecord(record []byte) {
	if w.err == nil {
		w.err = w.visit(record)
	}
}
