package statemachine

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/dedup"
	"holloway.example/rootcast/internal/state/replicated"
)

// executeMergedCommit applies the parts of m.body. It skips a part that fails, that has range work, or that a retry may have decided.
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
	for index, rest := int64(0), merged.Value; len(rest) > 0; index++ {
		var body []byte
		body, rest, _ = replicated.SplitSized(rest)
		if bodyHash := dedup.HashBody(body, 0, m.level); m.executePart(user, group, body, bodyHash) {
			manifest.AddPart(bodyHash)
		} else {
			result.SkippedIndexes = append(result.SkippedIndexes, index)
		}
	}
	m.commits.RecordManifest(manifest, user, m.version, m.index)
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

// executePart reports whether it applied body.
func (m *Machine) executePart(user uint32, group uint64, body []byte, bodyHash uint64) bool {
	part := &m.part
	if m.codec.ParseImmutable(body, part) != nil || part.User != 0 || !part.ID.IsPart() || part.ID.GetGroup() != group ||
		part.RecentIndex < m.commits.GetHorizon() || part.RecentIndex >= m.index {
		return false
	}
	if hasRangeWork(&part.Txn) || m.commits.IsPartDecided(&dedup.Attempt{ID: part.ID, User: user, BodyHash: bodyHash}, part.RecentIndex) {
		return false
	}
	return m.executeTxn(user, &part.Txn, body).Result == kv.CodeOK
}
