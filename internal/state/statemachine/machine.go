// Package statemachine turns the Raft log into numbered snapshots. It orders the effects of each entry on
// the packages txn, dedup, barrier, lease and policy, which hold the state. It performs no I/O and reads no clock.
//
// Each successful commit, completed barrier round, expiry and policy change takes the next version.
// Failed commits, duplicates and renewals take none.
package statemachine

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/mutation"
	"holloway.example/rootcast/internal/platform/prefetch"
	"holloway.example/rootcast/internal/state/barrier"
	"holloway.example/rootcast/internal/state/dedup"
	"holloway.example/rootcast/internal/state/lease"
	"holloway.example/rootcast/internal/state/policy"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/txn"
)

// maxLogTime is where log time saturates, so that no deadline overflows.
const maxLogTime = math.MaxInt64 / 2

// maxPrefetchedChains keeps the prefetched part of the deduplication index within a processor's first cache and its TLB.
const maxPrefetchedChains = 32

// batchPrefetchBytes is how far prefetchCommits loads a batch ahead of its parsing. Another core wrote it.
const batchPrefetchBytes = 2 << 10

// Machine is the replicated state machine.
//
// Invariant: replies, events and state depend only on the entries applied, never
// on where Publish was called, because members batch differently.
//
// One goroutine at a time owns it. State and DescribeBarrier are safe from any
// goroutine, because they read only the immutable published State.
type Machine struct {
	// OnRelease, if set, runs within Apply when an entry does not fit in memory beside the published tree. It must drop every
	// reference to a published tree. Until the next Publish, which is a reset, State has the index 0 and an empty tree.
	OnRelease func()

	store    kv.StoreID
	limits   Limits
	index    uint64
	version  uint64
	logTime  time.Duration
	keys     txn.Keyspace
	commits  dedup.Table
	barriers barrier.Table
	leases   lease.Table

	staged stagedBatch
	// entry is the data of the entry that is being applied.
	entry []byte
	// entryCost is its cost so far, of which releasedBytes are no longer retained.
	entryCost     txn.Cost
	releasedBytes int

	level        FeatureLevel
	levelIndex   uint64
	startedStore kv.StoreID
	timelines    *wire.Timelines
	rules        policy.Rules
	jobs         policy.JobLog
	err          error

	pending   *Update
	published atomic.Pointer[State]

	// Reused for each command.
	codec       wire.Codec
	body, part  wire.CommitBody
	arrive      wire.Arrive
	arrivalSets wire.ArrivalSets
}

// New returns an empty store at index 0, version 0 and LevelInitial. seed selects the tree's node boundaries.
func New(store kv.StoreID, seed uint64, limits Limits) *Machine {
	limits = limits.fillDefaults()
	m := &Machine{store: store, limits: limits, commits: dedup.NewTable(dedup.Limits{RecordCount: limits.CommitRecordCount, RecordBytes: limits.CommitRecordBytes})}
	m.barriers = barrier.NewTable(barrier.Limits{
		OpenRoundCount: limits.OpenRoundCount, OpenRoundBytes: limits.OpenRoundBytes, OutcomeCount: limits.OutcomeCount, OutcomeBytes: limits.OutcomeBytes,
	})
	m.leases, m.level, m.rules = lease.NewTable(), LevelInitial, policy.NewRules()
	m.start(tree.New(seed))
	return m
}

func (m *Machine) start(base tree.Tree) {
	m.keys.QuotaBytes = m.limits.QuotaBytes
	m.setLeaseLimits()
	m.keys.Start(base, m.rules.GetPolicy())
	m.pending = &Update{PreviousVersion: m.version, IsReset: true}
	m.publishState(m.captureState(), base)
}

func (m *Machine) getContext() replicated.Context {
	return replicated.Context{Version: m.version, LogTime: m.logTime, Level: m.level, Policy: m.rules.GetPolicy()}
}

