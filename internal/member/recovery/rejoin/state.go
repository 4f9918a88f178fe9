package rejoin

import (
	"cmp"
	"encoding/binary"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	epochShift = 32
	// maxEpoch keeps every term of an epoch, and of the next one, within a uint64.
	maxEpoch = 1 << 31
)

// ExtractEpoch returns the epoch of a Raft term.
func ExtractEpoch(term uint64) uint64 { return term >> epochShift }

// Position is the term and index of a log's last entry, or of its checkpoint if no entry follows.
type Position struct{ Term, Index uint64 }

// Compare orders positions as Raft's election does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// ConflictsWith reports whether no log can hold both positions. The terms of one log never fall.
func (p Position) ConflictsWith(other Position) bool {
	return p.Term != other.Term && cmp.Compare(p.Term, other.Term) != cmp.Compare(p.Index, other.Index)
}

// codeAsString codes p as a string of fixed length.
func (p *Position) codeAsString(c *wire.Codec) {
	var encoded [16]byte
	binary.LittleEndian.PutUint64(encoded[:], p.Term)
	binary.LittleEndian.PutUint64(encoded[8:], p.Index)
	c.Uint64(new(uint64(len(encoded))))
	c.Array(encoded[:])
	p.Term, p.Index = binary.LittleEndian.Uint64(encoded[:]), binary.LittleEndian.Uint64(encoded[8:])
}

