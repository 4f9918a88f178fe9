package upstream

import (
	"cmp"
	"time"

	"holloway.example/rootcast/internal/platform/flow"
)

const (
	// leaderMarginFactor keeps the queue on the leader's link, which every commit crosses twice, a fraction of that on the followers'.
	leaderMarginFactor = 3
	// Queued fetches change links only after minChunkKeys, so that their replies fill large packets.
	minChunkKeys = 128
)

// fetchLoad describes the narrow fetches on one link for a version that this broker had.
type fetchLoad struct {
	keyCount int
	// startTime is when keyCount last rose from zero.
	startTime time.Duration
	// latency is a moving average of those fetches and of the probes. It is zero after an error, or a round without any reply.
	latency time.Duration
}

func (f *fetchLoad) addLatency(latency time.Duration, err error) {
	if f.latency = (3*cmp.Or(f.latency, latency) + latency) / 4; err != nil {
		f.latency = 0
	}
}

// estimateDelay ranks the link for a fetch of keyCount keys.
func (f *fetchLoad) estimateDelay(keyCount int) time.Duration {
	return time.Duration(f.keyCount+keyCount) * f.latency
}

// StartFetch counts a fetch of keyCount keys for a version that this broker has.
func (l *Link) StartFetch(keyCount int) {
	if l.load.keyCount == 0 {
		l.load.startTime = l.loop.TurnTime()
	}
	l.load.keyCount += keyCount
}

// FinishFetch follows each StartFetch.
func (l *Link) FinishFetch(keyCount int, sendTime time.Duration, err error) {
	l.load.keyCount -= keyCount
	l.load.addLatency(l.loop.TurnTime()-sendTime, err)
}

// hasStalledFetches detects the failure of a standby, which sends no heartbeats.
func (l *Link) hasStalledFetches(now time.Duration) bool {
	delay := &l.config.LinkDelay
	return l.load.keyCount > 0 && now-max(l.lastHeard, l.load.startTime) >= suspectSilence+delay.Base+delay.Jitter
}

// SelectFetchLink returns the link for a fetch of keyCount keys beyond the least send window, or nil without a parent.
// A member's child stripes such fetches over the members, so their load does not depend on how many children each has.
// hasWaited is set if the fetch comes from the window's queue. See journal/striped-fetches.md.
func (u *Upstream) SelectFetchLink(keyCount int, hasWaited bool) *Link {
	parent, s := u.parent, u.standbys
	// A parent's filter would omit the keys that other links have returned.
	if parent == nil || u.config.Parents[0].IsRelay || u.config.FilterAnnouncements || parent.quorumAge > MaxQuorumAge {
		return parent
	}
	if l := s.chunkLink; hasWaited && s.chunkKeyCount < minChunkKeys && l != nil && l.load.keyCount > 0 && l.load.latency != 0 {
		s.chunkKeyCount += keyCount
		return l
	}
	// Under a lasting load, the leader's link is the busiest.
	mayUseLeader := hasWaited && u.Burst.isActive(u.loop.TurnTime())
	s.probesLeader = s.probesLeader || mayUseLeader
	best := parent
	for index := range s.standbys {
		l := s.standbys[index].link
		if l == nil || l.load.latency == 0 || index == parent.parentIndex || l.load.estimateDelay(keyCount) >= best.load.estimateDelay(keyCount) {
			continue
		}
		// Each further link costs packets, so equally loaded members share nothing.
		limit := flow.AddMargin(l.load.latency)
		if s.isCompared(index) && parent.load.latency > limit || mayUseLeader && s.isLeader(index) && parent.load.latency > leaderMarginFactor*limit {
			best = l
		}
	}
	s.chunkLink, s.chunkKeyCount = best, keyCount
	return best
}
