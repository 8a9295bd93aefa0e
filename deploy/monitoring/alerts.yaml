# Prometheus rules for nodes that are scraped as job="lattice". See docs/operators/runbook.md.
groups:
  - name: lattice
    rules:
      - alert: LatticeNodeDown
        expr: up{job="lattice"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node does not answer. Restart or replace it.
      - alert: LatticeShardsUnserved
        expr: max(lattice_coordination_shards_unserved > 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Some documents refuse edits and reads. Run `lattice admin status`.
      - alert: LatticeShardsUnderReplicated
        expr: max(lattice_coordination_shards_under_replicated > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Some shards would not survive another failure. Run `lattice admin status`.
      - alert: LatticeNoCoordinatorLeader
        expr: absent(lattice_coordination_zookeeper_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The coordinators have no quorum, so no shard can fail over.
      - alert: LatticeArchiveBehind
        expr: lattice_archive_lag_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The archive is over 10 s behind. Run `lattice admin status` for the cause.
      - alert: LatticeArchiveExpiryFailing
        expr: lattice_archive_expiry_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The archive has a damaged object, or keeps text that should be erased. Run `lattice admin status` for the cause.
      - alert: LatticeNoArchiver
        expr: absent(lattice_archive_lag_seconds)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No archiver runs, so new edits have no copy outside the cluster. Start one.
      - alert: LatticeDiskUnhealthy
        expr: lattice_log_disk_healthy == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A sequencer's disk is stalled, full or failing.
      - alert: LatticeScrubOverdue
        expr: lattice_log_scrub_age_seconds > 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: A sequencer has not verified its store for 7 days. Check its log, or add sequencers.
      - alert: LatticeScrubFoundDamage
        expr: increase(lattice_log_scrub_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A sequencer is repairing bad blocks in its store. Replace its disk if that repeats.
      - alert: LatticeCoordinatorDiskUnhealthy
        expr: lattice_coordination_disk_healthy == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A coordinator's disk is stalled or failing. Restart no other coordinator.
      - alert: LatticeClientCertificateExpiring
        expr: lattice_certificate_remaining_seconds{certificate="client"} < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: A gateway's TLS certificate expires within 7 days. Renew its files, and check the gateway's log.
      - alert: LatticeCredentialsExpiring
        expr: lattice_certificate_remaining_seconds{certificate="cluster"} < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: A node's cluster credentials expire within 60 days. Replace them as docs/operators/configuration.md describes.
      - alert: LatticeNodeDegraded
        expr: max(lattice_coordination_sequencers_degraded + lattice_coordination_gateways_degraded > 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node is much slower than its peers, and has lost its work. Run `lattice admin status`.
      - alert: LatticeReadFailures
        expr: increase(lattice_sequencer_storage_read_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A sequencer cannot read a document. See its log, and run `lattice admin verify`.
      # Promise 5, as clients report it. Their own links count too, so it needs more than a lone typist.
      # The product of two cumulative histograms is that of the longer wait: for the acknowledgement, or for the reader's gateway.
      - alert: LatticeTypingSlow
        expr: histogram_quantile(0.99, sum by (le, document) (rate(lattice_gateway_keystroke_latency_seconds_bucket[2m])) * sum by (le, document) (rate(lattice_gateway_delivery_stall_seconds_bucket[2m]))) > 0.2 and sum by (document) (rate(lattice_gateway_keystroke_latency_seconds_count[2m])) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of keystrokes take more than 200 ms. See "Typing is slow" in the runbook.
      # Promise 5, as gateways measure it, without the clients' links.
      - alert: LatticeServersSlow
        expr: histogram_quantile(0.99, sum by (le, stage) (rate(lattice_gateway_edit_stage_seconds_bucket{stage=~"gateway|owner|replicas"}[2m]))) > 0.2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of edits spend more than 200 ms in one stage of the servers. See "Typing is slow" in the runbook.
      - alert: LatticeCommitsSlow
        expr: histogram_quantile(0.99, rate(lattice_sequencer_commit_latency_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of commits take more than 100 ms. Check the sequencers' disks and CPU.
      - alert: LatticeFanOutSlow
        expr: histogram_quantile(0.99, rate(lattice_gateway_fanout_latency_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of flushes take more than 100 ms. Add a gateway.
      - alert: LatticeGatewayRefusing
        expr: sum by (job, instance) (rate(lattice_gateway_refusals_total{code=~"overloaded|unavailable|internal_error"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A gateway keeps refusing work for reasons of the service.
      - alert: LatticeOwnersChanging
        expr: sum(increase(lattice_log_takeovers_total[2m])) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Shards have kept changing owners for an hour. Look for a node that pauses or restarts.
      - alert: LatticeClockSkew
        expr: abs(lattice_gateway_clock_skew_seconds) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A gateway's clock differs from the sequencers'. Check its time synchronization.
      - alert: LatticeFileDescriptorsLow
        expr: process_files_open_files{job="lattice"} / process_files_max_files > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node uses over 80% of its file descriptors. Raise the limit, or add a gateway.
