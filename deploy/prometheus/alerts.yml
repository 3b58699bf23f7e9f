# docs/operations.md says what to do about each alert. The rules expect one cluster, in the job "genswitch".
groups:
  - name: genswitch
    rules:
      - alert: GenswitchProcessDown
        expr: up{job="genswitch"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer scrapes."}
      - alert: GenswitchNoControlLeader
        expr: absent(genswitch_control_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The control group has no leader: no rollback, no token revocation and no cluster metrics."}
      - alert: GenswitchPartitionLeaderless
        expr: max(genswitch_cluster_partitions{state="leaderless"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} partitions have no leader and answer nothing."}
      - alert: GenswitchPartitionDegraded
        expr: max(genswitch_cluster_partitions{state="degraded"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} partitions lack a healthy replica."}
      - alert: GenswitchReplicaUnproven
        expr: genswitch_node_replicas{state="unproven"} > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} replicas on {{ $labels.instance }} wait for a missing or old disk. Start that node, or run the `genswitch recover` command that `genswitch cluster` prints."}
      - alert: GenswitchAuditFailed
        expr: increase(genswitch_node_audits_total{result="failed"}[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "An audit on {{ $labels.instance }} has found data that differs. Its log names the partition."}
      - alert: GenswitchGenerationLagging
        expr: max by (generation) (genswitch_generation_lag_seconds) > 5 and on (generation) genswitch_generation_state{state=~"active|ready"}
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Generation {{ $labels.generation }} is {{ $value | humanizeDuration }} behind."}
      - alert: GenswitchBuildStalled
        expr: max by (generation) (changes(genswitch_generation_build_progress_ratio[10m])) == 0 and on (generation) genswitch_generation_state{state=~"building|catching_up"}
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The build of {{ $labels.generation }} makes no progress."}
      - alert: GenswitchRevocationsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(genswitch_revocation_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of permission changes is {{ $value | humanizeDuration }}."}
      - alert: GenswitchRevocationsFailing
        expr: >
          sum(rate(genswitch_request_failures_total{class=~"permission|permission bulk|unread bulk|refused edit",status=~"429|503"}[2m])) > 0
          or sum(rate(genswitch_bulk_line_failures_total{op=~"delete|set_acl|add_member|remove_member|erase_org",status=~"429|503"}[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Permission changes fail, so users keep access that they should lose."}
      - alert: GenswitchSearchesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(genswitch_request_duration_seconds_bucket{endpoint="POST /v1/orgs/{org}/search"}[5m]))) > 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of searches is {{ $value | humanizeDuration }}."}
      - alert: GenswitchSearchesStale
        expr: sum(rate(genswitch_searches_total{stale="true"}[5m])) / sum(rate(genswitch_searches_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of searches may lack recent documents."}
      - alert: GenswitchRequestsFailing
        expr: sum by (class, status) (rate(genswitch_request_failures_total{class=~"query|edit",status=~"429|503"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanize }} {{ $labels.class }} requests a second get {{ $labels.status }}."}
      - alert: GenswitchLinesWithheld
        expr: >
          sum(increase(genswitch_bulk_line_failures_total{status="424"}[15m])) > 0
          or sum(genswitch_bulk_line_failures_total{status="424"} unless genswitch_bulk_line_failures_total offset 15m) > 0
        labels: {severity: warning}
        annotations: {summary: "Valid bulk lines were withheld after a failed one, and their sender must repeat them."}
      - alert: GenswitchBulkPutsFailing
        expr: >
          sum(rate(genswitch_request_failures_total{class="bulk",status="503"}[2m])) > 0
          or sum(rate(genswitch_bulk_line_failures_total{op="put",status="503"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Bulk puts fail, and so do the ACLs that they carry."}
      - alert: GenswitchDiskLow
        expr: genswitch_node_disk_build_bytes == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has paused builds for lack of disk space, and writes are refused next."}
      - alert: GenswitchBackupFailing
        expr: max by (url, step) (genswitch_backup_failed) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The step {{ $labels.step }} fails for {{ $labels.url }}."}
      - alert: GenswitchBackupOverdue
        expr: max by (url) (genswitch_backup_age_seconds - 2 * genswitch_backup_interval_seconds) > 600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.url }} has missed its scheduled backups."}
      - alert: GenswitchStandbyBehind
        expr: max(genswitch_standby_lag_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The standby is {{ $value | humanizeDuration }} behind."}
      - alert: GenswitchRestoreFailing
        expr: max by (restore) (genswitch_restore_failed) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Restore {{ $labels.restore }} cannot load its next backup."}
      - alert: GenswitchUpgradeUnfinished
        expr: max(genswitch_node_upgrade_pending) > 0
        for: 7d
        labels: {severity: warning}
        annotations: {summary: "An upgrade has been neither finalized nor undone for a week."}
      - alert: GenswitchCredentialsDiffer
        expr: count(count by (fingerprint) (genswitch_credentials_info)) > 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The processes have {{ $value }} different credentials."}
      - alert: GenswitchCredentialsInvalid
        expr: genswitch_credentials_reload_failed > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has invalid credential files, and must not restart."}
      - alert: GenswitchCertificateExpiring
        expr: min(genswitch_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: critical}
        annotations: {summary: "The internal certificate expires within 14 days."}
