# Prometheus alert rules for Rootcast. docs/monitoring.md describes the metrics.
# The rules expect one Prometheus job named "rootcast", with the nodes of one store.
groups:
  - name: rootcast-members
    rules:
      - alert: RootcastNoLeader
        expr: max(rootcast_member_is_leader) == 0 or absent(rootcast_member_is_leader)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No member reports being the leader, so writes are refused.
      - alert: RootcastCommitsStalled
        expr: max(rootcast_member_commit_lag_seconds) >= 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Writes have waited {{ $value | humanizeDuration }} for a majority of the disks. Run "rootcast status".
      - alert: RootcastMemberDisconnected
        expr: rootcast_member_connected_peers < rootcast_member_peers and rootcast_member_is_leader == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The leader {{ $labels.instance }} lacks a member. Run "rootcast status" to see which.
      - alert: RootcastSparePromoted
        expr: max(increase(rootcast_member_spare_promotions_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: A spare has become a voter. Run "rootcast status" to see which member it replaced.
      - alert: RootcastFrequentElections
        expr: sum(increase(rootcast_member_elections_total[15m])) > 3.5 # increase() extrapolates
        labels: {severity: warning}
        annotations:
          summary: The members held {{ $value | humanize }} elections in 15 minutes.
      - alert: RootcastDiskFailure
        expr: increase(rootcast_member_disk_failures_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A disk error took {{ $labels.instance }} out of service.
      - alert: RootcastSlowLogSync
        expr: histogram_quantile(0.99, rate(rootcast_member_log_sync_duration_seconds_bucket[5m])) > 0.064
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of log syncs on {{ $labels.instance }} is {{ $value | humanizeDuration }}.
      - alert: RootcastSlowCommits
        expr: |
          histogram_quantile(0.99, sum by (le) (
            rate(rootcast_commit_duration_seconds_bucket[5m]) and on (instance) rootcast_member_raft_term)) > 0.128
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of commits at the members is {{ $value | humanizeDuration }}.
      - alert: RootcastApplyLag
        expr: rootcast_member_apply_lag_seconds > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} applies its log {{ $value | humanizeDuration }} late."
      - alert: RootcastFollowerLagging
        expr: rootcast_member_follower_lag_seconds > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The log of {{ $labels.follower }} is {{ $value | humanizeDuration }} behind the leader's.
      - alert: RootcastSlowMember
        expr: quantile by (peer) (0.5, rootcast_member_late_echoes) >= 16
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} answers later than the other members. Check its CPU and network."
      - alert: RootcastSlowLeaderReplaced
        expr: increase(rootcast_member_leader_changes_total{reason=~"slow|stalled_disk"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} handed over leadership, with the reason {{ $labels.reason }}."
      - alert: RootcastCheckpointOverdue
        expr: rootcast_member_log_bytes > 2 ^ 32 + rootcast_member_data_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of log after its checkpoint. Check its disk space."
      - alert: RootcastQuotaNearlyUsed
        expr: max(rootcast_member_data_bytes / rootcast_member_quota_bytes) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The store uses {{ $value | humanizePercentage }} of its quota.
      - alert: RootcastMemoryNearlyUsed
        expr: max(rootcast_member_memory_used_bytes / rootcast_member_memory_capacity_bytes) > 0.85
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The store uses {{ $value | humanizePercentage }} of what its smallest member has memory for. "rootcast status" names the smallest voter.
      - alert: RootcastLeaseMemoryNearlyUsed
        expr: max(rootcast_member_lease_memory_used_bytes / rootcast_member_lease_memory_quota_bytes) > 0.85
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Leases and TTLs use {{ $value | humanizePercentage }} of the memory that the smallest voter has for them.
  # One failure can affect thousands of nodes, so each of these rules raises one alert.
  - name: rootcast-nodes
    rules:
      - alert: RootcastNodesDown
        expr: count(up{job="rootcast"} == 0) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} nodes cannot be scraped. Run "rootcast status --brokers".'
      - alert: RootcastNodesNotReady
        expr: count(rootcast_ready == 0) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are recovering, or have no contact with a majority."
      - alert: RootcastNodesLagging
        expr: count(rootcast_leader_round_trip_seconds > 0.25 or rootcast_leader_reachable == 0) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} nodes need over 250 ms to learn the latest version. Run "rootcast status --brokers".'
      - alert: RootcastFrequentParentChanges
        expr: count(sum by (instance) (increase(rootcast_broker_parent_changes_total{reason=~"slow|silent"}[15m])) > 5.5) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} brokers left a slow or silent parent over 5 times in 15 minutes. Run "rootcast status --brokers".'
      - alert: RootcastSlowRequests
        expr: count(sum by (instance) (rate(rootcast_slow_requests_total[5m])) > 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: On {{ $value }} nodes, over one request a second takes 100 ms. Search their logs for "slow request".
      - alert: RootcastVersionWaitersPileUp
        expr: count(rootcast_version_waiters > 1000) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: On {{ $value }} nodes, over 1,000 reads wait for a version.
      - alert: RootcastSheddingLoad
        expr: count(rate(rootcast_refusals_total{reason="overloaded"}[5m]) > 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes refuse requests because they are overloaded."
      - alert: RootcastCertificateExpiring
        expr: min(rootcast_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate expires in {{ $value | humanizeDuration }}.
