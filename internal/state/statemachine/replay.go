package statemachine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// This file has the rules of the levels below OldestServingLevel. No store serves at them, so they only replay what
// releases up to 0.8.0 have logged, and must never change. Each predicate is false for a store that serves.
// Apart from this file, only the encodings of checkpoints and digests compare a level with those levels.

// Until LevelAdministration.

func (l FeatureLevel) lacksUsers() bool { return l < LevelAdministration }

// Until LevelIsolation.

func (l FeatureLevel) lacksArrivalSets() bool    { return l < LevelIsolation }
func (l FeatureLevel) lacksFragments() bool      { return l < LevelIsolation }
func (l FeatureLevel) lacksDeletionLog() bool    { return l < LevelIsolation }
func (l FeatureLevel) lacksGrantLifetimes() bool { return l < LevelIsolation }

// Until LevelFencing.

func (l FeatureLevel) abortsUngrantedRounds() bool        { return l < LevelFencing }
func (l FeatureLevel) lacksArrivalSetConfirmations() bool { return l < LevelFencing }

func (l FeatureLevel) getPolicyFeatures() kv.PolicyFeatures {
	return kv.PolicyFeatures{HasLifetimes: !l.lacksGrantLifetimes(), HasRootJobs: l >= LevelFencing, HasSeparateLimits: l >= LevelCapacity}
}

// Until LevelAccounting.

func (l FeatureLevel) lacksUserShares() bool           { return l < LevelAccounting }
func (l FeatureLevel) lacksDeletionTags() bool         { return l < LevelAccounting }
func (l FeatureLevel) lacksBodyHashes() bool           { return l < LevelAccounting }
func (l FeatureLevel) lacksStartCommand() bool         { return l < LevelAccounting }
func (l FeatureLevel) trustsDelayedArrivalSets() bool  { return l < LevelAccounting }
func (l FeatureLevel) chargesNetGrowthOnly() bool      { return l < LevelAccounting }
func (l FeatureLevel) countsRepeatedPuts() bool        { return l < LevelAccounting }
func (l FeatureLevel) refusesPartlyRevokedLease() bool { return l < LevelAccounting }

// Until LevelProvenance.

func (l FeatureLevel) lacksBarrierTime() bool    { return l < LevelProvenance }
func (l FeatureLevel) boundsJobLogByCount() bool { return l < LevelProvenance }
func (l FeatureLevel) guessesTTLWriters() bool   { return l < LevelProvenance }

// convertOldState follows the rise from the level previous.
func (m *Machine) convertOldState(previous FeatureLevel) {
	if previous.lacksDeletionLog() {
		m.deletions.horizon = m.version
	} else if previous.lacksDeletionTags() && !m.level.lacksDeletionTags() {
		m.deletions.discardRecords()
	}
	m.setPolicy(m.policy) // Its checksum depends on the level.
	if previous.lacksGrantLifetimes() && m.level >= LevelAccounting && m.policy.Version != 0 {
		attachments := &m.leases.attachments
		attachments.root = attachments.setWriters(attachments.root, m.buildWriterFinder())
	}
}

// validateOldTxn returns the error of a release below LevelIsolation, which takes ReportsSize for a part of the kind.
func validateOldTxn(txn *kv.Txn) error {
	if err := txn.ValidateUpTo(kv.KnownKinds{NewestCondition: kv.ConditionAbsent, NewestOperation: kv.OperationRevokeLease}); err != nil {
		return err
	}
	for index := range txn.Operations {
		if operation := &txn.Operations[index]; operation.ReportsSize {
			return kv.Errorf(kv.CodeInvalidArgument, "unknown operation kind %d", operation.Kind|kv.ReportsSizeFlag)
		}
	}
	return nil
}