// Apply applies the Raft entry at index. It retains data, which must not change.
// Empty data is the first entry of a new leader, and extends every lease. Malformed
// data is skipped from the first command that cannot be delimited.
func (m *Machine) Apply(index uint64, data []byte) {
	if m.err != nil {
		return
	}
	m.index, m.entryCost, m.releasedBytes = index, txn.Cost{}, 0
	m.capTables()
	if len(data) == 0 {
		m.leases.ExtendAll(m.logTime)
		m.staged = stagedBatch{}
		m.barriers.RequireConfirmations(m.level)
		m.barriers.StartConfirmationPeriod(m.getContext(), wire.MaxArrivalSetTTL)
	}
	if len(data) > 0 && data[0] > entryFormat {
		m.err = fmt.Errorf("%w: log entry %d has format %d, and this build reads format %d", ErrNewerFormat, index, data[0], entryFormat)
	}
	elapsed, batch, ok := splitEntry(data)
	if !ok {
		return
	}
	m.pending.entryBytes += uint64(len(data))
	m.entry = data
	batch = m.startTimeline(batch)
	m.applyEntry(time.Duration(min(elapsed, uint64(maxLogTime-m.logTime))), batch)
	m.entry = nil
	m.evictRetainedRounds()
}

func (m *Machine) applyCommands(batch []byte) {
	for commitCount := 0; m.err == nil; {
		next, rest, ok := splitCommand(batch)
		if !ok {
			return
		}
		if next.kind == commandCommit {
			if commitCount%maxPrefetchedChains == 0 {
				m.prefetchCommits(batch)
			}
			commitCount++
		}
		batch = rest
		switch next.kind {
		case commandCommit:
			reply := m.applyCommit(next.body)
			reply.LogIndex = m.index
			m.pending.Commits = append(m.pending.Commits, CommitEvent{Tag: next.tag, Reply: reply})
		case commandFragment:
			m.applyFragment(next.body)
		case commandLevel:
			m.applyLevel(next.body)
		case commandStart:
			m.applyStart(next.body)
		case commandPolicy:
			m.pending.Commits = append(m.pending.Commits, CommitEvent{Tag: next.tag, Reply: m.applyPolicyChanges(next.body)})
		case commandIdentifiedPolicy:
			m.pending.Commits = append(m.pending.Commits, CommitEvent{Tag: next.tag, Reply: m.applyIdentifiedChanges(next.body)})
		case commandMemoryLimit:
			m.applyMemoryLimit(next.body)
		case commandExpiry:
			m.applyExpiry(next.body)
		case commandPause:
			m.applyPause(next.body)
		case commandRenewal:
			m.applyRenewal(next.tag, next.body)
		case commandArrival, commandArrivalSets:
			if event := m.applyArrival(next); next.tag != 0 {
				event.Tag = next.tag
				m.pending.Barriers = append(m.pending.Barriers, event)
			}
		}
	}
}

// prefetchCommits prepares the deduplication of the first maxPrefetchedChains commits in batch. It has no other effect.
func (m *Machine) prefetchCommits(batch []byte) {
	commitCount := 0
	for next, rest, ok := splitCommand(batch); ok && commitCount < maxPrefetchedChains; next, rest, ok = splitCommand(rest) {
		prefetch.Range(unsafe.SliceData(next.body), batchPrefetchBytes, min(len(next.body), batchPrefetchBytes))
		if next.kind == commandCommit {
			m.commits.AddPrefetch(next.body)
			commitCount++
		}
	}
	m.commits.PrefetchChains()
}

// applyCommit decides an attempt. The first attempt's outcome is recorded, failures
// included, so that a later attempt cannot succeed after a client saw a refusal.
func (m *Machine) applyCommit(body []byte) wire.CommitReply {
	if err := m.parseCommit(body); err != nil {
		return m.buildRefusal(kv.Errorf(kv.CodeInvalidArgument, "commit body of %d bytes: %v", len(body), err))
	}
	attempt := dedup.Attempt{ID: m.body.ID, User: m.body.User, BodyHash: dedup.HashBody(body, m.body.User, m.level)}
	if reply, ok := m.commits.FindReply(&attempt); ok && !mutation.Enabled(mutation.SkipDeduplication) {
		return reply
	}
	if reply, ok := m.commits.FindMergedReply(&attempt, m.body.RecentIndex); ok && !mutation.Enabled(mutation.SkipDeduplication) {
		return reply
	}
	if m.body.RecentIndex < m.commits.GetHorizon() {
		return m.buildRefusal(kv.Errorf(kv.CodeOutcomeUnknown,
			"the commit's recent log index %d is below the deduplication horizon %d", m.body.RecentIndex, m.commits.GetHorizon()))
	}
	reply := m.executeCommit(body)
	m.commits.RecordReply(attempt, reply, m.index)
	return reply
}