func maxPosition(a, b Position) Position {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// State is what the protocol keeps on a member's disk.
type State struct {
	Store kv.StoreID // 0 on an empty disk
	// Generation is equal on all members of Store. Each new store has a higher one. It is 0 in a store of release 0.8.0 or earlier.
	Generation uint64
	// Origin and OriginTerm describe the end of the log that a restored or forced Store started with.
	Origin     Origin
	OriginTerm uint64
	Epoch      uint64    // the highest epoch reserved here
	IsDamaged  bool      // the log is known to have lost entries, and has not reached a floor since
	Bootstrap  Bootstrap // zero unless this disk's own bootstrap led to Store
	Recoveries RecoveryEpochs
	// HasDroppedFrame means that the log ended in an invalid frame, and has not reached a floor since.
	// Without a witness, a torn write looks like damage to an acknowledged one.
	HasDroppedFrame bool
	// Committed, unless zero, is a committed entry that the member's log must reach before it has recovered.
	// An answer reports Disk.Commit instead, if that is higher.
	Committed Position
	// HaltVersion, unless 0, records proof that Store has continued without a confirmed commit.
	// It applies to the members whose membership version is below it.
	HaltVersion uint64
}

// copyStore returns the State of a member that has no log of s.Store yet.
func (s *State) copyStore() State {
	return State{Store: s.Store, Generation: s.Generation, Origin: s.Origin, OriginTerm: s.OriginTerm, IsDamaged: true}
}

// Code implements wire.Layout. The enclosing file or connection carries the format version.
// The count of forced recoveries and the revocable fence of release 0.8.0 are dropped. Release 0.9.0 drops them too,
// and ignores unknown flags, so the fence's fields carry Committed and HaltVersion if hasEvidence is set.
func (s *State) Code(c *wire.Codec) {
	wire.Uint(c, &s.Store)
	c.Uint64(new(uint64))
	c.Uint64(&s.Epoch)
	hasEvidence := s.Committed != Position{} || s.HaltVersion != 0
	hasBootstrap, hasRecoveries, hasFence, hasGeneration := s.Bootstrap != Bootstrap{}, !s.Recoveries.IsEmpty(), hasEvidence, s.Generation > 0
	c.Flags(&s.IsDamaged, &hasBootstrap, &hasRecoveries, &hasFence, &hasGeneration, &s.HasDroppedFrame, &hasEvidence)
	if hasBootstrap {
		wire.Uint(c, &s.Bootstrap.Hash)
		c.Uint64(&s.Bootstrap.Nonce)
	}
	if hasRecoveries {
		s.Recoveries.Code(c)
	}
	if hasEvidence {
		s.Committed.codeAsString(c)
		c.Uint64(&s.HaltVersion)
	} else if hasFence {
		c.String(new(string))
		c.Uint64(new(uint64))
	}
	if hasGeneration {
		c.Uint64(&s.Generation)
		wire.Uint(c, &s.Origin.Store)
		c.Uint64(&s.Origin.Generation)
		c.Uint64(&s.OriginTerm)
		c.Uint64(&s.Bootstrap.Generation)
	}
}

// Disk summarizes a member's durable state. The zero value is an empty or corrupt data directory.
type Disk struct {
	State
	Term uint64 // of the Raft hard state; 0 after a bootstrap
	Last Position
	// Commit is the last entry of the log that is known to be committed. No Message has this field.
	Commit Position
}

// DiskStatus is what the witness says about the disk.
type DiskStatus uint8

// The disk statuses.
const (
	DiskUnknown    DiskStatus = iota // there is no witness, as after a reboot
	DiskIntact                       // the disk holds everything that the member acknowledged
	DiskRolledBack                   // the disk is behind the witness
)

// Kind is the type of a Message.
type Kind uint8

// The kinds of messages.
const (
	KindPoll   Kind = iota + 1 // asks for an answer, and for an epoch to be reserved or fenced
	KindAnswer                 // reports the sender's disk
	KindForce                  // moves the receiver into the store of a forced recovery
)

// Message is the protocol's only message. Every kind is idempotent.
type Message struct {
	Kind Kind
	// SenderNonce and ReceiverNonce are the Config.Nonce of each end. A poll has no ReceiverNonce.
	SenderNonce, ReceiverNonce uint64
	// Store is the store that a poll's epochs apply to, or that a forced recovery replaces.
	Store kv.StoreID
	// ReserveEpoch and FenceEpoch are a poll's minimums for State.Epoch and for the epoch of the term.
	ReserveEpoch, FenceEpoch uint64
	// Disk is the sender's: the current one in an answer, and the first of the new store in KindForce.
	// A poll has only its HaltVersion and Committed.
	Disk Disk
	// IsRecovered means that the sender of an answer cannot have a rolled-back disk.
	IsRecovered bool
	// AnsweredLast is, in KindForce, the end of the receiver's log in the answer that made it a founder.
	AnsweredLast Position
}

// Code implements wire.Layout.
func (m *Message) Code(c *wire.Codec) {
	wire.Uint(c, &m.Kind)
	c.Uint64(&m.SenderNonce)
	c.Uint64(&m.ReceiverNonce)
	wire.Uint(c, &m.Store)
	switch m.Kind {
	case KindAnswer:
		c.Bool(&m.IsRecovered)
		c.Bool(new(true)) // Release 0.8.0 records State.Recoveries if this is set.
	case KindForce:
		c.Uint64(&m.AnsweredLast.Term)
		c.Uint64(&m.AnsweredLast.Index)
	default:
		c.Uint64(&m.ReserveEpoch)
		c.Uint64(&m.FenceEpoch)
	}
	m.Disk.Code(c) // its State
	c.Uint64(&m.Disk.Term)
	c.Uint64(&m.Disk.Last.Term)
	c.Uint64(&m.Disk.Last.Index)
	SkipLineage(c)
}

// Envelope addresses a Message by Raft ID.
type Envelope struct {
	To      uint64
	Message Message
}

// Output is the work that a call leaves to the driver, in field order. The zero value is no work.
type Output struct {
	// StopRaft stops Raft, if it runs, and waits for its writes. It precedes every change of State.Store.
	StopRaft bool
	// DiscardLog replaces the data directory by an empty log and Save, or leaves it empty if Save has no Store.
	DiscardLog bool
	// RetainFiles, with DiscardLog, keeps even files that could not be opened, because they may be the last copy of a commit.
	RetainFiles bool
	// Save is the State to persist, or nil. The state machine takes its store ID from it.
	Save *State
	// Term, unless 0, is a minimum for the Raft term. While Raft runs, step MsgForgetLeader with
	// this term. Otherwise persist it, with no vote, if it is above the hard state's.
	Term uint64
	// CreateWitness creates the witness, which may already exist.
	CreateWitness bool
	// StartRaft starts Raft from the disk, once the writes requested so far are durable.
	StartRaft bool
	// Messages may be sent at once, and may be dropped.
	Messages []Envelope
}
