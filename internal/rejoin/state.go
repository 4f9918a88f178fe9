package rejoin

import (
	"cmp"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

const (
	epochShift = 32
	// maxEpoch keeps every term of an epoch, and of the next one, within a uint64.
	maxEpoch = 1 << 31
	// upgradeGenerationStep is more forced recoveries than a store ever has. See State.IsForcedUpgrade.
	upgradeGenerationStep = 1 << 20
)

// ExtractEpoch returns the epoch of a Raft term.
func ExtractEpoch(term uint64) uint64 { return term >> epochShift }

// Position is the term and index of a log's last entry, or of its checkpoint if no entry follows.
type Position struct{ Term, Index uint64 }

// Compare orders positions as Raft's election does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// State is what the protocol keeps on a member's disk. A bootstrap sets only Store and Bootstrap.
type State struct {
	Store      kv.StoreID // 0 on an empty disk
	Generation uint64     // 0 after a bootstrap or a restore; each forced recovery raises it
	Epoch      uint64     // the highest epoch reserved here
	IsDamaged  bool       // the log is known to have lost entries, and has not reached a floor since
	// Lineage is not part of Code, because it must be the last field of the enclosing message.
	Lineage   Lineage
	Bootstrap Bootstrap // zero unless this disk's own bootstrap led to Store
	// Recoveries is empty until every member supports it.
	Recoveries RecoveryEpochs
	// Fence is saved only once every member supports Recoveries, and is zero in a Message.
	Fence RevocableFence
}

// IsForcedUpgrade reports whether Config.NeedsUpgrade held for the forced recovery that created Store. Only such a recovery
// raises Generation to a multiple of upgradeGenerationStep. So the mark is written and sent with the store ID, and every release parses it.
func (s *State) IsForcedUpgrade() bool {
	return s.Generation > 0 && s.Generation%upgradeGenerationStep == 0
}

// Code implements wire.Layout. The enclosing file or connection carries the format version.
func (s *State) Code(c *wire.Codec) {
	wire.Uint(c, &s.Store)
	c.Uint64(&s.Generation)
	c.Uint64(&s.Epoch)
	hasBootstrap := s.Bootstrap != Bootstrap{}
	hasRecoveries, hasFence := !s.Recoveries.IsEmpty(), s.Fence.IsSet()
	c.Flags(&s.IsDamaged, &hasBootstrap, &hasRecoveries, &hasFence)
	if hasBootstrap {
		wire.Uint(c, &s.Bootstrap.Hash)
		c.Uint64(&s.Bootstrap.Nonce)
	}
	if hasRecoveries {
		s.Recoveries.Code(c)
	}
	if hasFence {
		s.Fence.Code(c)
	}
}

// Disk summarizes a member's durable state. The zero value is an empty or corrupt data directory.
type Disk struct {
	State
	Term uint64 // of the Raft hard state; 0 after a bootstrap
	Last Position
}

// Verdict is what the witness says about the disk.
type Verdict uint8

// The verdicts.
const (
	VerdictUnknown    Verdict = iota // there is no witness, as after a reboot
	VerdictIntact                    // the disk holds everything that the member acknowledged
	VerdictRolledBack                // the disk is behind the witness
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
	Disk Disk
	// IsRecovered means that the sender of an answer cannot have a rolled-back disk. Releases up to 0.4.0 never set it.
	IsRecovered bool
	// RecordsRecoveries means that the sender of an answer knows every member to support State.Recoveries.
	RecordsRecoveries bool
}

// Code implements wire.Layout.
func (m *Message) Code(c *wire.Codec) {
	wire.Uint(c, &m.Kind)
	c.Uint64(&m.SenderNonce)
	c.Uint64(&m.ReceiverNonce)
	wire.Uint(c, &m.Store)
	if m.Kind == KindAnswer { // Its own fields replace those of a poll, so every release can parse it.
		c.Bool(&m.IsRecovered)
		c.Bool(&m.RecordsRecoveries)
	} else {
		c.Uint64(&m.ReserveEpoch)
		c.Uint64(&m.FenceEpoch)
	}
	m.Disk.Code(c) // its State
	c.Uint64(&m.Disk.Term)
	c.Uint64(&m.Disk.Last.Term)
	c.Uint64(&m.Disk.Last.Index)
	m.Disk.Lineage.Code(c)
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
