package dedup

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"sort"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/prefetch"
)

// A merged commit applies each part as a commit of its own, but adds one deduplication record for all of them: its
// manifest. That has the body hashes of the applied parts as its reply's Message. A retry of a part is an ordinary
// commit, and finds the manifest through Table.parts, an index that each member derives from the manifests.

const (
	// manifestBodyHash marks a manifest. HashBody never returns it.
	manifestBodyHash = 2
	partHashBytes    = 8
	// partLinkBytes is the memory of a part in Table.parts.
	partLinkBytes = 8
	// maxPartCount keeps the distances of Table.parts within a link.
	maxPartCount     = 1 << (distanceBits - 1)
	maxPartHeadCount = 1 << 20
	// partGroupSlotCount keeps the retries of one broker from causing lookups for the parts of most others.
	partGroupSlotCount = 4093
	// manifestFilterWords has several bits for each part of the largest merged commit.
	manifestFilterWords = 128
)

// Manifest lists the applied parts of a merged commit. The zero value has none.
type Manifest struct {
	partHashes []byte
	// filter has the bit of locateFilterBit for each part.
	filter [manifestFilterWords]uint64
}

func (m *Manifest) locateFilterBit(bodyHash uint64) (word *uint64, bit uint64) {
	return &m.filter[bodyHash>>8%manifestFilterWords], 1 << (bodyHash >> 1 % 64)
}

// AddPart adds the part whose Attempt has bodyHash.
func (m *Manifest) AddPart(bodyHash uint64) {
	m.partHashes = binary.LittleEndian.AppendUint64(m.partHashes, bodyHash)
	word, bit := m.locateFilterBit(bodyHash)
	*word |= bit
}

// HasPart reports whether bodyHash was added.
func (m *Manifest) HasPart(bodyHash uint64) bool {
	if word, bit := m.locateFilterBit(bodyHash); *word&bit == 0 {
		return false
	}
	for encoded := range slices.Chunk(m.partHashes, partHashBytes) {
		if binary.LittleEndian.Uint64(encoded) == bodyHash {
			return true
		}
	}
	return false
}

// RecordManifest records the parts of user, if there are any. The last has version.
func (t *Table) RecordManifest(manifest *Manifest, user uint32, version, logIndex uint64) {
	if len(manifest.partHashes) > 0 {
		// The version makes the ID unique, so that manifests form no chain in the index of records.
		reply := wire.CommitReply{Message: string(manifest.partHashes), Version: version, LogIndex: logIndex}
		t.RecordReply(Attempt{ID: wire.NewGroupID(version, 0), User: user, BodyHash: manifestBodyHash}, reply, logIndex)
	}
}

// mayHavePartRecord is true if any record has the ID of a part of group, whatever a client has sent.
func (t *Table) mayHavePartRecord(group uint64) bool {
	return t.newestPartRecords[group%partGroupSlotCount] >= t.index.firstNumber
}

// AddPartPrefetch is AddPrefetch for a part of group, whose Attempt has bodyHash.
func (t *Table) AddPartPrefetch(group uint64, body []byte, bodyHash uint64) {
	if t.mayHavePartRecord(group) {
		t.AddPrefetch(body)
	}
	if t.parts.countRecords() > 0 {
		prefetch.Value(t.parts.locateHead(maphash.Comparable(t.seed, bodyHash)))
	}
}

// FindMergedReply returns the reply for attempt if a merged commit has applied it after recentIndex.
// Its Version is that of the merged commit's last part, and it has no Results.
//
// The newest manifest with the body decides, even if it is another user's: that user can repeat the body in any number of manifests.
func (t *Table) FindMergedReply(attempt *Attempt, recentIndex uint64) (wire.CommitReply, bool) {
	if !attempt.ID.IsPart() || t.parts.countRecords() == 0 {
		return wire.CommitReply{}, false
	}
	minNumber := t.active.firstPartNumber
	if count := len(t.sealed); count > 0 && t.sealed[count-1].lastIndex > recentIndex {
		minNumber = t.sealed[sort.Search(count, func(index int) bool { return t.sealed[index].lastIndex > recentIndex })].firstPartNumber
	}
	for number := range t.parts.findCandidates(maphash.Comparable(t.seed, attempt.BodyHash), minNumber) {
		holder := t.findSegment(number, func(s *segment) uint64 { return s.firstPartNumber })
		manifest := t.parseRecord(holder, t.parts.locateLink(number).getOffset())
		if manifest.reply.LogIndex <= recentIndex {
			break
		}
		for partHash := range manifest.listPartHashes() {
			switch {
			case partHash != attempt.BodyHash:
			case manifest.User != attempt.User && manifest.User != 0 && attempt.User != 0:
				return wire.CommitReply{Result: kv.CodeOutcomeUnknown, Message: "another user has sent a commit with the same ID and body"}, true
			default:
				return wire.CommitReply{Version: manifest.reply.Version}, true
			}
		}
	}
	return wire.CommitReply{}, false
}

func (r *commitRecord) listPartHashes() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for rest := r.reply.Message; len(rest) >= partHashBytes && yield(binary.LittleEndian.Uint64([]byte(rest[:partHashBytes]))); {
			rest = rest[partHashBytes:]
		}
	}
}

// indexParts adds the parts of manifest, which is at offset in the active segment.
func (t *Table) indexParts(manifest *commitRecord, offset int) {
	if len(t.parts.heads) == 0 {
		t.parts.heads = make([]uint32, min(1<<bits.Len64(t.limits.RecordCount), maxPartHeadCount))
	}
	hashes := t.partHashes[:0]
	for partHash := range manifest.listPartHashes() {
		hash := maphash.Comparable(t.seed, partHash)
		prefetch.Value(t.parts.locateHead(hash))
		hashes = append(hashes, hash)
	}
	for _, hash := range hashes {
		t.parts.addRecord(hash, offset)
	}
	t.partHashes = hashes
	t.active.partCount += uint64(len(hashes))
	t.totalBytes += partLinkBytes * uint64(len(hashes))
}
