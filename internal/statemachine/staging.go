package statemachine

import (
	"encoding/binary"
	"runtime"
	"slices"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/mutation"
	"holloway.example/rootcast/internal/wire"
)

const copyStepBytes = 256 << 10

// stagedBatch is a large batch that enters the log in fragments, between other commands. Its commands
// apply at the last fragment. A first fragment or a new leader discards an incomplete batch.
//
// data is only appended to, so a copy of a stagedBatch is immutable.
type stagedBatch struct {
	data []byte
	// checksum chains the hashes of the fragments.
	checksum uint64
}

// Code implements wire.Layout.
func (s *stagedBatch) Code(c *wire.Codec) {
	c.Bytes(&s.data)
	c.Uint64(&s.checksum)
}

// AppendFragment appends a command that carries staged[start:end] to batch. It needs LevelIsolation.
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
	start, body, hasStart := splitUvarint(body)
	totalBytes, fragment, hasTotal := splitUvarint(body)
	if m.level < LevelIsolation || !hasStart || !hasTotal || totalBytes > event.MaxFrameBytes {
		return
	}
	if start == 0 {
		m.staged = stagedBatch{data: make([]byte, 0, totalBytes)}
	}
	if start != uint64(len(m.staged.data)) || start+uint64(len(fragment)) > totalBytes {
		m.staged = stagedBatch{}
		return
	}
	m.staged = stagedBatch{data: append(m.staged.data, fragment...), checksum: xxh3.HashSeed(fragment, m.staged.checksum)}
	if batch := m.staged.data; uint64(len(batch)) == totalBytes {
		m.staged = stagedBatch{}
		// The update retains batch, and not the entries of its earlier fragments.
		m.pending.entryBytes += start
		m.applyCommands(batch)
	} else {
		m.pending.entryBytes -= uint64(len(fragment))
	}
}

func (s *stagedBatch) importRecord(codec *wire.Codec, body []byte) error {
	err := codec.Parse(slices.Clone(body), s)
	if mutation.Enabled(mutation.DropStagedFragments) {
		s.data = nil
	}
	return err
}
