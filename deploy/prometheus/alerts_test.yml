# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: only a serving generation lags, and only a running build stalls
    interval: 1m
    input_series:
      - {series: 'genswitch_control_leader', values: 1x20}
      - {series: 'genswitch_generation_state{generation="g1",state="active"}', values: 1x20}
      - {series: 'genswitch_generation_state{generation="g2",state="building"}', values: 1x20}
      - {series: 'genswitch_generation_state{generation="g3",state="paused"}', values: 1x20}
      - {series: 'genswitch_generation_state{generation="g4",state="building"}', values: 1x20}
      - {series: 'genswitch_generation_lag_seconds{generation="g1"}', values: 8x20}
      - {series: 'genswitch_generation_lag_seconds{generation="g2"}', values: 900x20}
      - {series: 'genswitch_generation_build_progress_ratio{generation="g2"}', values: 0.5x20}
      - {series: 'genswitch_generation_build_progress_ratio{generation="g3"}', values: 0.5x20}
      - {series: 'genswitch_generation_build_progress_ratio{generation="g4"}', values: 0+0.01x20}
    alert_rule_test:
      - {eval_time: 16m, alertname: GenswitchNoControlLeader}
      - eval_time: 16m
        alertname: GenswitchGenerationLagging
        exp_alerts: [{exp_labels: {generation: g1, severity: warning}, exp_annotations: {summary: Generation g1 is 8s behind.}}]
      - eval_time: 16m
        alertname: GenswitchBuildStalled
        exp_alerts: [{exp_labels: {generation: g2, severity: warning}, exp_annotations: {summary: The build of g2 makes no progress.}}]
  - name: one failed audit alerts for an hour
    interval: 1m
    input_series:
      - {series: 'genswitch_node_audits_total{instance="a",result="failed"}', values: 0x5 1x90}
      - {series: 'genswitch_node_audits_total{instance="b",result="passed"}', values: 0+1x90}
    alert_rule_test:
      - eval_time: 30m
        alertname: GenswitchAuditFailed
        exp_alerts:
          - exp_labels: {instance: a, result: failed, severity: critical}
            exp_annotations: {summary: An audit on a has found data that differs. Its log names the partition.}
      - {eval_time: 80m, alertname: GenswitchAuditFailed}
  - name: a build stalls if it never catches up
    interval: 1m
    input_series:
      - {series: 'genswitch_generation_state{generation="g2",state="catching_up"}', values: 1x20}
      - {series: 'genswitch_generation_build_progress_ratio{generation="g2"}', values: 1x20}
      - {series: 'genswitch_generation_state{generation="g3",state="building"}', values: 1x3 stale}
      - {series: 'genswitch_generation_state{generation="g3",state="catching_up"}', values: _x4 1x16}
      - {series: 'genswitch_generation_build_progress_ratio{generation="g3"}', values: 0+0.25x3 1x16}
    alert_rule_test:
      - eval_time: 16m
        alertname: GenswitchBuildStalled
        exp_alerts: [{exp_labels: {generation: g2, severity: warning}, exp_annotations: {summary: The build of g2 makes no progress.}}]
  - name: stale searches without a control leader
    interval: 1m
    input_series:
      - {series: 'genswitch_control_leader', values: 0x20}
      - {series: 'genswitch_searches_total{stale="true"}', values: 0+5x20}
      - {series: 'genswitch_searches_total{stale="false"}', values: 0+95x20}
    alert_rule_test:
      - eval_time: 16m
        alertname: GenswitchSearchesStale
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: 5% of searches may lack recent documents.}}]
      - eval_time: 16m
        alertname: GenswitchNoControlLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The control group has no leader: no rollback, no token revocation and no cluster metrics."}
  - name: the first withheld line, and a later one
    interval: 1m
    input_series:
      - {series: 'genswitch_bulk_line_failures_total{op="put",status="424"}', values: _x4 1x30 2x5}
    alert_rule_test:
      - eval_time: 6m
        alertname: GenswitchLinesWithheld
        exp_alerts: &withheld
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Valid bulk lines were withheld after a failed one, and their sender must repeat them."}
      - {eval_time: 30m, alertname: GenswitchLinesWithheld}
      - {eval_time: 38m, alertname: GenswitchLinesWithheld, exp_alerts: *withheld}
  - name: failed revocations in bulk lines, and refused puts that only slow an import
    interval: 1m
    input_series:
      - {series: 'genswitch_bulk_line_failures_total{op="set_acl",status="503"}', values: 0+100x8 800x12}
      - {series: 'genswitch_bulk_line_failures_total{op="put",status="429"}', values: 0+100x20}
    alert_rule_test:
      - eval_time: 7m
        alertname: GenswitchRevocationsFailing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Permission changes fail, so users keep access that they should lose."}
      - {eval_time: 18m, alertname: GenswitchRevocationsFailing}
      - {eval_time: 18m, alertname: GenswitchBulkPutsFailing}
  - name: a daily backup is not overdue after an hour, but a frequent one is
    interval: 1m
    input_series:
      - {series: 'genswitch_backup_age_seconds{url="daily"}', values: 3600+60x40}
      - {series: 'genswitch_backup_interval_seconds{url="daily"}', values: 86400x40}
      - {series: 'genswitch_backup_age_seconds{url="frequent"}', values: 0+60x40}
      - {series: 'genswitch_backup_interval_seconds{url="frequent"}', values: 2x40}
      - {series: 'genswitch_backup_failed{url="daily",step="backup"}', values: 0x40}
      - {series: 'genswitch_backup_failed{url="daily",step="erase"}', values: 1x40}
      - {series: 'genswitch_standby_lag_seconds{restore="r"}', values: 3x10 30x30}
      - {series: 'genswitch_restore_failed{restore="r"}', values: 0x10 1x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GenswitchStandbyBehind}
      - {eval_time: 9m, alertname: GenswitchRestoreFailing}
      - eval_time: 30m
        alertname: GenswitchBackupOverdue
        exp_alerts: [{exp_labels: {url: frequent, severity: warning}, exp_annotations: {summary: "frequent has missed its scheduled backups."}}]
      - eval_time: 30m
        alertname: GenswitchBackupFailing
        exp_alerts: [{exp_labels: {url: daily, step: erase, severity: critical}, exp_annotations: {summary: "The step erase fails for daily."}}]
      - eval_time: 30m
        alertname: GenswitchStandbyBehind
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "The standby is 30s behind."}}]
      - eval_time: 30m
        alertname: GenswitchRestoreFailing
        exp_alerts: [{exp_labels: {restore: r, severity: critical}, exp_annotations: {summary: "Restore r cannot load its next backup."}}]
  - name: an upgrade or a rotation alerts only if it stays unfinished
    interval: 1m
    input_series:
      - {series: 'genswitch_node_upgrade_pending{instance="a"}', values: 1x10090}
      - {series: 'genswitch_credentials_info{instance="a",fingerprint="1"}', values: 1x40}
      - {series: 'genswitch_credentials_info{instance="b",fingerprint="2"}', values: 1x40}
      - {series: 'genswitch_credentials_reload_failed{instance="b"}', values: 1x40}
      - {series: 'genswitch_certificate_expiry_timestamp_seconds{instance="a"}', values: 1210800x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: GenswitchUpgradeUnfinished}
      - {eval_time: 10m, alertname: GenswitchCredentialsDiffer}
      - {eval_time: 10m, alertname: GenswitchCertificateExpiring}
      - eval_time: 35m
        alertname: GenswitchCredentialsDiffer
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "The processes have 2 different credentials."}}]
      - eval_time: 35m
        alertname: GenswitchCredentialsInvalid
        exp_alerts: [{exp_labels: {instance: b, severity: critical}, exp_annotations: {summary: "b has invalid credential files, and must not restart."}}]
      - eval_time: 35m
        alertname: GenswitchCertificateExpiring
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "The internal certificate expires within 14 days."}}]
      - eval_time: 7d5m
        alertname: GenswitchUpgradeUnfinished
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "An upgrade has been neither finalized nor undone for a week."}}]
