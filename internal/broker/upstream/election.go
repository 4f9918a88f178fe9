package upstream

import "time"

// maxElectionPause covers an election that has to be repeated once. After it, commits get the members' refusals.
const maxElectionPause = time.Second

// electionPause makes a relay queue its commits while its parent knows no leader, or the leader hands over. Otherwise
// each one would be refused and retried up to ten times, over the links that the election needs. See journal/leader-change.md.
type electionPause struct {
	hadLeader bool
	endTime   time.Duration
}

// measureRemaining returns how much longer commits wait. parent and leader may be nil.
func (p *electionPause) measureRemaining(parent, leader *Link, now time.Duration) time.Duration {
	if parent == nil {
		return 0
	}
	isHandingOver := leader != nil && leader.isWelcomed && leader.leaderName == "" && leader.GetParentName() == parent.leaderName
	hasLeader := parent.leaderName != "" && !isHandingOver
	if hasLeader {
		p.endTime = 0
	} else if p.hadLeader {
		p.endTime = now + maxElectionPause
	}
	p.hadLeader = hasLeader
	return max(p.endTime-now, 0)
}
