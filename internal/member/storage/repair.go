package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
)

// maxSearchedBytes bounds the payloads that invertWrongBit searches, in quadratic time: about 0.1 s for this size.
const maxSearchedBytes = 16 << 10

// repairFrame returns the frame at the start of input, if clearing its padding or inverting one bit restores both
// checksums, and otherwise nil. It does not change input.
//
// After a reboot, nothing tells damage to an acknowledged last frame from a torn write, and a power loss may tear that of every
// member. A recovery must therefore continue without such frames. Keeping one is safe in both cases, since its write could have completed.
func repairFrame(input []byte) []byte {
	if len(input) < frameHeaderBytes {
		return nil
	}
	headerBytes := bytes.Clone(input[:frameHeaderBytes])
	var header frameHeader
	isValidHeader := func() (isValid bool) {
		header, isValid = parseFrameHeader(headerBytes)
		return isValid
	}
	if !isValidHeader() && !invertWrongBit(headerBytes, isValidHeader) || header.payloadBytes > uint64(len(input)-frameHeaderBytes) {
		return nil
	}
	damaged := input[frameHeaderBytes:][:header.payloadBytes]
	frame := slices.Concat(headerBytes, damaged)
	payload := frame[frameHeaderBytes:]
	isValidPayload := func() bool { return xxh3.Hash(payload) == header.payloadChecksum }
	if clear(findPadding(payload)); isValidPayload() {
		return frame
	}
	if copy(payload, damaged); len(payload) <= maxSearchedBytes && invertWrongBit(payload, isValidPayload) {
		return frame
	}
	return nil
}

// findPadding returns what follows the last item of payload.
func findPadding(payload []byte) []byte {
	for !isPadding(payload) {
		_, rest, err := cutItem(payload)
		if err != nil {
			break
		}
		payload = rest
	}
	return payload
}

// invertWrongBit inverts the bit of content after which isValid holds, and reports whether there is one.
func invertWrongBit(content []byte, isValid func() bool) bool {
	for bit := range 8 * len(content) {
		content[bit/8] ^= 1 << (bit % 8)
		if isValid() {
			return true
		}
		content[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

// repairTail rewrites the invalid last frame, and reports whether it could.
func (r *logReplay) repairTail() (isRepaired bool, err error) {
	rest := r.content[r.log.tailOffset:]
	frame := repairFrame(rest)
	if copy(rest, frame); frame == nil || r.findNextFrame() == nil {
		return false, nil
	}
	file, err := r.directory.openForWrite(r.log.tail.getFileName())
	if err != nil {
		return false, err
	}
	return true, errors.Join(writeAndSync(file, frame, r.log.tailOffset), file.Close())
}

// HasRepairedFrame reports whether Open has corrected the last frame of the log.
func (s *Store) HasRepairedFrame() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.hasRepairedFrame
}