// checkRecentIndex exists because the horizon only protects a commit whose record is newer than its RecentIndex.
func (m *Machine) checkRecentIndex(recentIndex uint64) error {
	if recentIndex >= m.index {
		return kv.Errorf(kv.CodeInvalidArgument, "the commit's recent log index %d is not below its own log index %d", recentIndex, m.index)
	}
	return nil
}

func (m *Machine) executeCommit(body []byte) wire.CommitReply {
	if err := m.checkRecentIndex(m.body.RecentIndex); err != nil {
		return m.buildRefusal(err)
	}
	if m.level >= LevelCapacity && wire.IsMergedTxn(&m.body.Txn) {
		return m.executeMergedCommit()
	}
	if m.level >= LevelIntegrity && wire.IsGatherTxn(&m.body.Txn) {
		return m.executeGatherCommit()
	}
	return m.executeTxn(m.body.User, &m.body.Txn, body)
}

func (m *Machine) buildRefusal(err error) wire.CommitReply {
	cause := wire.NewError(err).Cause
	return wire.CommitReply{Result: cause.Code, Message: cause.Message, Version: m.version}
}

// GetPendingCommits returns the Commits of the next Update so far. They are final and immutable: Publish
// cannot fail, and changes no outcome.
func (m *Machine) GetPendingCommits() []CommitEvent { return slices.Clip(m.pending.Commits) }

// Publish hashes the tree once for all entries since the last call, and returns their effect.
func (m *Machine) Publish() *Update { return m.StartPublish()() }

// StartPublish is the part of Publish that needs the machine. It takes constant time if the previous
// finish has returned. finish builds the tree, and may run on any goroutine while further entries are applied.
func (m *Machine) StartPublish() (finish func() *Update) {
	update, state := m.pending, m.captureState()
	m.addDeadline(m.barriers.FindNextDeadline(m.logTime))
	m.addDeadline(m.leases.FindNextDeadline(m.logTime))
	// Consecutive batches have similar sizes, so this avoids most regrowth.
	m.pending = &Update{
		PreviousVersion: m.version,
		Keys:            make([]string, 0, len(update.Keys)*5/4),
		KeyFingerprints: make([]byte, 0, len(update.KeyFingerprints)*5/4),
		Commits:         make([]CommitEvent, 0, len(update.Commits)*5/4),
		writes:          update.writes.NewSuccessor(),
	}
	build := m.keys.GetEditor().Seal(func(built tree.Tree, replaced tree.Replacement) {
		m.publishState(state, built)
		update.Snapshot, update.replaced = state.Snapshot, replaced
	})
	return func() *Update {
		build()
		return update
	}
}

// SkipPublish is Publish for a replay, which needs no Update. It builds the tree in the
// background while further entries are applied, and State advances when that ends.
// The next Update is a reset. SetStoreID must not be called before the next Publish.
func (m *Machine) SkipPublish() {
	// A State that stayed behind would retain every node that the replay replaces.
	go m.StartPublish()()
	m.pending.IsReset = true
}

// State returns all replicated state as of the last Publish, or as of creation.
func (m *Machine) State() *State { return m.published.Load() }

// SetStoreID starts a new history after a forced recovery or a restore. State
// has the new ID at once, and the next Update is a reset.
func (m *Machine) SetStoreID(store kv.StoreID) {
	if store == m.store {
		return
	}
	m.store, m.pending.IsReset = store, true
	state := *m.State()
	state.Store = store
	m.publishState(&state, state.Tree)
}
