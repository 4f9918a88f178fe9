package statemachine

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// A merged commit applies each part as a commit of its own, but adds one deduplication record for all of them: its
// manifest. That has the body hashes of the applied parts as its reply's Message. A retry of a part is an ordinary
// commit, and finds the manifest through commitTable.parts, an index that each member derives from the manifests.

const (
	// manifestBodyHash marks a manifest. hashCommitBody never returns it.
	manifestBodyHash = 2
	partHashBytes    = 8
	// partLinkBytes is the memory of a part in commitTable.parts.
	partLinkBytes = 8
	// maxPartCount keeps the distances of commitTable.parts within a link.
	maxPartCount     = 1 << (distanceBits - 1)
	maxPartHeadCount = 1 << 20
)

// executeMergedCommit applies the parts of m.body. It skips a part that fails, or that a retry may have decided.
func (m *Machine) executeMergedCommit() wire.CommitReply {
	user, group, merged := m.body.User, m.body.ID.GetGroup(), &m.body.Txn.Operations[0]
	// The ranks arrive without a user, so the policy must pass them here.
	if user != 0 {
		if err := m.rules.GetPolicy().GetAccess(user).CheckWrite(merged.Key); err != nil {
			return m.buildRefusal(err)
		}
	}
	var result wire.MergedResult
	var partHashes []byte
	for index, rest := int64(0), merged.Value; len(rest) > 0; index++ {
		var body []byte
		body, rest, _ = replicated.SplitSized(rest)
		if bodyHash := m.hashCommitBody(body, 0); m.executePart(user, group, body, bodyHash) {
			partHashes = binary.LittleEndian.AppendUint64(partHashes, bodyHash)
		} else {
			result.SkippedIndexes = append(result.SkippedIndexes, index)
		}
	}
	if len(partHashes) > 0 {
		// The version makes the ID unique, so that manifests form no chain in the index of records.
		reply := wire.CommitReply{Message: string(partHashes), Version: m.version, LogIndex: m.index}
		m.commits.recordReply(commitRecord{id: wire.NewGroupID(m.version, 0), reply: reply, user: user, bodyHash: manifestBodyHash}, m.index)
	}
	result.Round, result.LogTime = m.barriers.ChooseRound(merged.Key), m.barriers.GetTime(m.logTime)
	return wire.CommitReply{Version: m.version, Results: result.Pack()}
}

// executePart reports whether it applied body.
func (m *Machine) executePart(user uint32, group uint64, body []byte, bodyHash uint64) bool {
	part := &m.part
	if m.codec.ParseImmutable(body, part) != nil || part.User != 0 || !part.ID.IsPart() || part.ID.GetGroup() != group ||
		part.RecentIndex < m.commits.horizon || part.RecentIndex >= m.index {
		return false
	}
	if part.RecentIndex < m.commits.lastPartIndex {
		if _, isDecided := m.commits.findReply(&commitRecord{id: part.ID, user: user, bodyHash: bodyHash}); isDecided {
			return false
		}
	}
	return m.executeTxn(user, &part.Txn, body).Result == kv.CodeOK
}

// findMergedReply returns the reply for attempt if a merged commit has applied it after recentIndex.
// Its Version is that of the merged commit's last part, and it has no Results.
func (t *commitTable) findMergedReply(attempt *commitRecord, recentIndex uint64) (wire.CommitReply, bool) {
	if !attempt.id.IsPart() || t.parts.countRecords() == 0 {
		return wire.CommitReply{}, false
	}
	hash := maphash.Comparable(t.seed, attempt.bodyHash)
	for number := range t.parts.findCandidates(hash) {
		holder := t.findSegment(number, func(s *segment) uint64 { return s.firstPartNumber })
		manifest := t.parseRecord(holder, t.parts.locateLink(number).getOffset())
		if manifest.reply.LogIndex <= recentIndex {
			break
		}
		if manifest.user != attempt.user && manifest.user != 0 && attempt.user != 0 {
			continue
		}
		for partHash := range manifest.listPartHashes() {
			if partHash == attempt.bodyHash {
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
func (t *commitTable) indexParts(manifest *commitRecord, offset int) {
	if len(t.parts.heads) == 0 {
		t.parts.heads = make([]uint32, min(1<<bits.Len64(t.limits.CommitRecordCount), maxPartHeadCount))
	}
	for partHash := range manifest.listPartHashes() {
		t.parts.addRecord(maphash.Comparable(t.seed, partHash), offset)
		t.active.partCount++
		t.totalBytes += partLinkBytes
	}
}
