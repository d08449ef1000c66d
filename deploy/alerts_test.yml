# promtool test rules alerts_test.yml
# Each series is healthy for 15 minutes, and then has the fault.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="lanecast",instance="a"}', values: 1+0x15 0+0x15 }
    alert_rule_test:
      - { alertname: LanecastNodeDown, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastNodeDown
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, job: lanecast, instance: a }
            exp_annotations: { summary: "a does not answer scrapes." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_role_ready{node="a",role="lane"}', values: 1+0x15 0+0x15 }
    alert_rule_test:
      - { alertname: LanecastNodeNotReady, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastNodeNotReady
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a, role: lane }
            exp_annotations: { summary: "The lane role of a is not ready; /health/ready gives the reason." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_lane_lag_seconds{node="a",lane="7"}', values: 0.05+0x15 60+0x15 }
      - { series: 'lanecast_lane_lag_seconds{node="a",lane="8"}', values: 0.05+0x15 0.05+0x15 }
      - { series: 'lanecast_lane_lag_seconds{node="isolated",lane="8"}', values: 60+0x15 60+0x15 }
    alert_rule_test:
      - { alertname: LanecastOrderStalled, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastOrderStalled
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: critical, lane: "7" }
            exp_annotations: { summary: "The order waits for lane 7; lanecast status names the machine." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_lane_lag_seconds{node="a",lane="7"}', values: 0.05+0x5 stale }
      - { series: 'lanecast_lane_lag_seconds{node="b",lane="7"}', values: 0.05+0x15 stale }
    alert_rule_test:
      - { alertname: LanecastNoAggregator, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastNoAggregator
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No root aggregator answers scrapes; without one, nothing is acknowledged." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_lane_disk_unproven{node="a",lane="7"}', values: 0+0x15 1+0x15 }
      - { series: 'lanecast_lane_disk_unproven{node="a",lane="8"}', values: 0+0x15 1+0x15 }
    alert_rule_test:
      - { alertname: LanecastDiskUnproven, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastDiskUnproven
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: critical, node: a }
            exp_annotations: { summary: "a cannot prove that its disk is current; start all members of its lanes, or run lanecast node confirm-disk." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_lane_members{node="a",lane="7"}', values: 3+0x31 }
      # One scrape sees both nodes of a move as voters.
      - { series: 'lanecast_lane_voter{node="moved",lane="7"}', values: 1 0+0x30 }
      - { series: 'lanecast_lane_voter{node="a",lane="7"}', values: 1+0x15 1+0x15 }
      - { series: 'lanecast_lane_voter{node="b",lane="7"}', values: 1+0x15 1+0x15 }
      - { series: 'lanecast_lane_voter{node="c",lane="7"}', values: 1+0x15 0+0x15 }
    alert_rule_test:
      - { alertname: LanecastLaneHasNoSpareVoter, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastLaneHasNoSpareVoter
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, lane: "7" }
            exp_annotations: { summary: "One more failure stops lane 7, and the order with it." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_replica_withholding_results{node="a"}', values: 0+0x15 1+0x15 }
      - { series: 'lanecast_replica_lag_seconds{node="a"}', values: 0+0x31 }
      - { series: 'lanecast_replica_withholding_results{node="replaying"}', values: 1+0x31 }
      - { series: 'lanecast_replica_lag_seconds{node="replaying"}', values: 600+0x31 }
    alert_rule_test:
      - { alertname: LanecastResultsWithheld, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastResultsWithheld
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: critical, node: a }
            exp_annotations: { summary: "a withholds results, because no other replica confirms them; start or reconnect one." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_replica_halted{node="a"}', values: 0+0x15 1+0x15 }
      - { series: 'lanecast_replica_differing_peers{node="a"}', values: 0+0x15 0+0x15 }
    alert_rule_test:
      - { alertname: LanecastReplicaDiverged, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastReplicaDiverged
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: critical, node: a }
            exp_annotations: { summary: "a has halted, or differs from a peer." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_replica_outdated{node="a"}', values: 0+0x15 1+0x15 }
    alert_rule_test:
      - { alertname: LanecastReplicaOutdated, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastReplicaOutdated
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: critical, node: a }
            exp_annotations: { summary: "a has halted at a rule version that it lacks; replace its binary." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_base_snapshot_lag_seconds{node="a"}', values: 900+0x31 }
      - { series: 'lanecast_base_snapshot_lag_seconds{node="b"}', values: 60+0x15 900+0x15 }
      - { series: 'lanecast_replica_lost_result_blocks{node="a"}', values: 0+0x15 1+0x15 }
    alert_rule_test:
      - { alertname: LanecastBaseSnapshotOld, eval_time: 15m, exp_alerts: [] }
      - { alertname: LanecastResultsLost, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastBaseSnapshotOld
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Fewer than two replicas verify the results or the statements, so the lanes cannot trim." }
      - alertname: LanecastResultsLost
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "a lacks results that no replica has or can recompute." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_replica_lag_seconds{node="a"}', values: 0+0x15 9+0x15 }
    alert_rule_test:
      - { alertname: LanecastReplicaLagging, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastReplicaLagging
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "a is more than 5 s behind the head." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_disk_free_bytes{node="a"}', values: 20+0x15 10+0x15 }
      - { series: 'lanecast_disk_capacity_bytes{node="a"}', values: 100+0x15 100+0x15 }
    alert_rule_test:
      - { alertname: LanecastDiskLow, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastDiskLow
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "a has less than 15% of its disk free." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_disk_free_bytes{node="a"}', values: 1000+0x15 1000-30x15 }
    alert_rule_test:
      - { alertname: LanecastDiskFillingUp, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastDiskFillingUp
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: critical, node: a }
            exp_annotations: { summary: "The disk of a will be full within an hour." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_ordering_latency_seconds_bucket{node="a",le="0.25"}', values: 0+100x15 1500+0x15 }
      - { series: 'lanecast_ordering_latency_seconds_bucket{node="a",le="0.5"}', values: 0+100x15 1600+100x15 }
      - { series: 'lanecast_ordering_latency_seconds_bucket{node="a",le="+Inf"}', values: 0+100x15 1600+100x15 }
    alert_rule_test:
      - { alertname: LanecastSlowOrdering, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastSlowOrdering
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "The p99 ordering latency at a exceeds 250 ms." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_wal_sync_seconds_bucket{node="a",le="0.05"}', values: 0+100x15 1500+0x15 }
      - { series: 'lanecast_wal_sync_seconds_bucket{node="a",le="0.1"}', values: 0+100x15 1600+100x15 }
      - { series: 'lanecast_wal_sync_seconds_bucket{node="a",le="+Inf"}', values: 0+100x15 1600+100x15 }
    alert_rule_test:
      - { alertname: LanecastSlowSync, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastSlowSync
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "The p99 group commit on a exceeds 50 ms." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_lane_leader_changes_total{node="a",lane="7"}', values: 1+0x15 1+3x15 }
    alert_rule_test:
      - { alertname: LanecastFrequentLeaderChanges, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastFrequentLeaderChanges
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, lane: "7" }
            exp_annotations: { summary: "Lane 7 had more than 10 elections in 10 minutes." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_degraded{node="a",cause="disk"}', values: 0+0x5 1+0x2 0+0x5 1+0x15 }
    alert_rule_test:
      - { alertname: LanecastNodeDegraded, eval_time: 8m, exp_alerts: [] }
      - alertname: LanecastNodeDegraded
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: warning, node: a, cause: disk }
            exp_annotations: { summary: "a has been too slow to lead for 5 minutes; cause=disk." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_degraded{node="a",cause="unconfirmed_clock"}', values: 0+0x15 1+0x15 }
      - { series: 'lanecast_degraded{node="b",cause="wrong_clock"}', values: 0+0x15 1+0x15 }
    alert_rule_test:
      - { alertname: LanecastClockUnconfirmed, eval_time: 15m, exp_alerts: [] }
      - { alertname: LanecastClockWrong, eval_time: 15m, exp_alerts: [] }
      - { alertname: LanecastNodeDegraded, eval_time: 31m, exp_alerts: [] }
      - alertname: LanecastClockUnconfirmed
        eval_time: 18m
        exp_alerts:
          - exp_labels: { severity: critical, node: a, cause: unconfirmed_clock }
            exp_annotations: { summary: "a refuses new transactions: the wall clocks of the lane nodes that it hears do not agree." }
      - alertname: LanecastClockWrong
        eval_time: 18m
        exp_alerts:
          - exp_labels: { severity: warning, node: b, cause: wrong_clock }
            exp_annotations: { summary: "The wall clock of b differs from those of the other lane nodes by over 2 s." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_lane_false_suspicions_total{node="a",lane="7"}', values: 0+0x15 0+1x15 }
    alert_rule_test:
      - { alertname: LanecastFalseSuspicions, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastFalseSuspicions
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "a suspects live leaders; check its links, or raise failure_timeout_ms." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_answers_total{node="a",status="refused"}', values: 0+0x15 0+10x15 }
      - { series: 'lanecast_answers_total{node="a",status="ordered"}', values: 0+100x15 1600+100x15 }
    alert_rule_test:
      - { alertname: LanecastManyRefusals, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastManyRefusals
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "a refuses more than 1% of attempts; lanecast_refusals_total has the reasons." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_snapshot_lag_seconds{node="a"}', values: 60+0x15 700+0x15 }
    alert_rule_test:
      - { alertname: LanecastSnapshotOld, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastSnapshotOld
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "a has stored no snapshot for 10 minutes." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_archive_lag_seconds{node="a"}', values: 60+0x15 400+0x15 }
    alert_rule_test:
      - { alertname: LanecastArchiveBehind, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastArchiveBehind
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "The archive is more than 5 minutes behind, so the lanes cannot trim." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_archive_lag_seconds{node="a"}', values: 60+0x15 400+0x15 }
      - { series: 'lanecast_role_ready{node="a",role="replica"}', values: 1+0x31 }
      - { series: 'lanecast_role_ready{node="a",role="lane"}', values: 0+0x31 }
      - { series: 'lanecast_archive_lag_seconds{node="isolated"}', values: 1+0x31 }
      - { series: 'lanecast_role_ready{node="isolated",role="replica"}', values: 0+0x31 }
      - { series: 'lanecast_archive_lag_seconds{node="unmounted"}', values: 900+0x31 }
      - { series: 'lanecast_role_ready{node="unmounted",role="replica"}', values: 1+0x31 }
    alert_rule_test:
      - { alertname: LanecastArchiveBehind, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastArchiveBehind
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "The archive is more than 5 minutes behind, so the lanes cannot trim." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_archive_failing{node="a"}', values: 0+0x5 1+0x2 0+0x6 1+0x15 }
      - { series: 'lanecast_archive_failing{node="b"}', values: 0+0x31 }
    alert_rule_test:
      - { alertname: LanecastArchiveFailing, eval_time: 8m, exp_alerts: [] }
      - alertname: LanecastArchiveFailing
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "a cannot use the archive, or finds it damaged; lanecast status gives the cause." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_archive_differing_peers{node="a"}', values: 0+0x15 1+0x15 }
    alert_rule_test:
      - { alertname: LanecastArchivesDiffer, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastArchivesDiffer
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "a uses another archive than its peers." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_config_revision{node="a"}', values: 1+0x15 1+0x15 }
      - { series: 'lanecast_config_revision{node="b"}', values: 1+0x15 2+0x15 }
    alert_rule_test:
      - { alertname: LanecastRevisionBehind, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastRevisionBehind
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "a has not adopted the latest cluster file." }

  - interval: 1m
    input_series:
      - { series: 'lanecast_certificate_expiry_timestamp_seconds{node="a"}', values: 2593200+0x15 2593200+0x15 }
    alert_rule_test:
      - { alertname: LanecastCertificateExpiring, eval_time: 15m, exp_alerts: [] }
      - alertname: LanecastCertificateExpiring
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, node: a }
            exp_annotations: { summary: "The certificate of a expires within 30 days." }
