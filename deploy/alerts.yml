# Example Prometheus rules for one cluster with default settings, scraped as the job "lanecast".
groups:
  - name: lanecast
    rules:
      - alert: LanecastNodeDown
        expr: up{job="lanecast"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: LanecastNodeNotReady
        expr: lanecast_role_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.role }} role of {{ $labels.node }} is not ready; /health/ready gives the reason."

      - alert: LanecastOrderStalled
        expr: min by (lane) (lanecast_lane_lag_seconds) > 2
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The order waits for lane {{ $labels.lane }}; lanecast status names the machine."

      - alert: LanecastDiskUnproven
        expr: max by (node) (lanecast_lane_disk_unproven) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} cannot prove that its disk is current; start all members of its lanes, or run lanecast node confirm-disk."

      - alert: LanecastNoAggregator
        expr: absent(lanecast_lane_lag_seconds)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No root aggregator answers scrapes; without one, nothing is acknowledged."

      - alert: LanecastLaneHasNoSpareVoter
        expr: sum by (lane) (lanecast_lane_voter) <= floor(max by (lane) (lanecast_lane_members) / 2) + 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "One more failure stops lane {{ $labels.lane }}, and the order with it."

      - alert: LanecastReplicaDiverged
        expr: lanecast_replica_halted + lanecast_replica_differing_peers > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} has halted, or differs from a peer."

      - alert: LanecastResultsWithheld
        expr: lanecast_replica_withholding_results > 0 and lanecast_replica_lag_seconds < 5
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} withholds results, because no other replica confirms them; start or reconnect one."

      - alert: LanecastReplicaOutdated
        expr: lanecast_replica_outdated > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} has halted at a rule version that it lacks; replace its binary."

      - alert: LanecastReplicaLagging
        expr: lanecast_replica_lag_seconds > 5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is more than 5 s behind the head."

      - alert: LanecastDiskLow
        expr: lanecast_disk_free_bytes / lanecast_disk_capacity_bytes < 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has less than 15% of its disk free."

      - alert: LanecastDiskFillingUp
        expr: predict_linear(lanecast_disk_free_bytes[15m], 3600) < 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.node }} will be full within an hour."

      - alert: LanecastSlowOrdering
        expr: histogram_quantile(0.99, rate(lanecast_ordering_latency_seconds_bucket[5m])) > 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 ordering latency at {{ $labels.node }} exceeds 250 ms."

      - alert: LanecastSlowSync
        expr: histogram_quantile(0.99, rate(lanecast_wal_sync_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 group commit on {{ $labels.node }} exceeds 50 ms."

      - alert: LanecastFrequentLeaderChanges
        expr: sum by (lane) (increase(lanecast_lane_leader_changes_total[10m])) > 10
        labels: { severity: warning }
        annotations:
          summary: "Lane {{ $labels.lane }} had more than 10 elections in 10 minutes."

      - alert: LanecastNodeDegraded
        expr: lanecast_degraded{cause!~".*_clock"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has been too slow to lead for 5 minutes; cause={{ $labels.cause }}."

      - alert: LanecastClockUnconfirmed
        expr: lanecast_degraded{cause="unconfirmed_clock"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} refuses new transactions: the wall clocks of the lane nodes that it hears do not agree."

      - alert: LanecastClockWrong
        expr: lanecast_degraded{cause="wrong_clock"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The wall clock of {{ $labels.node }} differs from those of the other lane nodes by over 2 s."

      - alert: LanecastFalseSuspicions
        expr: max by (node) (increase(lanecast_lane_false_suspicions_total[10m])) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} suspects live leaders; check its links, or raise failure_timeout_ms."

      - alert: LanecastManyRefusals
        expr: sum by (node) (rate(lanecast_answers_total{status="refused"}[5m])) / sum by (node) (rate(lanecast_answers_total[5m])) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} refuses more than 1% of attempts; lanecast_refusals_total has the reasons."

      - alert: LanecastSnapshotOld
        expr: lanecast_snapshot_lag_seconds > 600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has stored no snapshot for 10 minutes."

      - alert: LanecastBaseSnapshotOld
        expr: min(lanecast_base_snapshot_lag_seconds) > 300
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Fewer than two replicas verify the results or the statements, so the lanes cannot trim."

      - alert: LanecastResultsLost
        expr: lanecast_replica_lost_result_blocks > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} lacks results that no replica has or can recompute."

      - alert: LanecastArchiveBehind
        # A partitioned replica's head stops, and its lag with it, so it counts only if no replica is ready.
        expr: >-
          (min(lanecast_archive_lag_seconds and on (node) lanecast_role_ready{role="replica"} == 1)
          or min(lanecast_archive_lag_seconds)) > 300
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The archive is more than 5 minutes behind, so the lanes cannot trim."

      - alert: LanecastArchiveFailing
        expr: lanecast_archive_failing == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} cannot use the archive, or finds it damaged; lanecast status gives the cause."

      - alert: LanecastArchivesDiffer
        expr: lanecast_archive_differing_peers > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} uses another archive than its peers."

      - alert: LanecastRevisionBehind
        expr: lanecast_config_revision < scalar(max(lanecast_config_revision))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has not adopted the latest cluster file."

      - alert: LanecastCertificateExpiring
        expr: lanecast_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 30 days."
