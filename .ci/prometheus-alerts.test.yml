# Each alert stays silent below its threshold and fires above it. .ci/deploy runs these tests.
rule_files: [../deploy/prometheus-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="ltq", instance="n0"}', values: 1x19 0 1 0 1x10}
      - {series: 'ltq_ready{job="ltq", instance="n0"}', values: 1x8 0 1x9 stale 0 stale 0x10}
    alert_rule_test:
      - {alertname: LtqNodeUnavailable, eval_time: 10m, exp_alerts: []}
      - alertname: LtqNodeUnavailable
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: critical, job: ltq, instance: n0}
            exp_annotations:
              summary: "n0 is down, or cannot reach the coordinators or two copies of the query log."

  - interval: 1m
    input_series:
      - {series: 'ltq_queries_started_total', values: 0+1000x60}
      - {series: 'ltq_http_responses_total{status="429"}', values: 0+5x19 100+20x40}
    alert_rule_test:
      - {alertname: LtqQueriesRefused, eval_time: 19m, exp_alerts: []}
      - alertname: LtqQueriesRefused
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: More than 1% of the queries get busy. Add nodes unless one user causes it.

  - interval: 1m
    input_series:
      - {series: 'ltq_queries_total{outcome="partial"}', values: 0+1000x60}
      - {series: 'ltq_queries_total{outcome="failed"}', values: 0+5x19 100+20x40}
    alert_rule_test:
      - {alertname: LtqQueriesFailing, eval_time: 19m, exp_alerts: []}
      - alertname: LtqQueriesFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: More than 1% of the queries end with an error. Search the logs for "Query failed".

  - interval: 1m
    input_series:
      - {series: 'ltq_admission_utilization{instance="n0"}', values: 0.9x80}
      - {series: 'ltq_admission_utilization{instance="n1"}', values: 0.5x39 0.7x40}
    alert_rule_test:
      - {alertname: LtqCapacityLow, eval_time: 39m, exp_alerts: []}
      - alertname: LtqCapacityLow
        eval_time: 75m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The cluster is close to the CPU utilization or queueing delay at which it refuses queries.

  # The same delay is harmless on machines with a high baseline.
  - interval: 1m
    input_series:
      - {series: 'ltq_admission_target_delay_seconds{instance="n0"}', values: 0.02x39 0.01x80}
      - {series: 'ltq_admission_cluster_delay_seconds{instance="n0"}', values: 0.008x39 0.002x39 0.008x40}
    alert_rule_test:
      - {alertname: LtqCapacityLow, eval_time: 39m, exp_alerts: []}
      - {alertname: LtqCapacityLow, eval_time: 79m, exp_alerts: []}
      - alertname: LtqCapacityLow
        eval_time: 118m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The cluster is close to the CPU utilization or queueing delay at which it refuses queries.

  - interval: 1m
    input_series:
      - {series: 'ltq_lease_expiries_total{job="ltq", instance="n0"}', values: 0x9 3x9 4+1x20}
    alert_rule_test:
      - {alertname: LtqLeasesExpiring, eval_time: 15m, exp_alerts: []}
      - alertname: LtqLeasesExpiring
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, job: ltq, instance: n0}
            exp_annotations:
              summary: "n0 often loses its lease. Check the coordinators' disks, or raise lease-ms."

  - interval: 1m
    input_series:
      - {series: 'ltq_log_ledgers_failed_total{job="ltq", instance="n0"}', values: 2x19 3x20}
    alert_rule_test:
      - {alertname: LtqQueryLogFailing, eval_time: 15m, exp_alerts: []}
      - alertname: LtqQueryLogFailing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, job: ltq, instance: n0}
            exp_annotations:
              summary: "n0 could not write its query log. Check the disks of all nodes."

  - interval: 1m
    input_series:
      - {series: 'ltq_fetch_documents_requested_total', values: 0+10000x60}
      - {series: 'ltq_fetch_skipped_rate_limit_total', values: 0+5x19 100+20x40}
    alert_rule_test:
      - {alertname: LtqPodsOversubscribed, eval_time: 19m, exp_alerts: []}
      - alertname: LtqPodsOversubscribed
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Answers are partial because some pods are at their limit. 'ltq cluster status' names them.

  - interval: 1m
    input_series:
      - {series: 'process_files_max_files{job="ltq", instance="n0"}', values: 1000x40}
      - {series: 'process_files_open_files{job="ltq", instance="n0"}', values: 880x19 950x20}
    alert_rule_test:
      - {alertname: LtqFileDescriptorsLow, eval_time: 15m, exp_alerts: []}
      - alertname: LtqFileDescriptorsLow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, job: ltq, instance: n0}
            exp_annotations:
              summary: "n0 is close to its file descriptor limit."
