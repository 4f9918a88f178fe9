package raftnode

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/state/statemachine"
)

// minPackedEntryBytes is the least size at which packing an entry can save a packet.
const minPackedEntryBytes = 4 << 10

// appendPacker packs an entry once for all followers, which get it at different times if their links limit the log.
type appendPacker struct {
	statemachine.Packer
	// cached holds packed entries of this leader's log, in order. Their data is nil if it does not shrink.
	cached      []*raftpb.Entry
	cachedBytes int
}

// outboundMessage has the packed entries of an append, if they are known. So a held append is not packed again.
type outboundMessage struct {
	*raftpb.Message
	packed []*raftpb.Entry
}

// packMessage packs an append of one entry if every member of level can read that.
func (p *appendPacker) packMessage(m *outboundMessage, level statemachine.FeatureLevel) {
	entries := m.GetEntries()
	if m.packed == nil && level >= statemachine.LevelCapacity && m.GetType() == raftpb.MsgApp && len(entries) == 1 {
		m.packed = p.packEntry(entries[0])
	}
}

// sendOn is link.SendRaft.
func (m outboundMessage) sendOn(link *peernet.Link, sender peernet.Freshness) {
	entries, kind := m.GetEntries(), peernet.FrameRaft
	if m.packed != nil {
		m.Entries, kind = m.packed, peernet.FramePackedAppend
	}
	link.SendRaft(kind, m.Message, sender)
	m.Entries = entries
}

// packEntry returns the packed form of entry, or nil.
func (p *appendPacker) packEntry(entry *raftpb.Entry) []*raftpb.Entry {
	if len(entry.GetData()) < minPackedEntryBytes {
		return nil
	}
	position, isCached := slices.BinarySearchFunc(p.cached, entry, func(cached, entry *raftpb.Entry) int {
		return cmp.Or(cmp.Compare(cached.GetIndex(), entry.GetIndex()), cmp.Compare(cached.GetTerm(), entry.GetTerm()))
	})
	if !isCached {
		packed := &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type, Data: p.PackEntry(entry.GetData())}
		p.cached = slices.Insert(p.cached, position, packed)
		p.cachedBytes += base.MeasureEntries(p.cached[position : position+1])
	}
	if p.cached[position].Data == nil {
		return nil
	}
	return []*raftpb.Entry{p.cached[position]}
}

// evictEntries drops the cached entries up to sentIndex, and then the oldest until the rest have at most maxBytes.
func (p *appendPacker) evictEntries(sentIndex uint64, maxBytes int) {
	count := 0
	for ; count < len(p.cached) && (p.cached[count].GetIndex() <= sentIndex || p.cachedBytes > maxBytes); count++ {
		p.cachedBytes -= base.MeasureEntries(p.cached[count : count+1])
	}
	p.cached = slices.Delete(p.cached, 0, count)
}

// unpackAppend restores the entry of a peernet.FramePackedAppend.
func unpackAppend(message *raftpb.Message) (err error) {
	if len(message.Entries) != 1 {
		return fmt.Errorf("packed append has %d entries, expected 1", len(message.Entries))
	}
	message.Entries[0].Data, err = statemachine.UnpackEntry(message.Entries[0].GetData())
	return err
}
