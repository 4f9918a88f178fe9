package member

import (
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/peernet"
)

// comparison is the state of comparing digests with one peer.
type comparison struct {
	// pending is a sample of the peer that this member has not reached yet, or zero.
	pending apply.IndexedDigest
	// differingIndex is nonzero if the last digests that could be compared differed.
	differingIndex uint64
}

func (c *consensus) sendReports() {
	applied := c.replica.applied
	report := reportMessage{isCheckpointing: c.checkpointer.IsWriting()}
	if count := len(applied.Samples); count > 0 {
		report.digests[0] = applied.Samples[count-1]
	}
	report.digests[1] = applied.GetDigest()
	frame := c.replica.network.Codec.Encode(peernet.FrameReport, &report)
	for _, peer := range c.replica.network.Peers {
		peer.Control.Send(frame)
	}
}

// handleReport stops this member if a majority of the voters has other state at an equal index.
func (c *consensus) handleReport(inbound *peernet.Inbound, body []byte) error {
	var report reportMessage
	if err := c.replica.network.Codec.Parse(body, &report); err != nil {
		return err
	}
	r, sender := c.replica, c.remotes[inbound.Peer]
	if sender.checkpointTick = 0; report.isCheckpointing {
		sender.checkpointTick = r.env.TickCount + 2*reportTicks
	}
	sender.appliedIndex, sender.reportTick = max(sender.appliedIndex, report.digests[1].Index), r.env.TickCount
	wasDiffering := sender.comparison.differingIndex != 0
	sender.comparison.update(r.applied, report.digests)
	index := sender.comparison.differingIndex
	if index == 0 {
		return nil
	}
	if !wasDiffering {
		r.env.Counters.DigestMismatches.Add(1)
		c.Logger.Error("state differs from a peer's", "peer", inbound.Peer.Name, "index", index)
	}
	var names []string
	for _, raftID := range r.known.ListVoters() {
		if peer := c.replica.network.FindID(raftID); peer != nil && c.remotes[peer].comparison.differingIndex != 0 {
			names = append(names, peer.Name)
		}
	}
	if len(names) >= r.known.CountQuorum() {
		r.halt(datadir.NewDivergenceError(&c.Config, fmt.Sprintf("state at log index %d differs from that of members %q", index, names)))
	}
	return nil
}

func (m *comparison) update(applied *apply.State, reported [2]apply.IndexedDigest) {
	for _, theirs := range [...]apply.IndexedDigest{m.pending, reported[0], reported[1]} {
		ours := applied.GetDigest()
		if position := slices.IndexFunc(applied.Samples, func(sample apply.IndexedDigest) bool {
			return sample.Index == theirs.Index
		}); position >= 0 {
			ours = applied.Samples[position]
		}
		if ours == theirs {
			m.differingIndex = 0
		} else if ours.Index == theirs.Index {
			m.differingIndex = ours.Index
		}
	}
	if m.pending.Index <= applied.Snapshot.Index {
		m.pending = reported[0]
	}
}

const reportTicks = 5
