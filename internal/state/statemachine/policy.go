package statemachine

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/dedup"
	"holloway.example/rootcast/internal/state/policy"
)

// AppendPolicyChanges appends changes that apply together to batch. Their outcome is a CommitEvent with tag.
func AppendPolicyChanges(batch []byte, tag uint64, changes wire.PolicyChanges) []byte {
	var codec wire.Codec
	return appendCommand(batch, command{kind: commandPolicy, tag: tag, body: codec.Append(nil, &changes)})
}

// CommandTime is when an administrator's command first reached a leader.
type CommandTime = policy.CommandTime

// IdentifiedChanges is policy changes that apply at most once, however often they are proposed.
type IdentifiedChanges struct {
	ID [16]byte // random
	// RecentIndex is a log index that was applied before the first attempt.
	RecentIndex uint64
	Time        CommandTime
	Changes     wire.PolicyChanges
}

// Code implements wire.Layout.
func (i *IdentifiedChanges) Code(c *wire.Codec) {
	c.Array(i.ID[:])
	c.Uint64(&i.RecentIndex)
	i.Time.Code(c)
	i.Changes.Code(c)
}

// AppendIdentifiedChanges is AppendPolicyChanges for changes whose every attempt gets the outcome of the first.
// The result is kv.CodeSnapshotExpired if the store no longer knows whether an earlier attempt was applied.
func AppendIdentifiedChanges(batch []byte, tag uint64, identified IdentifiedChanges) []byte {
	var codec wire.Codec
	return appendCommand(batch, command{kind: commandIdentifiedPolicy, tag: tag, body: codec.Append(nil, &identified)})
}

func (m *Machine) applyIdentifiedChanges(body []byte) wire.CommitReply {
	var identified IdentifiedChanges
	if err := m.codec.Parse(body, &identified); err != nil {
		return m.buildRefusal(kv.Errorf(kv.CodeInvalidArgument, "policy changes of %d bytes: %v", len(body), err))
	}
	attempt := dedup.Attempt{ID: wire.CommitID{Client: identified.ID}, BodyHash: dedup.HashBody(body, 0, m.level)}
	if reply, isRecorded := m.commits.FindReply(&attempt); isRecorded {
		return reply
	}
	// A restore can lower the log index.
	if identified.RecentIndex < m.commits.GetHorizon() || identified.RecentIndex >= m.index {
		return m.buildRefusal(kv.Errorf(kv.CodeSnapshotExpired, "the request's recent log index %d is outside the deduplicated range [%d, %d)",
			identified.RecentIndex, m.commits.GetHorizon(), m.index))
	}
	reply := m.executeInOrder(&identified)
	m.commits.RecordReply(attempt, reply, m.index)
	return reply
}

func (m *Machine) applyPolicyChanges(body []byte) wire.CommitReply {
	if m.level.LacksUsers() {
		return m.buildRefusal(kv.Errorf(kv.CodeInvalidArgument,
			"the store has feature level %d, and a policy needs level %d: upgrade every member first", m.level, LevelAdministration))
	}
	var changes wire.PolicyChanges
	if err := m.codec.Parse(body, &changes); err != nil {
		return m.buildRefusal(kv.Errorf(kv.CodeInvalidArgument, "policy changes of %d bytes: %v", len(body), err))
	}
	return m.executePolicyChanges(changes)
}

// executePolicyChanges takes a version, so that a server has the policy as soon as it has that version.
func (m *Machine) executePolicyChanges(changes wire.PolicyChanges) wire.CommitReply {
	features := m.level.GetPolicyFeatures()
	if m.level >= LevelCapacity {
		features.LimitBytes = int(min(m.scaleLimit(kv.MaxPolicyBytes), kv.MaxScaledPolicyBytes))
	}
	changed, err := m.rules.GetPolicy().ApplyChanges(changes, m.version+1, features)
	if err != nil {
		return m.buildRefusal(err)
	}
	for _, change := range changes {
		if change.Kind == kv.ChangeSetStoreQuota {
			m.limits.QuotaBytes, m.keys.QuotaBytes = change.Bytes, change.Bytes
		}
	}
	m.keys.SetPolicy(changed, m.rules.Replace(changed, m.level))
	if changes[0].Kind == kv.ChangeEndJob {
		return m.deleteJob(string(changes[0].Prefix))
	}
	m.version++
	return wire.CommitReply{Version: m.version}
}

// levelSummary extends the summary from LevelAdministration on.
type levelSummary struct {
	level          FeatureLevel
	policyChecksum uint64
}

// Code implements wire.Layout.
func (s *levelSummary) Code(c *wire.Codec) {
	wire.Uint(c, &s.level)
	c.Uint64(&s.policyChecksum)
}

func (s *State) buildLevelSummary() levelSummary {
	if s.Level == LevelInitial {
		return levelSummary{}
	}
	return levelSummary{s.Level, s.rules.GetChecksum()}
}
