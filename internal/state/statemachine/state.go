package statemachine

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/barrier"
	"holloway.example/rootcast/internal/state/dedup"
	"holloway.example/rootcast/internal/state/lease"
	"holloway.example/rootcast/internal/state/policy"
	"holloway.example/rootcast/internal/state/txn"
)

// State is all replicated state after one Raft entry. It is immutable, and shares
// its memory with the machine.
type State struct {
	Snapshot
	Limits Limits
	// LevelIndex is the log index that raised the feature level, or zero if that precedes the import. It is not replicated.
	LevelIndex uint64

	logTime     time.Duration
	commits     dedup.State
	barriers    barrier.State
	leases      lease.State
	keys        txn.State
	staged      stagedBatch
	rules       policy.Rules
	jobs        policy.JobLog
	memoryLimit kv.MemoryLimit
	leaseBytes  uint64
}

// captureState returns a State that lacks its tree. publishState completes it.
func (m *Machine) captureState() *State {
	return &State{
		Snapshot: Snapshot{
			Store: m.store, Index: m.index, Version: m.version, Level: m.level, Policy: m.rules.GetPolicy(),
			StagedBytes: m.staged.size, startedStore: m.startedStore, BarrierTime: m.barriers.GetTime(m.logTime), Timelines: m.timelines,
		},
		rules:       m.rules,
		jobs:        m.jobs,
		Limits:      m.limits,
		LevelIndex:  m.levelIndex,
		logTime:     m.logTime,
		commits:     m.commits.CaptureState(),
		barriers:    m.barriers.CaptureState(),
		leases:      m.leases.CaptureState(),
		keys:        m.keys.CaptureState(),
		staged:      m.staged,
		memoryLimit: m.keys.MemoryLimit,
		leaseBytes:  m.leases.MeasureBytes(),
	}
}

func (m *Machine) publishState(state *State, content tree.Tree) {
	state.Tree = content
	state.Digest = state.computeDigest()
	m.published.Store(state)
}

// summary holds the scalars of a State, and a hash of each of its collections.
type summary struct {
	store                          kv.StoreID
	seed, index, version           uint64
	logTime                        time.Duration
	limits                         Limits
	root                           tree.Hash
	commitHorizon, commitsChecksum uint64
	// Of barriers, ConfirmationDeadline is encoded from LevelAccounting on, and OmittedTime comes last, unless it is zero.
	barriers         barrier.Summary
	leasesExtendedAt time.Duration
	leasesChecksum   uint64
	// isolationChecksum covers both tables of deletions and the staged batch. It follows extension from LevelIsolation on.
	isolationChecksum uint64
	// These follow isolationChecksum from LevelAccounting on.
	jobsChecksum uint64
	startedStore kv.StoreID
	// memoryLimit follows those from LevelCapacity on.
	memoryLimit memoryLimitRecord
	// extension is not part of Code, because LevelInitial has none.
	extension levelSummary
}

// Code implements wire.Layout.
func (s *summary) Code(c *wire.Codec) {
	wire.Uint(c, &s.store)
	c.Uint64(&s.seed)
	c.Uint64(&s.index)
	c.Uint64(&s.version)
	c.Int64((*int64)(&s.logTime))
	s.limits.Code(c)
	c.Array(s.root[:])
	c.Uint64(&s.commitHorizon)
	c.Uint64(&s.commitsChecksum)
	c.Uint64(&s.barriers.Horizon)
	c.Uint64(&s.barriers.Checksum)
	c.Int64((*int64)(&s.leasesExtendedAt))
	c.Uint64(&s.leasesChecksum)
}

func (s *State) buildSummary() summary {
	var jobsChecksum uint64
	if s.Level >= LevelAccounting {
		jobsChecksum = s.jobs.ComputeChecksum()
	}
	return summary{
		store: s.Store, seed: s.Tree.Seed(), index: s.Index, version: s.Version,
		logTime: s.logTime, limits: s.Limits, root: s.Tree.Root(),
		commitHorizon:    s.commits.GetHorizon(),
		commitsChecksum:  s.commits.ComputeChecksum(),
		barriers:         s.barriers.GetSummary(),
		leasesExtendedAt: s.leases.ExtendedAt,
		leasesChecksum:   s.leases.Checksum,
		extension:        s.buildLevelSummary(), isolationChecksum: s.keys.ComputeChecksum(s.Level, s.staged.checksum),
		jobsChecksum: jobsChecksum, startedStore: s.startedStore,
		memoryLimit: memoryLimitRecord(s.memoryLimit),
	}
}

func (s *State) computeDigest() Digest {
	var codec wire.Codec
	summary := s.buildSummary()
	encoded := codec.Append(make([]byte, 0, 240), &summary)
	if s.Level > LevelInitial {
		encoded = codec.Append(encoded, &summary.extension)
	}
	if s.Level >= LevelIsolation {
		encoded = binary.AppendUvarint(encoded, summary.isolationChecksum)
	}
	if s.Level >= LevelAccounting {
		encoded = binary.AppendUvarint(binary.AppendVarint(encoded, int64(summary.barriers.ConfirmationDeadline)), summary.jobsChecksum)
		encoded = binary.AppendUvarint(encoded, uint64(summary.startedStore))
	}
	if s.Level >= LevelCapacity {
		encoded = codec.Append(encoded, &summary.memoryLimit)
	}
	if summary.barriers.OmittedTime != 0 {
		encoded = binary.AppendVarint(encoded, int64(summary.barriers.OmittedTime))
	}
	return sha256.Sum256(s.appendTimelineDigest(encoded))
}
