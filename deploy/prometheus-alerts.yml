# Example alerts for a Prometheus job named ltq that scrapes /metrics of every node. Adapt the thresholds to your traffic.
groups:
  - name: ltq
    rules:
      - alert: LtqNodeUnavailable
        expr: up{job="ltq"} == 0 or ltq_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down, or cannot reach the coordinators or two copies of the query log."

      - alert: LtqQueriesRefused
        expr: sum(rate(ltq_http_responses_total{status="429"}[5m])) > 0.01 * sum(rate(ltq_queries_started_total[5m]))
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of the queries get busy. Add nodes unless one user causes it.

      - alert: LtqQueriesFailing
        expr: sum(rate(ltq_queries_total{outcome="failed"}[5m])) > 0.01 * sum(rate(ltq_queries_total[5m]))
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of the queries end with an error. Search the logs for "Query failed".

      - alert: LtqCapacityLow
        expr: >
          avg(ltq_admission_utilization) > 0.75
          or avg(avg_over_time(ltq_admission_cluster_delay_seconds[5m]))
            > 0.7 * avg(ltq_admission_target_delay_seconds)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The cluster is close to the CPU utilization or queueing delay at which it refuses queries.

      - alert: LtqLeasesExpiring
        expr: increase(ltq_lease_expiries_total[10m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} often loses its lease. Check the coordinators' disks, or raise lease-ms."

      - alert: LtqQueryLogFailing
        expr: increase(ltq_log_ledgers_failed_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not write its query log. Check the disks of all nodes."

      - alert: LtqPodsOversubscribed
        expr: sum(rate(ltq_fetch_skipped_rate_limit_total[5m])) > 0.001 * sum(rate(ltq_fetch_documents_requested_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Answers are partial because some pods are at their limit. 'ltq cluster status' names them.

      - alert: LtqFileDescriptorsLow
        expr: process_files_open_files{job="ltq"} > 0.9 * process_files_max_files{job="ltq"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is close to its file descriptor limit."
