package statemachine

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/dedup"
	"holloway.example/rootcast/internal/state/replicated"
)

// mergedPart is an encoded wire.CommitBody in a merged commit, and its dedup.HashBody.
type mergedPart struct {
	body     []byte
	bodyHash uint64
}

// executeMergedCommit applies the parts of m.body. It skips a part that fails, that has range work, or that may have been decided.
func (m *Machine) executeMergedCommit() wire.CommitReply {
	user, group, merged := m.body.User, m.body.ID.GetGroup(), &m.body.Txn.Operations[0]
	// The ranks arrive without a user, so the policy must pass them here.
	if user != 0 {
		if err := m.rules.GetPolicy().GetAccess(user).CheckWrite(merged.Key); err != nil {
			return m.buildRefusal(err)
		}
	}
	var result wire.MergedResult
	var manifest dedup.Manifest
	for index, rest := int64(0), merged.Value; len(rest) > 0; {
		var parts [maxPrefetchedChains]mergedPart
		partCount := 0
		for ; partCount < len(parts) && len(rest) > 0; partCount++ {
			next := &parts[partCount]
			next.body, rest, _ = replicated.SplitSized(rest)
			next.bodyHash = dedup.HashBody(next.body, 0, m.level)
			m.commits.AddPartPrefetch(group, next.body, next.bodyHash)
		}
		m.commits.PrefetchChains()
		for _, next := range parts[:partCount] {
			if m.executePart(user, group, next, &manifest) {
				manifest.AddPart(next.bodyHash)
			} else {
				result.SkippedIndexes = append(result.SkippedIndexes, index)
			}
			index++
		}
	}
	m.commits.RecordManifest(&manifest, user, m.version, m.index)
	result.Round, result.LogTime = m.barriers.ChooseRound(merged.Key), m.barriers.GetTime(m.logTime)
	result.LastEndVersion = m.barriers.FindLastEndVersion(merged.Key)
	return wire.CommitReply{Version: m.version, Results: result.Pack()}
}

// hasRangeWork reports whether a few bytes of request may name many keys. Each commit gets some of that work
// without pacing, and a broker's window counts a merged commit by its bytes, so such a part must be a commit of its own.
func hasRangeWork(request *kv.Txn) bool {
	for index := range request.Operations {
		if kind := request.Operations[index].Kind; kind.IsTransfer() || kind == kv.OperationDeleteRange {
			return true
		}
	}
	return len(request.Conditions) > 0
}

// executePart reports whether it applied next. manifest has the earlier parts of its merged commit.
//
// From LevelIntegrity on, a part is decided at most once, as in applyCommit: by its manifest, or by a record of its refusal.
func (m *Machine) executePart(user uint32, group uint64, next mergedPart, manifest *dedup.Manifest) bool {
	part := &m.part
	if m.codec.ParseImmutable(next.body, part) != nil || part.User != 0 || !part.ID.IsPart() || part.ID.GetGroup() != group ||
		part.RecentIndex < m.commits.GetHorizon() || hasRangeWork(&part.Txn) {
		return false
	}
	attempt, isDecidedOnce := dedup.Attempt{ID: part.ID, User: user, BodyHash: next.bodyHash}, m.level >= LevelIntegrity
	if _, isRecorded := m.commits.FindReply(&attempt); isRecorded {
		return false
	}
	if isDecidedOnce {
		if _, isApplied := m.commits.FindMergedReply(&attempt, part.RecentIndex); isApplied || manifest.HasPart(next.bodyHash) {
			return false
		}
	}
	var reply wire.CommitReply
	if err := m.checkRecentIndex(part.RecentIndex); err != nil {
		reply = m.buildRefusal(err)
	} else {
		reply = m.executeTxn(user, &part.Txn, next.body)
	}
	if reply.Result != kv.CodeOK && isDecidedOnce {
		m.commits.RecordReply(attempt, reply, m.index)
	}
	return reply.Result == kv.CodeOK
}