// AppendArrival is AppendArrivalSets as releases logged it below LevelIsolation. Such an arrival cannot be withdrawn.
func AppendArrival(batch []byte, tag uint64, arrive *wire.Arrive) []byte {
	var codec wire.Codec
	return appendCommand(batch, command{kind: commandArrival, tag: tag, body: codec.Append(nil, arrive)})
}

// parseOldArrival returns a commandArrival, which stays in m.arrive, as the arrival set with ID 0.
func (m *Machine) parseOldArrival(body []byte) (*wire.ArrivalSets, error) {
	arrive := &m.arrive
	if err := m.codec.Parse(body, arrive); err != nil {
		return nil, err
	}
	arrivalSets := []wire.ArrivalSet{{TTL: arrive.Timeout, Callers: convertRanks(arrive.Ranks)}}
	return &wire.ArrivalSets{Name: arrive.Name, Round: arrive.Round, Size: arrive.Size, ArrivalSets: arrivalSets}, arrive.Validate()
}

// The seeds keep the untagged hash of a key apart from that of a directory with the same name.
const keySeed, directorySeed = 0, 1

// recordUntaggedDeletion counts a raw prefix as its directory.
func (m *Machine) recordUntaggedDeletion(name string, seed uint64) {
	if seed == directorySeed {
		name = name[:strings.LastIndexByte(name, '/')+1]
	}
	if !m.level.lacksDeletionLog() {
		m.deletions.addRecord(deletion{xxh3.HashStringSeed(name, seed), m.version})
	}
}

func (t *deletionTable) mayHaveDeletedUntagged(key string, afterVersion uint64) bool {
	newestVersion := max(t.horizon, t.newestVersions[xxh3.HashStringSeed(key, keySeed)])
	for end := range len(key) + 1 {
		if end == 0 || key[end-1] == '/' {
			newestVersion = max(newestVersion, t.newestVersions[xxh3.HashStringSeed(key[:end], directorySeed)])
		}
	}
	return newestVersion > afterVersion
}

// discardRecords moves the horizon past all records.
func (t *deletionTable) discardRecords() {
	if count := len(t.records); count > 0 {
		*t = deletionTable{deletionLog: deletionLog{horizon: t.records[count-1].version}}
	}
}

// inferWriter returns the writer of an attachment from a level that recorded none. A TTL counts as that of the innermost read-write grant.
func (m *Machine) inferWriter(attached *attachment) uint32 {
	if attached.lease == 0 {
		for grant := range m.policy.FindEnclosingGrants(attached.key) {
			if grant.IsWritable {
				return grant.User
			}
		}
	} else if !m.hasLostGrant(m.leases.live[attached.lease].user, attached.key) {
		return 0
	}
	return m.getUnknownWriter(attached.lease)
}

// buildWriterFinder returns inferWriter below LevelProvenance. From that level, a TTL belongs to the last writer of its key, whom a
// deduplication record names: that user set the TTL, or kept it. Without a record, the grants are evidence only if they are older than that write.
func (m *Machine) buildWriterFinder() func(*attachment) uint32 {
	if m.level.guessesTTLWriters() {
		return m.inferWriter
	}
	authors := m.commits.listAuthors()
	return func(attached *attachment) uint32 {
		if attached.lease != 0 {
			return m.inferWriter(attached)
		}
		version := m.keys.editor.Item(attached.key).Version
		index, isFound := slices.BinarySearchFunc(authors, version, func(author commitAuthor, target uint64) int { return cmp.Compare(author.version, target) })
		switch {
		case isFound && authors[index].user != 0:
			return authors[index].user
		case isFound, version > m.policy.Version: // Full access may only have appended.
			return m.inferWriter(attached)
		}
		return m.getUnknownWriter(0)
	}
}

// addRanks is for a round without arrival sets.
func (r *round) addRanks(ranks []uint32) {
	for _, rank := range ranks {
		if !r.hasRank(rank) {
			r.toggleRank(rank)
			r.arrivedCount++
			r.ranksChecksum += hashNumbers(uint64(rank))
		}
	}
}
