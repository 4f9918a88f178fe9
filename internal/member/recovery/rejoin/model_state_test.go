package rejoin

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/kv"
)

// This file holds the state of the model. Every type consists of bytes without
// padding, so a world is a value that can be copied, compared and hashed.

const (
	maxMembers = 5
	maxEntries = 18
	maxDelayed = 2

	noEntry        = 0 // the last entry of an empty log
	bootstrapEntry = 1
	firstWrite     = 2 // in the bootstrap term; its leader is elected in the initial state

	// A member's nonce is currentNonce. When it restarts, every copy held elsewhere becomes staleNonce.
	currentNonce = 1
	staleNonce   = 2
)

type packedTerm struct{ epoch, count uint8 }

func packTerm(term uint64) packedTerm { return packedTerm{uint8(ExtractEpoch(term)), uint8(term)} }

func (t packedTerm) unpack() uint64 { return uint64(t.epoch)<<epochShift | uint64(t.count) }

type packedPosition struct {
	term  packedTerm
	index uint8
}

func packPosition(p Position) packedPosition { return packedPosition{packTerm(p.Term), uint8(p.Index)} }

func (p packedPosition) unpack() Position { return Position{p.term.unpack(), uint64(p.index)} }

type packedDisk struct {
	store, generation, epoch      uint8
	isDamaged                     bool
	term                          packedTerm
	last                          packedPosition
	originStore, originGeneration uint8
	originTerm                    packedTerm
	hasDroppedFrame               bool
	committed                     packedPosition
}

func packDisk(d Disk) packedDisk {
	return packedDisk{uint8(d.Store), uint8(d.Generation), uint8(d.Epoch), d.IsDamaged, packTerm(d.Term), packPosition(d.Last),
		uint8(d.Origin.Store), uint8(d.Origin.Generation), packTerm(d.OriginTerm), d.HasDroppedFrame, packPosition(d.Committed)}
}

func (d packedDisk) unpack() Disk {
	state := State{Store: kv.StoreID(d.store), Generation: uint64(d.generation), Epoch: uint64(d.epoch), IsDamaged: d.isDamaged}
	state.Origin, state.OriginTerm = Origin{kv.StoreID(d.originStore), uint64(d.originGeneration)}, d.originTerm.unpack()
	state.HasDroppedFrame, state.Committed = d.hasDroppedFrame, d.committed.unpack()
	return Disk{State: state, Term: d.term.unpack(), Last: d.last.unpack()}
}

// dataDirectory is everything that a member persists. A log is identified by its last entry.
type dataDirectory struct {
	packedDisk
	lastEntry uint8
	vote      uint8 // the entry of the candidate, or noEntry
	// applied is the newest change in the log that is known to be committed. It is Raft's membership.
	applied uint8
	// commit is the entry of Disk.Commit, and recoveries is State.Recoveries. Each is set only in the scenarios of its evidence.
	commit     uint8
	recoveries [maxMembers]uint8
}

func (d *dataDirectory) raiseTerm(term packedTerm) {
	if term.unpack() > d.term.unpack() {
		d.term, d.vote = term, noEntry
	}
}

type packedAnswer struct {
	disk          packedDisk
	nonce         uint8 // 0 if there is no answer
	founderNonce  uint8 // 0 if the voter is no founder
	founderLast   packedPosition
	isRecovered   bool
	recoveryEpoch uint8 // the holder's entry in State.Recoveries
}

// packedMachine holds a Machine between calls. Its requested state and term are omitted,
// because the model completes an Output's writes, or crashes, before the next call.
type packedMachine struct {
	phase              phase
	epoch              uint8
	floor              packedPosition
	isRaftRunning      bool
	reportedGeneration uint8 // until the answers expire
	forcedStore        uint8 // forcedRecovery.previousStore; 0 if there is none
	forcedDisk         packedDisk
}

type modelMember struct {
	disk, backup dataDirectory
	machine      packedMachine
	hasWitness   bool
	// fileGeneration is the generation that the member's cluster file names.
	fileGeneration uint8
	// known is the newest change that the process knows to be committed. It is the Machine's membership.
	known   uint8
	remnant uint8 // the entry of Config.Remnant
	isBad   bool  // the disk was rolled back or emptied, and the member has not recovered since
	// The votes and acknowledgments that the member ever sent, by entry. They survive the loss of its disk.
	hasVoted, hasAcknowledged [maxEntries]bool
}

// modelEntry is a candidacy, and once it is elected also the leader and the one entry that it
// appends. It outlives its member's crashes, which stands for any delay of Raft's messages.
// A membership change is a further entry of such a leader. So is bootstrapEntry, for the first membership.
type modelEntry struct {
	store, parent          uint8
	position               packedPosition
	isElected, isCommitted bool
	isObsolete             bool // created after a later store had committed

	// The remaining fields are set only in scenarios with changes.
	isChange bool
	// isApplicable is set on a change once it, or a later entry in its log, is committed.
	isApplicable     bool
	voters, learners uint8 // bit sets: the membership that a change creates
	// applied is the change whose voters elect and commit this entry, which its appends report as committed.
	applied uint8
	// leader is the member, as a bit set, while the same process leads and this is its last entry.
	leader uint8
	// sentEpoch travels with the entry's requests, and commitEpoch with the news of its commit.
	sentEpoch, commitEpoch uint8
}

