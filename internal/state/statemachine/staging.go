package statemachine

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/mutation"
	"holloway.example/rootcast/internal/state/replicated"
)

const copyStepBytes = 256 << 10

// stagedBatch is a large batch that enters the log in fragments, between other commands. Its commands
// apply at the last fragment. A first fragment or a new leader discards an incomplete batch.
//
// The data is only appended to, so a copy of a stagedBatch is immutable.
type stagedBatch struct {
	size int
	// waitForAssembly returns the fragments so far. It is nil in the zero value.
	waitForAssembly func() assembly
	// checksum chains the hashes of the fragments.
	checksum uint64
}

// stagedRecord is a stagedBatch in a checkpoint.
type stagedRecord struct {
	data     []byte
	checksum uint64
}

// Code implements wire.Layout.
func (r *stagedRecord) Code(c *wire.Codec) {
	c.Bytes(&r.data)
	c.Uint64(&r.checksum)
}

// appendFragment assembles on another goroutine. Hashing and the page faults of a large buffer would stall the state machine.
func (s *stagedBatch) appendFragment(fragment []byte, totalBytes int) {
	waitForPrefix := s.waitForAssembly
	s.waitForAssembly = sync.OnceValue(func() assembly { return waitForPrefix().appendFragment(fragment, totalBytes) })
	s.size, s.checksum = s.size+len(fragment), xxh3.HashSeed(fragment, s.checksum)
	go s.waitForAssembly()
}

// AppendFragment appends a command that carries staged[start:end] to batch.
func AppendFragment(batch, staged []byte, start, end int) []byte {
	head := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(start)), uint64(len(staged)))
	batch = binary.AppendUvarint(append(batch, byte(commandFragment), 0), uint64(len(head)+end-start))
	return append(append(batch, head...), staged[start:end]...)
}

// EncodeLargeCommit returns AppendCommit(nil, tag, body). It copies in steps, because the runtime cannot preempt
// a copy, and a garbage collection stops all other goroutines until it can.
func EncodeLargeCommit(tag uint64, body []byte) []byte {
	batch := append(make([]byte, 0, 1+2*binary.MaxVarintLen64+len(body)), byte(commandCommit))
	batch = binary.AppendUvarint(binary.AppendUvarint(batch, tag), uint64(len(body)))
	for step := range slices.Chunk(body, copyStepBytes) {
		batch = append(batch, step...)
		runtime.Gosched()
	}
	return batch
}

// FindFirstCommit returns the body of the first command in batch if that is a commit, and otherwise nil.
// soleTag is its tag if no command follows it, and otherwise zero.
func FindFirstCommit(batch []byte) (body []byte, soleTag uint64) {
	switch first, rest, _ := splitCommand(batch); {
	case first.kind != commandCommit:
		return nil, 0
	case len(rest) > 0:
		return first.body, 0
	default:
		return first.body, first.tag
	}
}

func (m *Machine) applyFragment(body []byte) {
	start, body, hasStart := replicated.SplitUvarint(body)
	totalBytes, fragment, hasTotal := replicated.SplitUvarint(body)
	if m.level.LacksFragments() || !hasStart || !hasTotal || totalBytes > event.MaxFrameBytes {
		return
	}
	if start == 0 {
		m.staged = stagedBatch{waitForAssembly: func() assembly { return newAssembly(nil) }}
	}
	if start != uint64(m.staged.size) || start+uint64(len(fragment)) > totalBytes {
		m.staged = stagedBatch{}
		return
	}
	m.staged.appendFragment(fragment, int(totalBytes))
	if uint64(m.staged.size) == totalBytes {
		assembled := m.staged.waitForAssembly()
		m.staged = stagedBatch{}
		// The update retains batch, and not the entries of its earlier fragments.
		m.pending.entryBytes += start
		m.keys.GetEditor().SetChunkHashes(assembled.chunkHashes)
		m.applyCommands(assembled.data)
		m.keys.GetEditor().SetChunkHashes(nil)
	} else {
		m.pending.entryBytes -= uint64(len(fragment))
	}
}

func (s *stagedBatch) buildRecord() *stagedRecord {
	record := &stagedRecord{checksum: s.checksum}
	if s.size > 0 {
		record.data = s.waitForAssembly().data
	}
	return record
}

func (s *stagedBatch) importRecord(codec *wire.Codec, body []byte) error {
	var record stagedRecord
	err := codec.Parse(slices.Clone(body), &record)
	if mutation.Enabled(mutation.DropStagedFragments) {
		record.data = nil
	}
	*s = stagedBatch{size: len(record.data), waitForAssembly: func() assembly { return newAssembly(record.data) }, checksum: record.checksum}
	return err
}
