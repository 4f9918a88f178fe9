package monitor

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/histogram"
	"holloway.example/rootcast/internal/platform/logqueue"
	"holloway.example/rootcast/internal/platform/release"
	"holloway.example/rootcast/internal/platform/slab"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

// lagTimeout bounds the wait for the leader in a scrape. With loopTimeout, it stays below Prometheus's default timeout.
const lagTimeout = 2 * time.Second

// collector is an unchecked prometheus.Collector: it describes its metrics as it collects them.
type collector struct{ node *Node }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	stats, err := c.node.collectStats(context.Background())
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	output, role := metricWriter(metrics), "broker"
	if stats.broker != nil {
		output.addBrokerMetrics(stats.broker)
	} else {
		role = "member"
		output.addMemberMetrics(stats.member)
	}
	output.addMetric("info", "The node's name, role and release.", 1, prometheus.Labels{"node": c.node.Name, "role": role, "release": release.FormatVersion()})
	output.addFlag("ready", "Whether /readyz succeeds.", stats.checkReadiness() == nil)
	output.addValue("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", float64(c.node.GetExpiry().GetEarliest().Unix()))
	refusedCount, slowCount := transport.CountDroppedConns()
	for reason, count := range map[string]uint64{"refused": refusedCount, "slow": slowCount} {
		output.addMetric("dropped_connections_total", "Connections that were refused, or closed to free their buffers.", float64(count), prometheus.Labels{"reason": reason})
	}
	output.addValue("dropped_log_records_total", "Log records that were dropped because standard error blocked or failed.", float64(logqueue.CountDroppedRecords()))
	output.addServerMetrics(stats.servers, cmp.Or(stats.broker, new(broker.Stats)))
	lag, isMeasured := c.node.measureLag()
	output.addFlag("leader_reachable", "Whether the leader confirmed the latest version during this scrape.", isMeasured)
	if isMeasured {
		output.addValue("version_lag", "The latest version, less the node's version when it asked for it.", float64(lag.VersionCount))
		output.addValue("leader_round_trip_seconds", "Time that the confirmation took.", lag.RoundTrip.Seconds())
	}
}

// measureLag returns the result of the server that answers first. A member's frontends share one confirmation.
func (n *Node) measureLag() (lag server.Lag, isMeasured bool) {
	results := make(chan *server.Lag, n.Servers.Size())
	n.Servers.VisitServers(func(s *server.Server) {
		s.MeasureLag(lagTimeout, func(lag server.Lag, err error) {
			if err != nil {
				results <- nil
			} else {
				results <- &lag
			}
		})
	})
	select {
	case result := <-results:
		if result != nil {
			return *result, true
		}
	case <-time.After(lagTimeout):
	}
	return server.Lag{}, false
}

// metricWriter sends metrics, whose names get the prefix "rootcast_". A name that ends in "_total" is a counter.
type metricWriter chan<- prometheus.Metric

func (w metricWriter) addMetric(name, help string, value float64, labels prometheus.Labels) {
	valueType := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		valueType = prometheus.CounterValue
	}
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("rootcast_"+name, help, nil, labels), valueType, value)
}

func (w metricWriter) addValue(name, help string, value float64) { w.addMetric(name, help, value, nil) }

func (w metricWriter) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.addValue(name, help, value)
}

func (w metricWriter) addHistogram(name, help string, durations *histogram.Histogram, labels prometheus.Labels) {
	buckets, totalCount := map[float64]uint64{}, uint64(0)
	for index, count := range durations.Counts {
		totalCount += count
		if index < histogram.BucketCount {
			buckets[(histogram.FirstBucketLimit << index).Seconds()] = totalCount
		}
	}
	w <- prometheus.MustNewConstHistogram(prometheus.NewDesc("rootcast_"+name, help, nil, labels), totalCount, durations.SumSeconds, buckets)
}

