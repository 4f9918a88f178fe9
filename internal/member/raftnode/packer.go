package raftnode

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/state/statemachine"
)

// minPackedEntryBytes is the least size at which packing an entry can save a packet.
const minPackedEntryBytes = 4 << 10

// appendPacker packs an entry once for all followers, whose appends Raft creates together.
type appendPacker struct {
	statemachine.Packer
	original *raftpb.Entry
	// packed is nil if original does not shrink.
	packed []*raftpb.Entry
}

// outboundMessage has the packed entries of an append, if they are known. So a held append is not packed again.
type outboundMessage struct {
	*raftpb.Message
	packed []*raftpb.Entry
}

// packMessage packs an append of one entry if every member of level can read that.
func (p *appendPacker) packMessage(m *outboundMessage, level statemachine.FeatureLevel) {
	entries := m.GetEntries()
	if m.packed == nil && level >= statemachine.LevelCapacity && m.GetType() == raftpb.MsgApp && len(entries) == 1 && p.packEntry(entries[0]) {
		m.packed = p.packed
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

// packEntry reports whether p.packed stands for entry.
func (p *appendPacker) packEntry(entry *raftpb.Entry) bool {
	if len(entry.GetData()) < minPackedEntryBytes {
		return false
	}
	if entry != p.original {
		p.original, p.packed = entry, nil
		if data := p.PackEntry(entry.GetData()); data != nil {
			p.packed = []*raftpb.Entry{{Term: entry.Term, Index: entry.Index, Type: entry.Type, Data: data}}
		}
	}
	return p.packed != nil
}

// unpackAppend restores the entry of a peernet.FramePackedAppend.
func unpackAppend(message *raftpb.Message) (err error) {
	if len(message.Entries) != 1 {
		return fmt.Errorf("packed append has %d entries, expected 1", len(message.Entries))
	}
	message.Entries[0].Data, err = statemachine.UnpackEntry(message.Entries[0].GetData())
	return err
}
