package replicated

import "holloway.example/rootcast/internal/model/kv"

// Level selects the rules by which the log is applied. It is replicated and only rises,
// so members of different releases agree on every entry.
type Level uint32

// The feature levels.
const (
	// LevelInitial is the level of a store that has no record of one.
	LevelInitial Level = iota + 1
	// LevelAdministration adds grants, quotas and membership changes.
	LevelAdministration
	// LevelIsolation keeps jobs apart: arrivals end with their callers, and access ends with its grant.
	LevelIsolation
	// LevelFencing rejects superseded requests, and keeps log writes off the pages of earlier frames.
	LevelFencing
	// LevelAccounting applies an administrator's command at most once, and limits each user's share of the shared tables.
	LevelAccounting
	// LevelProvenance records where state came from, so that outdated state has no effect.
	LevelProvenance
	// LevelCapacity adds conditional puts, bounds the store by its members' memory, and distrusts the writers of older TTLs.
	LevelCapacity
	// LevelIntegrity is that of release 0.10.0. docs/formats.md lists its rules.
	LevelIntegrity

	// OldestServingLevel is that of release 0.8.0. The lower levels only replay what earlier releases have logged.
	OldestServingLevel = LevelProvenance
	// NewestLevel is the highest level that this build applies.
	NewestLevel = LevelIntegrity
)

// The predicates below select the rules of the levels below OldestServingLevel. No store serves at them, so they only replay what
// releases up to 0.8.0 have logged, and must never change. Each is false for a store that serves. Apart from them, only the
// encodings of checkpoints and digests compare a level with those levels. The code for those rules is in each package's replay.go.

// LacksUsers reports whether commands have no user, and the store has no policy.
func (l Level) LacksUsers() bool { return l < LevelAdministration }

// LacksArrivalSets reports whether arrivals cannot be withdrawn.
func (l Level) LacksArrivalSets() bool { return l < LevelIsolation }

// LacksFragments reports whether batches cannot be staged.
func (l Level) LacksFragments() bool { return l < LevelIsolation }

// LacksDeletionLog reports whether deletions have no records.
func (l Level) LacksDeletionLog() bool { return l < LevelIsolation }

// LacksGrantLifetimes reports whether a lease or a TTL outlasts the grant of its writer.
func (l Level) LacksGrantLifetimes() bool { return l < LevelIsolation }

// AbortsUngrantedRounds reports whether a prefix deletion aborts rounds at which its user may not arrive.
func (l Level) AbortsUngrantedRounds() bool { return l < LevelFencing }

// LacksArrivalSetConfirmations reports whether arrival sets stay confirmed across an election.
func (l Level) LacksArrivalSetConfirmations() bool { return l < LevelFencing }

// LacksUserShares reports whether one user may fill a shared table.
func (l Level) LacksUserShares() bool { return l < LevelAccounting }

// LacksDeletionTags reports whether the deletion of a raw prefix is recorded as that of its directory.
func (l Level) LacksDeletionTags() bool { return l < LevelAccounting }

// LacksBodyHashes reports whether deduplication records have no hash of the body.
func (l Level) LacksBodyHashes() bool { return l < LevelAccounting }

// LacksStartCommand reports whether the log cannot set the first version of a store.
func (l Level) LacksStartCommand() bool { return l < LevelAccounting }

// TrustsDelayedArrivalSets reports whether a delayed arrival set needs no challenge.
func (l Level) TrustsDelayedArrivalSets() bool { return l < LevelAccounting }

// ChargesNetGrowthOnly reports whether quotas are neither checked stepwise nor credited for prefix deletions.
func (l Level) ChargesNetGrowthOnly() bool { return l < LevelAccounting }

// CountsRepeatedPuts reports whether each put of one key in a commit counts against the limits of leases.
func (l Level) CountsRepeatedPuts() bool { return l < LevelAccounting }

// RefusesPartlyRevokedLease reports whether a lease with any key outside its user's grants cannot be renewed.
func (l Level) RefusesPartlyRevokedLease() bool { return l < LevelAccounting }

// LacksBarrierTime reports whether arrival sets have no liveness time.
func (l Level) LacksBarrierTime() bool { return l < LevelProvenance }

// BoundsJobLogByCount reports whether the log of job commands is bounded by count and not by size.
func (l Level) BoundsJobLogByCount() bool { return l < LevelProvenance }

// GuessesTTLWriters reports whether the grants alone determine the unrecorded writer of a TTL.
func (l Level) GuessesTTLWriters() bool { return l < LevelProvenance }

// GetPolicyFeatures returns the kinds of policy change that the level has.
func (l Level) GetPolicyFeatures() kv.PolicyFeatures {
	return kv.PolicyFeatures{
		HasLifetimes: !l.LacksGrantLifetimes(), HasRootJobs: l >= LevelFencing, HasRates: l >= LevelCapacity, MarksJobs: l >= LevelIntegrity,
	}
}
