package statusquery

import (
	"math"
	"slices"
	"time"

	"holloway.example/rootcast/internal/member/raftnode"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/flow"
)

// minSlowLagSeconds exceeds the outliers of a healthy disk, because a follower's lag is a single sample.
const minSlowLagSeconds = 0.5

// describePeers adds what this member has measured of the others to its own status.
func describePeers(status *kv.MemberStatus, stats raftnode.Stats) {
	status.CommitLagSeconds = stats.CommitLag.Seconds()
	for _, follower := range stats.Followers {
		status.Followers = append(status.Followers, follower.FollowerStatus)
	}
	for name, score := range stats.EchoScores {
		for _, other := range stats.EchoScores {
			if other.IsDecisivelyBetter(score) {
				status.SlowPeers = append(status.SlowPeers, name)
				break
			}
		}
	}
	slices.Sort(status.SlowPeers)
}

// markSlowMembers sets the SlowReason of the members that serve. The role of any other already explains its delay.
func markSlowMembers(members []kv.MemberStatus) {
	for index := range members {
		if member := &members[index]; member.Role != kv.RoleUnreachable && member.Role != kv.RoleRecovering {
			member.SlowReason = findSlowReason(member.Name, member.LogEnd.Index, members)
		}
	}
}

func findSlowReason(name string, durableIndex uint64, members []kv.MemberStatus) (reason string) {
	observerCount, complaintCount := 0, 0
	for _, observer := range members {
		if observer.Role == kv.RoleLeader {
			reason = compareFollowers(name, observer.Followers, durableIndex < observer.LogEnd.Index)
		} else if observer.Role == kv.RoleFollower && observer.Name != name {
			observerCount++
			if slices.Contains(observer.SlowPeers, name) {
				complaintCount++
			}
		}
	}
	// A follower whose apply lags answers no echoes, so the lag is the cause.
	if complaintCount > observerCount/2 && reason != kv.SlowLag {
		return kv.SlowEchoes
	}
	return reason
}

// compareFollowers returns why the follower with name is slower than the best one or the leader, or the empty string.
func compareFollowers(name string, followers []kv.FollowerStatus, isBehindLeaderDisk bool) string {
	var own kv.FollowerStatus
	leastLag, leastAcknowledgment := math.Inf(1), math.Inf(1)
	for _, follower := range followers {
		if follower.Name == name {
			own = follower
		}
		leastLag = min(leastLag, follower.LagSeconds)
		if follower.AcknowledgmentSeconds > 0 {
			leastAcknowledgment = min(leastAcknowledgment, follower.AcknowledgmentSeconds)
		}
	}
	isSlower := func(seconds, referenceSeconds float64) bool {
		return seconds > referenceSeconds && seconds > flow.AddMargin(time.Duration(referenceSeconds*float64(time.Second))).Seconds()
	}
	switch {
	case own.LagSeconds >= minSlowLagSeconds && isSlower(own.LagSeconds, leastLag), own.LagSeconds >= kv.StallSeconds && isBehindLeaderDisk:
		return kv.SlowLag
	case isSlower(own.AcknowledgmentSeconds, leastAcknowledgment):
		return kv.SlowAcknowledgments
	default:
		return ""
	}
}
