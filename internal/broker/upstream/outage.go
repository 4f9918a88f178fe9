package upstream

import (
	"errors"
	"time"
)

// searchInterval separates the searches of all leaves together, while their parents have no majority.
const searchInterval = time.Millisecond

// maxLeafCount is that of the largest supported cluster. It bounds the estimate of a leaf whose relay has more children than the others.
const maxLeafCount = 20_000

// outageSearch paces the dials of a broker below a relay, while its parent has no majority. Usually no member has one either, and the
// relays find the first that does. The broker's own dials matter only if its relays are cut off. See journal/parent-choice.md.
type outageSearch struct {
	// No candidate is dialed before resumeTime.
	resumeTime time.Duration
	// relayDeadline, unless zero, ends waitsForRelay.
	relayDeadline time.Duration
}

// measureSearchPeriod returns the time in which every leaf of the cluster has one turn. It is zero for a member's child.
func (u *Upstream) measureSearchPeriod() time.Duration {
	return time.Duration(min(u.config.MemberChildCount*u.config.SiblingCount, maxLeafCount)) * searchInterval
}

// pauseSearch follows each whole pass, since any member may be the only one that this broker reaches in the majority. The broker waits for all other leaves' turns.
func (u *Upstream) pauseSearch() {
	now, period := u.loop.Now(), u.measureSearchPeriod()
	if period > 0 && u.parent.getHealth() == withoutQuorum && now >= u.outage.resumeTime {
		u.outage.resumeTime = now + u.addJitter(period)
	}
}

// delayMemberRedial takes a standby link that has closed. The path checks of all leaves would otherwise redial a member every
// few seconds while it is down or behind with handshakes, which its peers need too.
func (u *Upstream) delayMemberRedial(l *Link, reason error) {
	if period := u.measureSearchPeriod(); period > 0 && u.parent != nil && u.parent.IsToRelay() && !l.IsToRelay() && !errors.Is(reason, errIdle) {
		state := &u.standbys.standbys[l.parentIndex]
		state.nextDialTime = max(state.nextDialTime, u.loop.Now()+u.addJitter(period))
	}
}

// waitsForRelay takes a candidate that has the majority which the parent lacks. A relay looks for such a member too, and gets
// MaxQuorumAge from the first call to find it. Otherwise the end of each outage would move the leaves to the members.
// A first pass starts at that deadline.
func (u *Upstream) waitsForRelay(candidate *Link) bool {
	if !u.parent.IsToRelay() || candidate.IsToRelay() {
		return false
	}
	now := u.loop.Now()
	if u.outage.relayDeadline == 0 {
		u.outage = outageSearch{resumeTime: now + MaxQuorumAge, relayDeadline: now + MaxQuorumAge}
		u.dialCount, u.nextDialTime = 0, 0
	}
	return now < u.outage.relayDeadline
}
