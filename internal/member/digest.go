package member

import (
	"fmt"
	"slices"
)

const (
	// digestSampleInterval selects the indexes at which every member publishes,
	// whatever its batching, so that busy members have digests to compare.
	digestSampleInterval = 256
	maxDigestSamples     = 256
	reportTicks          = 5
)

type indexedDigest struct {
	index  uint64
	digest [32]byte
}

// digestSamples holds recent digests, oldest first. It is immutable.
type digestSamples []indexedDigest

func (s digestSamples) add(sample indexedDigest) digestSamples {
	return append(slices.Clip(s[len(s)/maxDigestSamples:]), sample)
}

// comparison is the state of comparing digests with one peer.
type comparison struct {
	// pending is a sample of the peer that this member has not reached yet, or zero.
	pending indexedDigest
	// differingIndex is nonzero if the last digests that could be compared differed.
	differingIndex uint64
}

func (s *appliedState) getDigest() indexedDigest {
	return indexedDigest{index: s.snapshot.Index, digest: s.snapshot.Digest}
}

func (c *consensus) sendReports() {
	applied := &c.replica.applied
	report := reportMessage{isCheckpointing: c.checkpointer.job != nil}
	if count := len(applied.samples); count > 0 {
		report.digests[0] = applied.samples[count-1]
	}
	report.digests[1] = applied.getDigest()
	frame := c.replica.codec.encode(frameReport, &report)
	for _, peer := range c.replica.peers {
		peer.control.send(frame)
	}
}

// handleReport stops this member if a majority of the voters has other state at an equal index.
func (c *consensus) handleReport(inbound *peerConn, body []byte) error {
	var report reportMessage
	if err := c.replica.codec.Parse(body, &report); err != nil {
		return err
	}
	r, sender := c.replica, c.remotes[inbound.peer]
	if sender.checkpointTick = 0; report.isCheckpointing {
		sender.checkpointTick = r.tickCount + 2*reportTicks
	}
	sender.appliedIndex, sender.reportTick = max(sender.appliedIndex, report.digests[1].index), r.tickCount
	wasDiffering := sender.comparison.differingIndex != 0
	sender.comparison.update(&r.applied, report.digests)
	index := sender.comparison.differingIndex
	if index == 0 {
		return nil
	}
	if !wasDiffering {
		r.counters.DigestMismatches.Add(1)
		c.logger.Error("state differs from a peer's", "peer", inbound.peer.Name, "index", index)
	}
	var names []string
	for _, raftID := range r.known.listVoters() {
		if peer := c.replica.findPeerByID(raftID); peer != nil && c.remotes[peer].comparison.differingIndex != 0 {
			names = append(names, peer.Name)
		}
	}
	if len(names) >= r.known.countQuorum() {
		r.halt(c.config.newDivergenceError(fmt.Sprintf("state at log index %d differs from that of members %q", index, names)))
	}
	return nil
}

func (m *comparison) update(applied *appliedState, reported [2]indexedDigest) {
	for _, theirs := range [...]indexedDigest{m.pending, reported[0], reported[1]} {
		ours := applied.getDigest()
		if position := slices.IndexFunc(applied.samples, func(sample indexedDigest) bool {
			return sample.index == theirs.index
		}); position >= 0 {
			ours = applied.samples[position]
		}
		if ours == theirs {
			m.differingIndex = 0
		} else if ours.index == theirs.index {
			m.differingIndex = ours.index
		}
	}
	if m.pending.index <= applied.snapshot.Index {
		m.pending = reported[0]
	}
}
