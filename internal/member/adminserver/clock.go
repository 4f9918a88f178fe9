package adminserver

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

const (
	clockCheckTicks = 40
	// maxClockDifference is half of the time by which certificates are backdated.
	maxClockDifference = 24 * time.Hour
)

// TickWallClock makes a leader with a wrong wall clock hand over. Its handshakes may refuse valid certificates, and only it executes an administrator's changes.
func (s *Server) TickWallClock() {
	node := s.Supervisor.Node
	if node == nil || !node.IsLeader() || s.TickCount%clockCheckTicks != 0 {
		return
	}
	s.CollectStatus(func(status kv.Status) {
		if name := findVoterWithBetterClock(status.Members, s.Config.Name); name != "" && s.Supervisor.Node == node {
			s.Logger.Warn("the wall clock differs from that of other members, so this member hands over leadership", "successor", name, "max_difference", maxClockDifference)
			node.HandOverForWallClock(node.Members.FindName(name).RaftID)
		}
	})
}

// findVoterWithBetterClock returns a follower whose clock differs from the leader's and outranks it, or "". All members rank alike, so no handover is undone.
// A clock ranks by whether certificates are valid by it, then by the number of members that agree with it, and then by its time, since the later one accepts newer certificates.
func findVoterWithBetterClock(members []kv.MemberStatus, leaderName string) (name string) {
	areClose := func(a, b kv.MemberStatus) bool {
		return time.Unix(a.UnixTime, 0).Sub(time.Unix(b.UnixTime, 0)).Abs() <= maxClockDifference
	}
	// The newest certificate of any member has been issued, so a clock before its start is wrong.
	var latestStart int64
	for _, member := range members {
		if member.Credentials != nil {
			latestStart = max(latestStart, member.Credentials.CertificateStart.Unix())
		}
	}
	rankClock := func(member kv.MemberStatus) []int64 {
		var validity, closeCount int64
		if member.UnixTime >= latestStart && (member.Credentials == nil || member.UnixTime < member.Credentials.GetEarliest().Unix()) {
			validity = 1
		}
		for _, other := range members {
			if other.UnixTime != 0 && areClose(member, other) {
				closeCount++
			}
		}
		return []int64{validity, closeCount, member.UnixTime}
	}
	leaderIndex := slices.IndexFunc(members, func(member kv.MemberStatus) bool { return member.Name == leaderName })
	if leaderIndex < 0 {
		return ""
	}
	leader := members[leaderIndex]
	bestRank := rankClock(leader)
	for _, member := range members {
		if member.Role == kv.RoleFollower && member.UnixTime != 0 && !areClose(member, leader) && slices.Compare(rankClock(member), bestRank) > 0 {
			name, bestRank = member.Name, rankClock(member)
		}
	}
	return name
}
