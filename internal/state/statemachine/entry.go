package statemachine

import (
	"encoding/binary"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// entryFormat is the first byte of an entry. The elapsed nanoseconds follow as a
// varint, and then the commands: a kind byte, a varint tag, a varint size and a body.
const entryFormat = 1

type commandKind uint8

// The kinds of command. The values are part of the disk format.
const (
	commandCommit commandKind = iota + 1
	commandArrival
	commandRenewal
	commandLevel
	commandPolicy
	commandFragment
	commandArrivalSets
	commandIdentifiedPolicy
	commandPause
	commandStart
	commandMemoryLimit
	commandExpiry
	commandBacklog
)

type command struct {
	kind commandKind
	tag  uint64
	body []byte
}

// AppendCommit appends a commit to batch. body is an encoded wire.CommitBody, and
// tag is echoed in the CommitEvent. Batches can be concatenated.
func AppendCommit(batch []byte, tag uint64, body []byte) []byte {
	return appendCommand(batch, command{kind: commandCommit, tag: tag, body: body})
}

// AppendArrivalSets appends a barrier arrival to batch. tag is echoed in the
// BarrierEvent; an arrival with tag 0 counts, but gets no event of its own.
func AppendArrivalSets(batch []byte, tag uint64, arrivalSets *wire.ArrivalSets) []byte {
	var codec wire.Codec
	return appendCommand(batch, command{kind: commandArrivalSets, tag: tag, body: codec.Append(nil, arrivalSets)})
}

// AppendPause appends a report that log time omits a pause of the leader.
func AppendPause(batch []byte, omittedTime time.Duration) []byte {
	return appendCommand(batch, command{kind: commandPause, body: binary.AppendUvarint(nil, uint64(omittedTime))})
}

func appendCommand(batch []byte, c command) []byte {
	batch = binary.AppendUvarint(append(batch, byte(c.kind)), c.tag)
	return replicated.AppendSized(batch, c.body)
}

// EncodeEntry returns the data of a Raft entry. elapsed advances log time before
// the commands of batch apply: it is the leader's monotonic time since it encoded
// its previous entry, and 0 for its first. batch may be empty.
func EncodeEntry(elapsed time.Duration, batch []byte) []byte {
	data := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(batch)), entryFormat)
	return append(binary.AppendUvarint(data, uint64(max(elapsed, 0))), batch...)
}

func splitEntry(data []byte) (elapsedNanoseconds uint64, batch []byte, ok bool) {
	if len(data) == 0 || data[0] != entryFormat {
		return 0, nil, false
	}
	return replicated.SplitUvarint(data[1:])
}

func splitCommand(batch []byte) (c command, rest []byte, ok bool) {
	if len(batch) == 0 {
		return command{}, nil, false
	}
	c.kind = commandKind(batch[0])
	c.tag, rest, ok = replicated.SplitUvarint(batch[1:])
	if ok {
		c.body, rest, ok = replicated.SplitSized(rest)
	}
	return c, rest, ok
}
