# Prometheus alert rules. They expect every node's metrics_address in a job named fencefs.
groups:
  - name: fencefs
    rules:
      - alert: FencefsNoLeader
        expr: absent(fencefs_cluster_healthy)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server leads. Allocations, migrations and fences wait."
      - alert: FencefsNodeDown
        expr: up{job="fencefs"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: FencefsServerBehind
        expr: fencefs_cluster_server_caught_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} is down or behind."
      - alert: FencefsDiskReplaced
        expr: fencefs_cluster_replaced_disks > 0
        labels: {severity: warning}
        annotations:
          summary: "A node joined with an empty data directory. Check its mount, then run fencefs acknowledge."
      - alert: FencefsUnitNotInService
        expr: fencefs_cluster_unit_in_service == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Unit {{ $labels.unit }} serves no I/O. Its images wait."
      - alert: FencefsUnitQuarantined
        expr: fencefs_unit_quarantined == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} came back with an old or empty disk."
      - alert: FencefsReplicaOutOfSync
        expr: fencefs_cluster_replica_in_sync == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.replica }} of unit {{ $labels.unit }} is down or resynchronizing."
      - alert: FencefsUnitMissingCopy
        expr: fencefs_cluster_unit_missing_copies > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Unit {{ $labels.unit }} has fewer current copies than declared. Another failure can lose its data."
      - alert: FencefsHealingBlocked
        expr: fencefs_cluster_healing_waiting_units > 0 or fencefs_cluster_healing_paused == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Healing is paused, or a replacement cannot begin. 'fencefs status' shows why."
      - alert: FencefsTooFewFreeSlots
        expr: fencefs_cluster_unprotected_machines > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The free slots could not replace the replicas of a machine. Add slots, or repair the disks that are down."
      - alert: FencefsSlowDisk
        expr: fencefs_cluster_replica_disk_slow == 1
        labels: {severity: warning}
        annotations:
          summary: "The disk of replica {{ $labels.replica }} of unit {{ $labels.unit }} is slow. 'fencefs status' shows the times."
      - alert: FencefsFencePending
        expr: fencefs_cluster_pending_fences > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A unit has not confirmed a fence."
      - alert: FencefsFrequentFences
        expr: sum(increase(fencefs_agent_rejoins_total[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Running hosts keep being fenced. Check their network and load."
      - alert: FencefsPoolFilling
        expr: fencefs_cluster_allocated_bytes / fencefs_cluster_capacity_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The pool is {{ $value | humanizePercentage }} full."
      - alert: FencefsPoolAlmostFull
        expr: fencefs_cluster_allocated_bytes / fencefs_cluster_capacity_bytes > 0.95
        labels: {severity: critical}
        annotations:
          summary: "Guests pause with ENOSPC when the pool is full. Add a unit."
      - alert: FencefsUnitAlmostFull
        expr: fencefs_cluster_unit_allocated_bytes / fencefs_cluster_unit_capacity_bytes > 0.95
        labels: {severity: critical}
        annotations:
          summary: "Overwrites after a snapshot pause guests when unit {{ $labels.unit }} is full. Delete snapshots, or relocate images."
      - alert: FencefsPoolFullWithinADay
        expr: predict_linear(max(fencefs_cluster_allocated_bytes)[6h:1m], 86400) > max(fencefs_cluster_capacity_bytes)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At the current rate the pool is full within a day."
      - alert: FencefsHostNearLimit
        expr: fencefs_cluster_host_usage_ratio > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Host {{ $labels.host }} is near its limit of {{ $labels.resource }}."
      - alert: FencefsBackgroundJobFailing
        expr: fencefs_cluster_failing_jobs > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.kind }} job keeps failing. 'fencefs status' shows its error."
      - alert: FencefsUnitFileSystemFilling
        expr: fencefs_unit_available_bytes < 0.1 * fencefs_unit_used_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The file system under {{ $labels.instance }} is almost full."
      - alert: FencefsMediumErrors
        expr: increase(fencefs_unit_medium_errors_total[15m]) > 0 or increase(fencefs_unit_corrupt_blocks_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} returns errors or corrupt blocks."
      - alert: FencefsMediatedIO
        expr: sum by (instance) (rate(fencefs_agent_bytes_total{path="mediated"}[5m])) > 0.1 * sum by (instance) (rate(fencefs_agent_bytes_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sends its I/O through the server. Check its route to the units."
      - alert: FencefsImageStalled
        expr: fencefs_agent_image_oldest_request_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: "A request of image {{ $labels.image }} on {{ $labels.instance }} has waited for over 30 s. See 'fencefs image info'."
      - alert: FencefsImageSlow
        expr: histogram_quantile(0.99, rate(fencefs_agent_image_latency_seconds_bucket{operation="sync"}[5m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of the syncs of image {{ $labels.image }} on {{ $labels.instance }} take over 100 ms. See 'fencefs top'."
      - alert: FencefsCommandPanic
        expr: fencefs_server_command_panics_total > 0
        labels: {severity: critical}
        annotations:
          summary: "A metadata command panicked on {{ $labels.instance }}. If no other server reports that, restart this one with an empty data directory."
      - alert: FencefsSlowRaftLog
        expr: histogram_quantile(0.99, rate(fencefs_raft_log_sync_seconds_bucket[5m])) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} delays allocations and migrations."
      - alert: FencefsCertificateExpiring
        expr: fencefs_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
