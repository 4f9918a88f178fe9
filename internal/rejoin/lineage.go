package rejoin

import (
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// Lineage records the stores that a store has replaced. It is equal on all members of the store, and never changes.
// It is zero for a bootstrapped store, and for one that a release up to 0.4.0 had to be able to open.
type Lineage struct {
	Replaced kv.StoreList
	// ForkTerm is the term of the last entry that the store started with, and Origin the store whose log that entry
	// extends. Origin is 0 after a restore, whose positions compare with no earlier store's.
	Origin   kv.StoreID
	ForkTerm uint64
	// The first PendingCount of Replaced may continue until the store has elected a leader.
	PendingCount uint8
	// The first SoleVoterCount of Replaced were replaced by a sole voter, which cannot exclude that they have gained voters.
	SoleVoterCount uint8
}

// NewRestoredLineage returns the Lineage of a store that is restored from a backup of source, which is 0 if unknown.
// earlierStores, oldest first, are other stores that existed before the restore.
func NewRestoredLineage(source kv.StoreID, earlierStores ...kv.StoreID) Lineage {
	if source == 0 {
		return Lineage{}
	}
	stores := []kv.StoreID{source}
	for _, store := range slices.Backward(earlierStores) {
		if store != 0 && store != source {
			stores = append(stores, store)
		}
	}
	replaced := kv.NewStoreList(stores...)
	return Lineage{Replaced: replaced, ForkTerm: InitialTerm, PendingCount: uint8(replaced.Len())}
}

// Code implements wire.Layout for the last field of a message. The zero value has no bytes.
func (l *Lineage) Code(c *wire.Codec) {
	if c.HasTrailer(l.Replaced.Len() > 0) {
		c.StoreList(&l.Replaced)
		wire.Uint(c, &l.Origin)
		c.Uint64(&l.ForkTerm)
		wire.Uint(c, &l.PendingCount)
		wire.Uint(c, &l.SoleVoterCount)
	} else if *l != (Lineage{}) {
		*l = Lineage{}
	}
}

// HasReplaced reports whether the store was created to replace id.
func (l *Lineage) HasReplaced(id kv.StoreID) bool { return l.Replaced.Contains(id) }

// ListFenced returns the stores that nobody may use once this one has elected a leader.
func (l *Lineage) ListFenced() kv.StoreList { return l.Replaced.SkipIDs(int(l.SoleVoterCount)) }

// HasLog reports whether the disk holds entries of a store. A provisional disk does not.
func (d Disk) HasLog() bool { return d.Last != Position{} && !d.IsProvisional() }

// HasElected reports whether the log has an entry of a leader of the disk's own store.
func (d Disk) HasElected() bool { return d.Last.Term > d.Lineage.ForkTerm }

// findLogStore returns the store in which d.Last is a position.
func (d Disk) findLogStore() kv.StoreID {
	if d.HasElected() || d.Lineage.Origin == 0 {
		return d.Store
	}
	return d.Lineage.Origin
}

func (d Disk) countPending() int {
	if d.HasElected() {
		return 0
	}
	return int(d.Lineage.PendingCount)
}

// supersedes reports whether d provably holds every commit of other that no completed restore or forced recovery gave up.
func (d Disk) supersedes(other Disk) bool {
	switch {
	case !other.HasLog():
		return true
	case !d.HasLog():
		return false
	case d.Store == other.Store || d.findLogStore() == other.findLogStore():
		return d.Last.Compare(other.Last) >= 0
	default:
		return d.Lineage.Replaced.SkipIDs(d.countPending()).Contains(other.findLogStore())
	}
}

// CheckLogOrder returns a *BetterLogError or an *UnorderedLogError unless a
// forced recovery may continue own although the member with Raft ID holder has other.
func CheckLogOrder(own, other Disk, holder uint64) error {
	switch {
	case own.supersedes(other):
		return nil
	case other.supersedes(own):
		return &BetterLogError{Voter: holder}
	default:
		return &UnorderedLogError{Holder: holder, Store: other.Store}
	}
}

// BetterLogError names the voter on which to run ForceRecover instead.
type BetterLogError struct{ Voter uint64 }

func (e *BetterLogError) Error() string {
	return fmt.Sprintf("the member with Raft ID %d has a more recent log; run it there", e.Voter)
}

// UnorderedLogError names a member whose store is not known to be older or newer than this member's.
type UnorderedLogError struct {
	Holder uint64
	Store  kv.StoreID
}

func (e *UnorderedLogError) Error() string {
	return fmt.Sprintf("the member with Raft ID %d holds store %s, which may be the newer one", e.Holder, e.Store)
}

// buildLineage returns the Lineage of a store that continues disk, and replaces the stores of all answers.
func (m *Machine) buildLineage(disk Disk) Lineage {
	if disk.Lineage == (Lineage{}) && m.config.NeedsOldFormat != nil && m.config.NeedsOldFormat() {
		return Lineage{}
	}
	lineage := Lineage{Replaced: disk.Lineage.Replaced.PrependID(disk.Store), Origin: disk.findLogStore(), ForkTerm: disk.Last.Term}
	addedCount := 1
	for _, a := range m.answers {
		if a.disk.Store != 0 && !a.disk.IsProvisional() && !lineage.HasReplaced(a.disk.Store) {
			lineage.Replaced = lineage.Replaced.PrependID(a.disk.Store)
			addedCount++
		}
	}
	lineage.PendingCount = uint8(min(addedCount+disk.countPending(), lineage.Replaced.Len()))
	if len(m.config.Voters) == 1 {
		lineage.SoleVoterCount = uint8(min(addedCount+int(disk.Lineage.SoleVoterCount), lineage.Replaced.Len()))
	}
	return lineage
}

// ObserveElectedStore handles the news that the store of other has elected a leader. isMember is whether
// this member, with its Raft ID, belongs to that store. If that store has replaced this member's, the member
// joins it after a forced recovery. Otherwise it stops, and marks its disk as damaged so that a restart does not resume it.
// reporter is the name of the voter on whose word alone the news counts, or empty if that store lists this member's name.
func (m *Machine) ObserveElectedStore(other State, isMember bool, reporter string) Output {
	var output Output
	switch {
	case m.isProvisional || !other.Lineage.ListFenced().Contains(m.state.Store):
	case isMember && other.Generation > m.state.Generation:
		m.joinStore(other, &output)
	default:
		m.fenceStore(other.Store, reporter, &output)
	}
	return output
}

// mayHaveReplaced reports whether s comes from a restore or a forced recovery, and other is not known, or likely, to be the later store.
func (s *State) mayHaveReplaced(other State) bool {
	isSuperseded := func(store kv.StoreID) bool { return store == other.Store || other.Lineage.HasReplaced(store) }
	for index := range min(int(s.Lineage.SoleVoterCount), s.Lineage.Replaced.Len()) {
		if isSuperseded(s.Lineage.Replaced.GetID(index)) {
			return false // The voter continues a disk from the time when it was the only one.
		}
	}
	return s.Lineage.ListFenced().Len() > 0 && !isSuperseded(s.Store)
}

// ShouldReportServing reports whether a recovered member with d must make a member of other call ObserveServingVoter.
// That is needless if its Lineage records other, because of ObserveElectedStore.
//
// A machine has one witness. So if the member has ever been in other, it has left that store for this one, which needs
// no leader to show. But a voter can miss a forced recovery, and stay in an earlier, abandoned store.
func (d Disk) ShouldReportServing(other State, hasLeader bool) bool {
	return (hasLeader || d.HasElected() && other.Generation == 0) && !d.Lineage.HasReplaced(other.Store) && d.mayHaveReplaced(other)
}

// ObserveServingVoter handles the news that the voter called reporter serves the store of other, whose
// Lineage may lack the store that it has replaced. The member stops if that can be its own.
func (m *Machine) ObserveServingVoter(other State, reporter string) Output {
	var output Output
	if !m.isProvisional && other.mayHaveReplaced(m.state) {
		m.fenceStore(other.Store, reporter, &output)
	}
	return output
}
