# Prometheus alert rules. They expect the scrape jobs leasefs-node and leasefs-store.
groups:
  - name: leasefs
    rules:
      - alert: LeasefsNodeDown
        expr: up{job="leasefs-node"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.instance }} is unreachable."}
      - alert: LeasefsReplicaDown
        expr: up{job="leasefs-store"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Replica {{ $labels.instance }} is unreachable."}
      - alert: LeasefsQuorumLost
        expr: avg(up{job="leasefs-store"}) <= 0.5 or max(leasefs_store_is_leader) == 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "The key store has no quorum, so all operations block."}
      - alert: LeasefsDeadMemberNotFenced
        expr: max(leasefs_dead_members) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A dead member is not fenced and still holds its locks."}
      - alert: LeasefsFenceFailing
        expr: increase(leasefs_fence_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Node {{ $labels.instance }} failed to fence a member."}
      - alert: LeasefsNodeRejoined
        expr: leasefs_incarnations_total > 1 and increase(leasefs_incarnations_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.instance }} lost its lease and joined again."}
      - alert: LeasefsChecksumErrors
        expr: increase(leasefs_checksum_errors_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "Node {{ $labels.instance }} read damaged data from the disk."}
      - alert: LeasefsWritesLost
        expr: increase(leasefs_failed_publications_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Node {{ $labels.instance }} failed to save buffered writes and returned errors for them."}
      - alert: LeasefsRequestsFailing
        expr: rate(leasefs_request_failures_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.instance }} returns EIO."}
      - alert: LeasefsVolumeAlmostFull
        expr: max(leasefs_used_bytes / leasefs_capacity_bytes) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The volume is {{ $value | humanizePercentage }} full."}
      - alert: LeasefsSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(leasefs_store_commit_duration_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of store commits is {{ $value | humanizeDuration }}."}
