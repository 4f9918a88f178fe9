package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/platform/histogram"
	"holloway.example/rootcast/internal/server"
)

func (w metricWriter) addRequestDurations(kind string, durations *server.RequestDurations) {
	w.addHistogram(kind+"_duration_seconds", "Time from the arrival of a request of this kind to its outcome.", &durations.Total, nil)
	w.addMetric("slow_requests_total", "Requests that were slow enough for the log.", float64(durations.SlowCount), prometheus.Labels{"request": kind})
	for stage := range durations.Stages {
		// Most nodes use few of the combinations, and each has 21 series.
		if stageDurations := &durations.Stages[stage]; stageDurations.SumSeconds > 0 {
			w.addHistogram("stage_duration_seconds", "Time that requests spent in a stage at this node.", stageDurations,
				prometheus.Labels{"request": kind, "stage": server.TimedStage(stage).String()})
		}
	}
}

func (w metricWriter) addReplicationMetrics(stats *member.Stats) {
	stages := &stats.StageDurations
	for stage, durations := range map[string]*histogram.Histogram{
		"queue": &stages.Queue, "replication": &stages.Replication, "sync": &stats.LogSyncDurations, "apply": &stages.Apply,
	} {
		w.addHistogram("member_stage_duration_seconds", "Time that log entries spent in a stage.", durations, prometheus.Labels{"stage": stage})
	}
	for queue, byteCount := range map[string]int{
		"proposals": stats.ProposalBytes, "staged": stats.StagedBytes, "uncommitted": stats.UncommittedBytes, "forwarded": stats.ForwardedBytes,
	} {
		w.addMetric("member_queue_bytes", "Size of the commits in a queue.", float64(byteCount), prometheus.Labels{"queue": queue})
	}
	w.addValue("member_commit_lag_seconds", "Age of the leader's oldest entry that a majority has not synced.", stats.CommitLag.Seconds())
	w.addValue("member_credit_bytes", "What the leader lets each background stream have in flight.", float64(stats.CongestionWindowBytes))
	for reason, count := range stats.LeaderChanges {
		w.addMetric("member_leader_changes_total", "New leaders that this member saw, by reason.", float64(count),
			prometheus.Labels{"reason": member.LeaderChangeReason(reason).String()})
	}
	for name, score := range stats.EchoScores {
		w.addMetric("member_late_echoes", "Late or missing answers to this follower's last 32 echoes.", float64(score.CountLateRounds()), prometheus.Labels{"peer": name})
	}
	for index := range stats.Followers {
		follower := &stats.Followers[index]
		labels := prometheus.Labels{"follower": follower.Name}
		w.addMetric("member_follower_lag_entries", "Committed entries that the follower has not acknowledged.", float64(follower.LagEntryCount), labels)
		w.addMetric("member_follower_lag_seconds", "Age of the oldest entry that the follower has not acknowledged.", follower.LagSeconds, labels)
		w.addMetric("member_follower_held_bytes", "Entries for the follower that wait for the congestion window.", float64(follower.HeldBytes), labels)
		w.addMetric("member_follower_in_flight_bytes", "Entries that were sent to the follower and not acknowledged.", float64(follower.InFlightBytes), labels)
		w.addHistogram("member_follower_acknowledgment_duration_seconds", "Time from a proposal to the follower's acknowledgment.", &follower.AcknowledgmentDurations, labels)
	}
}
