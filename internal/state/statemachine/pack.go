package statemachine

import (
	"encoding/binary"
	"errors"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// A packed entry is the form in which the leader sends an entry. Logs hold the original. See journal/replication-bytes.md.
//
// It is a varint with the entry's size, and then runs. A run has a varint count of literal bytes, those bytes, and except in
// the last run, a copy of earlier output: a varint with its length and its copySource, and for sourceDistance a varint.
// Only the packer knows the layout of commands, so a new command or operation needs no change here.

// copySource selects where a copy starts.
type copySource uint8

const (
	sourceTag      copySource = iota // where the previous copy of this source was written
	sourceKey                        // likewise
	sourceDistance                   // at an explicit distance before the end of the output
	sourceRepeat                     // at the last explicit distance
	sourceBits     = 2
)

const (
	clientIDBytes = len(wire.CommitID{}.Client)
	// maxPackedEntryBytes bounds the time for which packing or unpacking delays a loop.
	maxPackedEntryBytes = 2 << 20
)

var errMalformedPacking = errors.New("malformed packed entry")

// Packer removes the repeated tags, client IDs and key prefixes of an entry. Unlike a general compressor, it searches nothing.
type Packer struct {
	data, packed []byte
	// literalStart is the first byte of data that packed lacks.
	literalStart int
	// copyStarts holds the position of the last copy of sourceTag and of sourceKey.
	copyStarts [sourceDistance]int
	// lastDistance is that of the last copy of sourceDistance.
	lastDistance int
	// clientStarts is a hash table of the positions of client IDs.
	clientStarts [256]int32
}

// PackEntry returns a new packed form of data, or nil if data has a large command or would not shrink.
func (p *Packer) PackEntry(data []byte) []byte {
	_, batch, ok := splitEntry(data)
	_, commands := splitBacklog(batch)
	if first, _, _ := splitCommand(commands); !ok || len(data) > maxPackedEntryBytes || len(first.body) > wire.MaxSmallCommitBytes {
		return nil
	}
	*p = Packer{data: data, packed: binary.AppendUvarint(p.packed[:0], uint64(len(data)))}
	for next, rest, ok := splitCommand(batch); ok; next, rest, ok = splitCommand(rest) {
		if next.kind == commandCommit && len(next.body) >= clientIDBytes {
			bodyStart := len(data) - len(rest) - len(next.body)
			p.packTag(len(data)-len(batch), bodyStart)
			p.packClientID(bodyStart)
			bodyEnd, previousPartBytes := bodyStart+len(next.body), 0
			wire.VisitKeyOffsets(next.body,
				func(offset int) { p.packPrefix(sourceKey, bodyStart+offset, bodyEnd) },
				func(start, end int) {
					p.packPart(bodyStart+start, bodyStart+min(end, start+previousPartBytes), previousPartBytes)
					previousPartBytes = end - start
				})
		}
		batch = rest
	}
	p.appendLiterals(len(data))
	if p.data = nil; len(p.packed) >= len(data) {
		return nil
	}
	return append([]byte(nil), p.packed...)
}

// packTag skips the kind and the tag's lowest byte. A frontend's consecutive tags share the others.
func (p *Packer) packTag(commandStart, bodyStart int) {
	p.packPrefix(sourceTag, commandStart+2, bodyStart)
}

// packPrefix copies the longest prefix of data[start:end] from the previous copy of source. An empty copy still sets the next one's source.
func (p *Packer) packPrefix(source copySource, start, end int) {
	if start < p.literalStart {
		return
	}
	previous, length := p.copyStarts[source], 0
	for start+length < end && previous+length < start && p.data[previous+length] == p.data[start+length] {
		length++
	}
	p.appendCopy(source, start, length)
	p.copyStarts[source] = start
}

func (p *Packer) packClientID(start int) {
	id := p.data[start : start+clientIDBytes]
	previous := int(p.clientStarts[id[0]])
	p.clientStarts[id[0]] = int32(start)
	if previous != 0 && string(p.data[previous:previous+clientIDBytes]) == string(id) {
		p.appendDistantCopy(start, clientIDBytes, start-previous)
	}
}

// packPart copies the runs of data[start:end] that the previous part, which is distance earlier, has at the same offsets.
// The ranks of a job differ in little but a client ID, some digits and a value.
func (p *Packer) packPart(start, end, distance int) {
	const wordBytes = 4
	if start = max(start, p.literalStart); start >= end {
		return
	}
	part, previous := p.data[start:end], p.data[start-distance:end-distance]
	for offset := 0; offset+wordBytes <= len(part); offset += wordBytes {
		if [wordBytes]byte(part[offset:]) != [wordBytes]byte(previous[offset:]) {
			offset += min(offset, start+offset-p.literalStart) / 16 * wordBytes // The step grows within a value.
			continue
		}
		first, last := offset, offset+wordBytes
		for first > 0 && start+first > p.literalStart && part[first-1] == previous[first-1] {
			first--
		}
		for last < len(part) && part[last] == previous[last] {
			last++
		}
		p.appendDistantCopy(start+first, last-first, distance)
		offset = last + 1 - wordBytes
	}
}

func (p *Packer) appendDistantCopy(start, length, distance int) {
	if distance == p.lastDistance {
		p.appendCopy(sourceRepeat, start, length)
		return
	}
	p.appendCopy(sourceDistance, start, length)
	p.packed, p.lastDistance = binary.AppendUvarint(p.packed, uint64(distance)), distance
}

func (p *Packer) appendLiterals(end int) {
	p.packed = replicated.AppendSized(p.packed, p.data[p.literalStart:end])
}

func (p *Packer) appendCopy(source copySource, start, length int) {
	p.appendLiterals(start)
	p.packed, p.literalStart = binary.AppendUvarint(p.packed, uint64(length)<<sourceBits|uint64(source)), start+length
}

// UnpackEntry returns the data from which PackEntry made packed.
func UnpackEntry(packed []byte) ([]byte, error) {
	size, packed, ok := replicated.SplitUvarint(packed)
	if !ok || size > maxPackedEntryBytes {
		return nil, errMalformedPacking
	}
	data := make([]byte, 0, size)
	var copyStarts [sourceDistance]int
	var distance uint64
	for {
		literals, rest, ok := replicated.SplitSized(packed)
		if !ok || len(literals) > int(size)-len(data) {
			return nil, errMalformedPacking
		}
		if data = append(data, literals...); len(rest) == 0 && len(data) == int(size) {
			return data, nil
		}
		var field, start uint64
		field, packed, ok = replicated.SplitUvarint(rest)
		length, source := field>>sourceBits, copySource(field%(1<<sourceBits))
		if ok && source < sourceDistance {
			start, copyStarts[source] = uint64(copyStarts[source]), len(data)
		} else if ok {
			if source == sourceDistance {
				distance, packed, ok = replicated.SplitUvarint(packed)
			}
			start = uint64(len(data)) - distance
		}
		if written := uint64(len(data)); !ok || start > written || length > min(written-start, size-written) {
			return nil, errMalformedPacking
		}
		data = append(data, data[start:start+length]...)
	}
}
