package rejoin

import (
	"errors"
	"fmt"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// Origin identifies the store whose leader wrote the end of a log. A restored or forced store has the Origin
// of its first log until it elects a leader, so an interrupted attempt never outranks the store that it was to replace.
type Origin struct {
	Store      kv.StoreID
	Generation uint64
}

// NewRestoredState returns the State of a store that starts from a backup.
func NewRestoredState(store kv.StoreID, generation uint64) State {
	return State{Store: store, Generation: generation, Origin: Origin{Store: store}, OriginTerm: InitialTerm}
}

// HasLog reports whether the disk holds entries of a store. A provisional disk does not.
func (d Disk) HasLog() bool { return d.Last != Position{} && !d.IsProvisional() }

// FindOrigin returns the store in which d.Last is a position.
func (d Disk) FindOrigin() Origin {
	if d.Last.Term > d.OriginTerm {
		return Origin{d.Store, d.Generation}
	}
	return d.Origin
}

// SetMinGeneration replaces Config.MinGeneration. The next Tick stops a member of a lower generation.
func (m *Machine) SetMinGeneration(generation uint64) { m.config.MinGeneration = generation }

// GetMinGeneration returns the lowest generation that the member may serve.
func (m *Machine) GetMinGeneration() uint64 {
	if m.reportTicks > 0 {
		return max(m.config.MinGeneration, m.reportedGeneration)
	}
	return m.config.MinGeneration
}

// IsReplaced reports whether the member holds a store that it may not serve.
func (m *Machine) IsReplaced() bool {
	return m.state.Store != 0 && m.state.Generation < m.GetMinGeneration()
}

// ObserveGeneration handles the news that a voter which this member dials holds the current store, of generation. If that is higher
// than the member's, it stops. Its cluster file is outdated, so it also marks its disk as damaged, and a restart does not resume it.
func (m *Machine) ObserveGeneration(generation uint64) Output {
	var output Output
	if m.state.Store == 0 || m.isProvisional || generation <= m.state.Generation {
		return output
	}
	if !m.IsReplaced() || !m.state.IsDamaged {
		m.state.IsDamaged = true
		m.changeStore(m.state, &output)
	}
	m.reportedGeneration, m.reportTicks = max(generation, m.GetMinGeneration()), answerLifetimeTicks
	return output
}

// canJoin reports whether the member may give up its disk for a store of generation.
func (m *Machine) canJoin(generation uint64) bool {
	return generation >= m.GetMinGeneration() && (m.state.Store == 0 || m.isProvisional || generation > m.state.Generation)
}

// ObserveListingStore handles the news that a majority of the voters of another store, of generation, lists this member.
// The membership may have changed so much that this member's polls never find that majority. So a member of a replaced store,
// or with a bootstrap that has seen no vote and no entry, empties its disk, and then finds its store as any empty one does.
func (m *Machine) ObserveListingStore(disk Disk, generation uint64, hasNewerMembership bool) Output {
	var output Output
	if m.IsReplaced() && m.canJoin(generation) || hasNewerMembership && m.hasUnusedBootstrap(disk) {
		m.changeStore(State{}, &output)
		output.DiscardLog = true
	}
	return output
}

// Selection says which store's log a forced recovery continues.
type Selection struct {
	// Store, unless 0, is the operator's choice. The logs of all other stores are then given up.
	Store kv.StoreID
	// Generation is the highest that any cluster file is known to name. Without Store, it selects the log, unless it is 0.
	// A higher generation does not prove a later store, because a bootstrap takes its own from a clock.
	Generation uint64
}

// Includes reports whether s allows a forced recovery to continue log. Without Store, that is a log of
// the named store, or of an interrupted forced recovery of it.
func (s Selection) Includes(log Log) bool {
	if s.Store != 0 {
		return s.Store == log.Origin.Store
	}
	return s.Generation == 0 || s.Generation == log.Origin.Generation || s.Generation == log.ParentGeneration
}

// Log describes the log of a member.
type Log struct {
	Origin Origin
	Last   Position
	// ParentGeneration is that of the log which the disk's store was forced to continue, or 0.
	ParentGeneration uint64
}

// DescribeLog returns the zero value unless HasLog.
func (d Disk) DescribeLog() Log {
	if !d.HasLog() {
		return Log{}
	}
	return Log{d.FindOrigin(), d.Last, d.Origin.Generation}
}

// CheckLogs returns a *BetterLogError or ErrStoreNotSelected unless a
// forced recovery may continue own although the member with Raft ID holder has other.
func (s Selection) CheckLogs(own, other Log, holder uint64) error {
	switch {
	case !s.Includes(own):
		return ErrStoreNotSelected
	case other == Log{}:
		return nil
	case other.Origin.Store != own.Origin.Store:
		if s.Store == 0 && (other.Origin.Generation >= s.Generation || own.Origin.Generation != s.Generation) {
			return ErrStoreNotSelected
		}
	case own.Last.Compare(other.Last) < 0:
		return &BetterLogError{Voter: holder}
	}
	return nil
}

// ErrStoreNotSelected means that a Selection does not single out the member's store.
var ErrStoreNotSelected = errors.New("its store is not known to be the current one")

// BetterLogError names the voter on which to run ForceRecover instead.
type BetterLogError struct{ Voter uint64 }

func (e *BetterLogError) Error() string {
	return fmt.Sprintf("the member with Raft ID %d has a more recent log; run it there", e.Voter)
}

// SkipLineage decodes and drops the lineage with which releases 0.5.0 to 0.8.0 end a State's enclosing message, and reports whether there was one.
func SkipLineage(c *wire.Codec) bool {
	if !c.HasTrailer(false) {
		return false
	}
	c.SkipStoreList()
	for range 4 { // the origin, its term, and two counts
		c.Uint64(new(uint64))
	}
	return true
}