// serverSums are the metrics that are summed over a node's servers.
var serverSums = []struct {
	name, help string
	getValue   func(*server.Stats) uint64
}{
	{"reads_total", "Point reads answered.", func(s *server.Stats) uint64 { return s.Reads }},
	{"announcements_total", "Announcements and heartbeats sent to children.", func(s *server.Stats) uint64 { return s.Announcements }},
	{"client_connections", "Open connections of clients.", func(s *server.Stats) uint64 { return uint64(s.ClientCount) }},
	{"child_brokers", "Brokers that receive announcements.", func(s *server.Stats) uint64 { return uint64(s.ChildCount) }},
	{"pending_requests", "Unanswered requests.", func(s *server.Stats) uint64 { return uint64(s.PendingRequestCount) }},
	{"pending_request_bytes", "Memory of unanswered requests.", func(s *server.Stats) uint64 { return uint64(s.PendingBytes) }},
	{"version_waiters", "Requests that wait for a newer version.", func(s *server.Stats) uint64 { return uint64(s.VersionWaiterCount) }},
	{"awaited_keys", "Keys for whose creation requests wait.", func(s *server.Stats) uint64 { return uint64(s.AwaitedKeyCount) }},
	{"watch_targets", "Watched keys and prefixes.", func(s *server.Stats) uint64 { return uint64(s.WatchCount) }},
}

func (w metricWriter) addServerMetrics(servers []server.Stats, brokerStats *broker.Stats) {
	w.addValue("paced_requests_total", "Commits and reads that waited for a relay's send window.", float64(brokerStats.PacedRequests))
	w.addValue("read_misses_total", "Point reads that asked the parent for keys.", float64(brokerStats.MissedReads))
	for _, metric := range serverSums {
		var sum uint64
		for index := range servers {
			sum += metric.getValue(&servers[index])
		}
		w.addValue(metric.name, metric.help, float64(sum))
	}
	var total server.Stats
	for index := range servers {
		stats := &servers[index]
		total.Version, total.QuorumAge = max(total.Version, stats.Version), max(total.QuorumAge, stats.QuorumAge)
		for kind := range total.Requests {
			total.Requests[kind].Merge(&stats.Requests[kind])
		}
		for code, count := range stats.Refusals {
			total.Refusals[code] += count
		}
	}
	w.addValue("version", "The version that the node serves.", float64(total.Version))
	w.addValue("quorum_age_seconds", "Time since the node's branch had contact with a majority.", total.QuorumAge.Seconds())
	for kind := range total.Requests {
		w.addRequestDurations(server.RequestKind(kind).String(), &total.Requests[kind])
	}
	w.addUsageMetrics(servers)
	for index, count := range total.Refusals {
		// The reasons that alerts use start at zero, so that rate() sees their first increase.
		code := kv.Code(index)
		if count > 0 || kv.IsRetryable(&kv.Error{Code: code}) || code == kv.CodeQuotaExceeded {
			w.addMetric("refusals_total", "Requests and connections answered with an error.", float64(count),
				prometheus.Labels{"reason": strings.ReplaceAll(code.String(), " ", "_")})
		}
	}
}

func (w metricWriter) addBrokerMetrics(stats *broker.Stats) {
	w.addValue("broker_fetched_keys_total", "Missed keys that were requested from the parent.", float64(stats.FetchedKeys))
	w.addValue("broker_coalesced_keys_total", "Missed keys that shared a request in flight.", float64(stats.CoalescedKeys))
	w.addValue("broker_fetched_nodes_total", "Missed tree nodes that were requested from the parent.", float64(stats.FetchedNodes))
	w.addValue("broker_coalesced_nodes_total", "Missed tree nodes that shared a request in flight.", float64(stats.CoalescedNodes))
	w.addValue("broker_hedges_total", "Late requests that were repeated on a standby link.", float64(stats.Hedges))
	w.addValue("broker_won_hedges_total", "Hedges that were answered before the parent's reply.", float64(stats.WonHedges))
	w.addValue("broker_won_commit_hedges_total", "Those of the won hedges that were commits.", float64(stats.WonCommitHedges))
	for reason, count := range stats.ParentChanges {
		w.addMetric("broker_parent_changes_total", "Times that the broker adopted a parent, by reason.", float64(count),
			prometheus.Labels{"reason": upstream.ParentChangeReason(reason).String()})
	}
	w.addValue("broker_parent_connections_total", "Times that the broker adopted a parent.", float64(stats.ParentConnections))
	if stats.ParentName != "" {
		w.addMetric("broker_parent_info", "The current parent.", 1, prometheus.Labels{"parent": stats.ParentName})
	}
}

