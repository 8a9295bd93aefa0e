# Each alert fires on one input and stays silent on another: promtool test rules alerts.test.yaml
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="lattice",instance="n1"}', values: 0x20}
    alert_rule_test:
      - alertname: LatticeNodeDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: lattice, instance: n1}
            exp_annotations:
              summary: A node does not answer. Restart or replace it.
  - interval: 1m
    input_series:
      - {series: 'up{job="lattice",instance="n1"}', values: 1x20}
    alert_rule_test:
      - {alertname: LatticeNodeDown, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_coordination_shards_unserved{job="lattice",instance="n1"}', values: 3x20}
    alert_rule_test:
      - alertname: LatticeShardsUnserved
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Some documents refuse edits and reads. Run `lattice admin status`.
  - interval: 1m
    input_series:
      - {series: 'lattice_coordination_shards_unserved{job="lattice",instance="n1"}', values: 0x20}
    alert_rule_test:
      - {alertname: LatticeShardsUnserved, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_coordination_shards_under_replicated{job="lattice",instance="n1"}', values: 3x20}
    alert_rule_test:
      - alertname: LatticeShardsUnderReplicated
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Some shards would not survive another failure. Run `lattice admin status`.
  - interval: 1m
    input_series:
      - {series: 'lattice_coordination_shards_under_replicated{job="lattice",instance="n1"}', values: 3x5 0x15}
    alert_rule_test:
      - {alertname: LatticeShardsUnderReplicated, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_coordination_zookeeper_leader{job="lattice",instance="n1"}', values: 0x20}
    alert_rule_test:
      - alertname: LatticeNoCoordinatorLeader
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The coordinators have no quorum, so no shard can fail over.
  - interval: 1m
    input_series:
      - {series: 'lattice_coordination_zookeeper_leader{job="lattice",instance="n1"}', values: 1x20}
    alert_rule_test:
      - {alertname: LatticeNoCoordinatorLeader, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_log_disk_healthy{job="lattice",instance="n1"}', values: 0x20}
    alert_rule_test:
      - alertname: LatticeDiskUnhealthy
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, job: lattice, instance: n1}
            exp_annotations:
              summary: A sequencer's disk is stalled, full or failing.
  - interval: 1m
    input_series:
      - {series: 'lattice_log_disk_healthy{job="lattice",instance="n1"}', values: 1x20}
    alert_rule_test:
      - {alertname: LatticeDiskUnhealthy, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_log_scrub_age_seconds{job="lattice",instance="n1"}', values: 700000x20}
      - {series: 'lattice_log_scrub_age_seconds{job="lattice",instance="n2"}', values: 86400x20}
    alert_rule_test:
      - alertname: LatticeScrubOverdue
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: lattice, instance: n1}
            exp_annotations:
              summary: A sequencer has not verified its store for 7 days. Check its log, or add sequencers.
  - interval: 1m
    input_series:
      - {series: 'lattice_log_scrub_failures_total{job="lattice",instance="n1"}', values: 0x10 1x10}
      - {series: 'lattice_log_scrub_failures_total{job="lattice",instance="n2"}', values: 0x20}
    alert_rule_test:
      - alertname: LatticeScrubFoundDamage
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: lattice, instance: n1}
            exp_annotations:
              summary: A sequencer is repairing bad blocks in its store. Replace its disk if that repeats.
  - interval: 1m
    input_series:
      - {series: 'lattice_sequencer_storage_read_failures_total{job="lattice",instance="n1"}', values: 0x10 1x10}
    alert_rule_test:
      - alertname: LatticeReadFailures
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, job: lattice, instance: n1}
            exp_annotations:
              summary: A sequencer cannot read a document. See its log, and run `lattice admin verify`.
  - interval: 1m
    input_series:
      - {series: 'lattice_sequencer_storage_read_failures_total{job="lattice",instance="n1"}', values: 1x20}
    alert_rule_test:
      - {alertname: LatticeReadFailures, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_sequencer_commit_latency_seconds_bucket{job="lattice",instance="n1",le="0.1"}', values: 0+950x20}
      - {series: 'lattice_sequencer_commit_latency_seconds_bucket{job="lattice",instance="n1",le="1.0"}', values: 0+1000x20}
      - {series: 'lattice_sequencer_commit_latency_seconds_bucket{job="lattice",instance="n1",le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - alertname: LatticeCommitsSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: lattice, instance: n1}
            exp_annotations:
              summary: Over 1% of commits take more than 100 ms. Check the sequencers' disks and CPU.
  - interval: 1m
    input_series:
      - {series: 'lattice_sequencer_commit_latency_seconds_bucket{job="lattice",instance="n1",le="0.1"}', values: 0+999x20}
      - {series: 'lattice_sequencer_commit_latency_seconds_bucket{job="lattice",instance="n1",le="1.0"}', values: 0+1000x20}
      - {series: 'lattice_sequencer_commit_latency_seconds_bucket{job="lattice",instance="n1",le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - {alertname: LatticeCommitsSlow, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_fanout_latency_seconds_bucket{job="lattice",instance="n1",le="0.1"}', values: 0+950x20}
      - {series: 'lattice_gateway_fanout_latency_seconds_bucket{job="lattice",instance="n1",le="1.0"}', values: 0+1000x20}
      - {series: 'lattice_gateway_fanout_latency_seconds_bucket{job="lattice",instance="n1",le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - alertname: LatticeFanOutSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: lattice, instance: n1}
            exp_annotations:
              summary: Over 1% of flushes take more than 100 ms. Add a gateway.
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_fanout_latency_seconds_bucket{job="lattice",instance="n1",le="0.1"}', values: 0+999x20}
      - {series: 'lattice_gateway_fanout_latency_seconds_bucket{job="lattice",instance="n1",le="1.0"}', values: 0+1000x20}
      - {series: 'lattice_gateway_fanout_latency_seconds_bucket{job="lattice",instance="n1",le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - {alertname: LatticeFanOutSlow, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_refusals_total{job="lattice",instance="n1",code="overloaded"}', values: 0+600x20}
    alert_rule_test:
      - alertname: LatticeGatewayRefusing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: lattice, instance: n1}
            exp_annotations:
              summary: A gateway keeps refusing work for reasons of the service.
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_refusals_total{job="lattice",instance="n1",code="forbidden"}', values: 0+600x20}
    alert_rule_test:
      - {alertname: LatticeGatewayRefusing, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_log_takeovers_total{job="lattice",instance="n1"}', values: 0+5x80}
    alert_rule_test:
      - alertname: LatticeOwnersChanging
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Shards have kept changing owners for an hour. Look for a node that pauses or restarts.
  - interval: 1m
    input_series:
      - {series: 'lattice_log_takeovers_total{job="lattice",instance="n1"}', values: 0+5x20 100x60}
    alert_rule_test:
      - {alertname: LatticeOwnersChanging, eval_time: 70m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'process_files_open_files{job="lattice",instance="n1"}', values: 90x20}
      - {series: 'process_files_max_files{job="lattice",instance="n1"}', values: 100x20}
    alert_rule_test:
      - alertname: LatticeFileDescriptorsLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: lattice, instance: n1}
            exp_annotations:
              summary: A node uses over 80% of its file descriptors. Raise the limit, or add a gateway.
  - interval: 1m
    input_series:
      - {series: 'process_files_open_files{job="lattice",instance="n1"}', values: 50x20}
      - {series: 'process_files_max_files{job="lattice",instance="n1"}', values: 100x20}
    alert_rule_test:
      - {alertname: LatticeFileDescriptorsLow, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_coordination_sequencers_degraded{job="lattice",instance="n1"}', values: 0x20}
      - {series: 'lattice_coordination_gateways_degraded{job="lattice",instance="n1"}', values: 1x20}
    alert_rule_test:
      - alertname: LatticeNodeDegraded
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A node is much slower than its peers, and has lost its work. Run `lattice admin status`.
  - interval: 1m
    input_series:
      - {series: 'lattice_coordination_sequencers_degraded{job="lattice",instance="n1"}', values: 0x20}
      - {series: 'lattice_coordination_gateways_degraded{job="lattice",instance="n1"}', values: 0x20}
    alert_rule_test:
      - {alertname: LatticeNodeDegraded, eval_time: 15m, exp_alerts: []}
  # 2% of keystrokes are slow.
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.1"}', values: 0+980x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.2"}', values: 0+980x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.5"}', values: 0+1000x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="+Inf"}', values: 0+1000x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_count{document="busy"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.1"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.2"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.5"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - alertname: LatticeTypingSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, document: busy}
            exp_annotations:
              summary: Over 1% of keystrokes take more than 200 ms. See "Typing is slow" in the runbook.
  # 0.5% are.
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.1"}', values: 0+995x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.2"}', values: 0+995x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.5"}', values: 0+1000x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="+Inf"}', values: 0+1000x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_count{document="busy"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.1"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.2"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.5"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - {alertname: LatticeTypingSlow, eval_time: 15m, exp_alerts: []}
  # 0.7% are, and a stalling gateway delays as many deliveries.
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.1"}', values: 0+993x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.2"}', values: 0+993x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.5"}', values: 0+1000x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="+Inf"}', values: 0+1000x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_count{document="busy"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.1"}', values: 0+993x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.2"}', values: 0+993x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.5"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - alertname: LatticeTypingSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, document: busy}
            exp_annotations:
              summary: Over 1% of keystrokes take more than 200 ms. See "Typing is slow" in the runbook.
  # A lone typist has a slow link.
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.1"}', values: 0x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.2"}', values: 0x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.5"}', values: 0+120x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="+Inf"}', values: 0+120x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_count{document="busy"}', values: 0+120x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.1"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.2"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.5"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - {alertname: LatticeTypingSlow, eval_time: 15m, exp_alerts: []}
  # One failover, in the tenth minute.
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.1"}', values: 0+1000x9 9800+1000x10}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.2"}', values: 0+1000x9 9800+1000x10}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="0.5"}', values: 0+1000x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_bucket{document="busy",le="+Inf"}', values: 0+1000x20}
      - {series: 'lattice_gateway_keystroke_latency_seconds_count{document="busy"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.1"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.2"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="0.5"}', values: 0+1000x20}
      - {series: 'lattice_gateway_delivery_stall_seconds_bucket{document="busy",le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - {alertname: LatticeTypingSlow, eval_time: 11m, exp_alerts: []}
  # The owners delay 2% of edits.
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_edit_stage_seconds_bucket{stage="owner",le="0.1"}', values: 0+980x20}
      - {series: 'lattice_gateway_edit_stage_seconds_bucket{stage="owner",le="0.2"}', values: 0+980x20}
      - {series: 'lattice_gateway_edit_stage_seconds_bucket{stage="owner",le="0.5"}', values: 0+1000x20}
      - {series: 'lattice_gateway_edit_stage_seconds_bucket{stage="owner",le="+Inf"}', values: 0+1000x20}
      - {series: 'lattice_gateway_edit_stage_seconds_count{stage="owner"}', values: 0+1000x20}
    alert_rule_test:
      - alertname: LatticeServersSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, stage: owner}
            exp_annotations:
              summary: Over 1% of edits spend more than 200 ms in one stage of the servers. See "Typing is slow" in the runbook.
  # The clients' links do.
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_edit_stage_seconds_bucket{stage="client_link",le="0.1"}', values: 0+980x20}
      - {series: 'lattice_gateway_edit_stage_seconds_bucket{stage="client_link",le="0.2"}', values: 0+980x20}
      - {series: 'lattice_gateway_edit_stage_seconds_bucket{stage="client_link",le="0.5"}', values: 0+1000x20}
      - {series: 'lattice_gateway_edit_stage_seconds_bucket{stage="client_link",le="+Inf"}', values: 0+1000x20}
      - {series: 'lattice_gateway_edit_stage_seconds_count{stage="client_link"}', values: 0+1000x20}
    alert_rule_test:
      - {alertname: LatticeServersSlow, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_gateway_clock_skew_seconds{job="lattice",instance="n1"}', values: -90x20}
      - {series: 'lattice_gateway_clock_skew_seconds{job="lattice",instance="n2"}', values: 2x20}
    alert_rule_test:
      - alertname: LatticeClockSkew
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: lattice, instance: n1}
            exp_annotations:
              summary: A gateway's clock differs from the sequencers'. Check its time synchronization.
  - interval: 1m
    input_series:
      - {series: 'lattice_coordination_disk_healthy{job="lattice",instance="n1"}', values: 0x20}
    alert_rule_test:
      - alertname: LatticeCoordinatorDiskUnhealthy
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, job: lattice, instance: n1}
            exp_annotations:
              summary: A coordinator's disk is stalled or failing. Restart no other coordinator.
  - interval: 1m
    input_series:
      - {series: 'lattice_coordination_disk_healthy{job="lattice",instance="n1"}', values: 1x20}
    alert_rule_test:
      - {alertname: LatticeCoordinatorDiskUnhealthy, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_certificate_remaining_seconds{job="lattice",instance="n1",certificate="client"}', values: 500000x20}
    alert_rule_test:
      - alertname: LatticeClientCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: lattice, instance: n1, certificate: client}
            exp_annotations:
              summary: A gateway's TLS certificate expires within 7 days. Renew its files, and check the gateway's log.
  - interval: 1m
    input_series:
      - {series: 'lattice_certificate_remaining_seconds{job="lattice",instance="n1",certificate="client"}', values: 700000x20}
    alert_rule_test:
      - {alertname: LatticeClientCertificateExpiring, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_certificate_remaining_seconds{job="lattice",instance="n1",certificate="cluster"}', values: 5000000x20}
    alert_rule_test:
      - alertname: LatticeCredentialsExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: lattice, instance: n1, certificate: cluster}
            exp_annotations:
              summary: A node's cluster credentials expire within 60 days. Replace them as docs/operators/configuration.md describes.
  - interval: 1m
    input_series:
      - {series: 'lattice_certificate_remaining_seconds{job="lattice",instance="n1",certificate="cluster"}', values: 5300000x20}
    alert_rule_test:
      - {alertname: LatticeCredentialsExpiring, eval_time: 15m, exp_alerts: []}
  - interval: 1m
    input_series:
      - {series: 'lattice_archive_lag_seconds{job="lattice",instance="n1"}', values: 11x20}
    alert_rule_test:
      - alertname: LatticeArchiveBehind
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, job: lattice, instance: n1}
            exp_annotations:
              summary: The archive is over 10 s behind. Run `lattice admin status` for the cause.
  - interval: 1m
    input_series:
      - {series: 'lattice_archive_lag_seconds{job="lattice",instance="n1"}', values: 3x20}
    alert_rule_test:
      - {alertname: LatticeArchiveBehind, eval_time: 15m, exp_alerts: []}
      - {alertname: LatticeNoArchiver, eval_time: 15m, exp_alerts: []}
      - alertname: LatticeNoArchiver
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No archiver runs, so new edits have no copy outside the cluster. Start one.
  - interval: 1m
    input_series:
      - {series: 'lattice_archive_expiry_healthy{job="lattice",instance="n1"}', values: 0x20}
      - {series: 'lattice_archive_expiry_healthy{job="lattice",instance="n2"}', values: 1x20}
    alert_rule_test:
      - alertname: LatticeArchiveExpiryFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: lattice, instance: n1}
            exp_annotations:
              summary: The archive has a damaged object, or keeps text that should be erased. Run `lattice admin status` for the cause.