// delayedMessage can be delivered at any later time, and any number of times.
type delayedMessage struct {
	kind                       Kind // 0 if the slot is unused
	from, to                   uint8
	senderNonce, receiverNonce uint8
	store, reserve, fence      uint8
	disk                       packedDisk
	sender                     announcement
	isRecovered                bool
	answeredLast               packedPosition
}

// announcement is what precedes each message of a member.
type announcement struct{ known, epoch uint8 }

func packMessage(from, to uint8, m Message, sender announcement) delayedMessage {
	return delayedMessage{m.Kind, from, to, uint8(m.SenderNonce), uint8(m.ReceiverNonce),
		uint8(m.Store), uint8(m.ReserveEpoch), uint8(m.FenceEpoch), packDisk(m.Disk), sender, m.IsRecovered, packPosition(m.AnsweredLast)}
}

func (d delayedMessage) unpack() Message {
	return Message{
		Kind: d.kind, SenderNonce: uint64(d.senderNonce), ReceiverNonce: uint64(d.receiverNonce), Store: kv.StoreID(d.store),
		ReserveEpoch: uint64(d.reserve), FenceEpoch: uint64(d.fence), Disk: d.disk.unpack(), IsRecovered: d.isRecovered,
		AnsweredLast: d.answeredLast.unpack(),
	}
}

// budget counts the steps of each bounded kind that remain.
type budget struct {
	reboots, powerLosses      uint8 // of one member, and of all at once
	diskLosses                uint8
	backups                   uint8 // without one, a rollback returns to the bootstrap
	elections, delays, forces uint8
	changes                   uint8 // promotions and removals
	restores, bootstraps      uint8 // of all members, and of one member after that
	pushes                    uint8 // of the cluster file to one member
}

type world struct {
	members                [maxMembers]modelMember
	answers                [maxMembers][maxMembers]packedAnswer // by holder, then by voter
	entries                [maxEntries]modelEntry
	delayed                [maxDelayed]delayedMessage
	entryCount, storeCount uint8
	budget                 budget
	promisedEntry          uint8 // see isPromised
	isAsymmetric           bool  // sortMembers keeps the order
}

func hashValue[T any](value *T) uint64 {
	return xxh3.Hash(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}

// containsEntry reports whether the log that ends at last contains entry.
func (w *world) containsEntry(last, entry uint8) bool {
	for last > entry {
		last = w.entries[last].parent
	}
	return last == entry
}

// renumberSet converts a bit set of members to the numbering in which order holds each member's previous index.
func renumberSet(set uint8, order []uint8) (renumbered uint8) {
	for index, previous := range order {
		renumbered |= set >> previous & 1 << index
	}
	return renumbered
}

// sortMembers renumbers the members so that most symmetric worlds become equal.
// It returns the previous index of each member.
func (w *world) sortMembers(memberCount uint8) (order [maxMembers]uint8) {
	var ownKeys, keys [maxMembers]uint64
	for index := range memberCount {
		order[index], ownKeys[index] = index, hashValue(&w.members[index])
	}
	if w.isAsymmetric {
		return order
	}
	for position, entry := range w.entries[:w.entryCount] {
		for index := range memberCount {
			ownKeys[index] += uint64(entry.voters>>index&1+entry.learners>>index&1*2+entry.leader>>index&1*4) << (3 * position)
		}
	}
	keys = ownKeys
	for holder := range memberCount {
		for voter := range memberCount {
			if held := &w.answers[holder][voter]; *held != (packedAnswer{}) {
				keys[holder] += (hashValue(held) ^ ownKeys[voter]) * 3
				keys[voter] += (hashValue(held) ^ ownKeys[holder]) * 5
			}
		}
	}
	for slot, message := range w.delayed {
		if message.kind != 0 {
			keys[message.from] += uint64(1 + slot)
			keys[message.to] += uint64(4 + 4*slot)
		}
	}
	slices.SortStableFunc(order[:memberCount], func(a, b uint8) int { return cmp.Compare(keys[a], keys[b]) })
	members, answers := w.members, w.answers
	for holder, previousHolder := range order[:memberCount] {
		w.members[holder] = members[previousHolder]
		for voter, previousVoter := range order[:memberCount] {
			w.answers[holder][voter] = answers[previousHolder][previousVoter]
		}
	}
	for index := range w.entries[:w.entryCount] {
		entry := &w.entries[index]
		for _, set := range [...]*uint8{&entry.voters, &entry.learners, &entry.leader} {
			*set = renumberSet(*set, order[:memberCount])
		}
	}
	for slot := range w.delayed {
		if message := &w.delayed[slot]; message.kind != 0 {
			message.from, message.to = uint8(slices.Index(order[:], message.from)), uint8(slices.Index(order[:], message.to))
		}
	}
	return order
}