func (w metricWriter) addMemberMetrics(stats *member.Stats) {
	w.addFlag("member_is_leader", "Whether the member is the leader.", stats.Health.IsLeader)
	w.addFlag("member_has_leader", "Whether the member knows a leader.", stats.Health.HasLeader)
	w.addValue("member_raft_term", "The Raft term.", float64(stats.RaftTerm))
	w.addValue("member_peers", "Other members.", float64(stats.PeerCount))
	w.addValue("member_connected_peers", "Other members that are connected.", float64(stats.ConnectedPeerCount))
	w.addValue("member_spares", "Spares in the membership.", float64(stats.SpareCount))
	w.addValue("member_connected_spares", "Spares that are connected, or are this member.", float64(stats.ConnectedSpareCount))
	w.addValue("member_commit_index", "The last log index that is known to be committed.", float64(stats.CommitIndex))
	w.addValue("member_applied_index", "The last log index that was applied.", float64(stats.AppliedIndex))
	w.addValue("member_apply_lag_seconds", "Age of the oldest committed entry that is not applied.", stats.ApplyLag.Seconds())
	w.addHistogram("member_log_sync_duration_seconds", "Time to write and fsync the log.", &stats.LogSyncDurations, nil)
	w.addReplicationMetrics(stats)
	w.addValue("member_log_bytes", "Size of the log after the checkpoint.", float64(stats.LogBytes))
	w.addValue("member_checkpoint_bytes", "Size of the checkpoint.", float64(stats.CheckpointBytes))
	w.addValue("member_keys", "Keys in the store.", float64(stats.KeyCount))
	w.addValue("member_data_bytes", "Size of the keys and values.", float64(stats.DataBytes))
	w.addValue("member_quota_bytes", "Limit on the size of the keys and values.", float64(stats.QuotaBytes))
	w.addMemoryMetrics(stats)
	w.addValue("member_tree_memory_bytes", "Memory of the tree nodes of all retained snapshots, outside the Go heap.", float64(slab.ReadStats().LiveBytes))
	for name, count := range stats.Counters {
		w.addValue("member_"+name+"_total", "Count of "+strings.ReplaceAll(name, "_", " ")+".", float64(count))
	}
}

func (w metricWriter) addMemoryMetrics(stats *member.Stats) {
	w.addValue("member_memory_limit_bytes", "The memory that this member may use.", float64(stats.MemoryLimit.Bytes))
	w.addValue("member_memory_capacity_bytes", "The memory quota that this member alone would allow.", float64(stats.MemoryLimit.QuotaBytes))
	w.addValue("member_memory_used_bytes", "Estimated memory of the keys and values.", float64(stats.Memory.UsedBytes))
	w.addValue("member_lease_memory_used_bytes", "Estimated memory of the leases and TTLs.", float64(stats.Memory.LeaseBytes))
	if limit := stats.Memory.Limit; limit.IsSet() {
		w.addValue("member_memory_quota_bytes", "Limit on the estimated memory of the keys and values.", float64(limit.QuotaBytes))
		w.addValue("member_lease_memory_quota_bytes", "Limit on the estimated memory of the leases and TTLs.", float64(limit.LeaseQuotaBytes))
		w.addMetric("member_memory_quota_info", "The voter whose memory limit sets the quotas, and the cause of that limit.", 1,
			prometheus.Labels{"smallest_voter": limit.Member, "cause": limit.Cause})
	}
}
