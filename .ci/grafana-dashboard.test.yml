# .ci/deploy turns each query of the dashboard into a rule, labelled with its panel's id and its refId.
rule_files: [dashboard-rules.json]
tests:
  - interval: 1m
    input_series:
      - {series: 'ltq_queries_total{outcome="complete", instance="n0"}', values: 0+60x10}
      - {series: 'ltq_queries_total{outcome="complete", instance="n1"}', values: 0+120x10}
      - {series: 'ltq_http_responses_total{status="429"}', values: 0+30x10}
      - {series: 'ltq_http_responses_total{status="201"}', values: 0+180x10}
      - {series: 'ltq_admission_refusals_total{reason="capacity"}', values: 0+30x10}
      - {series: 'ltq_query_first_result_seconds_bucket{le="0.5"}', values: 0+60x10}
      - {series: 'ltq_query_first_result_seconds_bucket{le="1"}', values: 0+120x10}
      - {series: 'ltq_query_first_result_seconds_bucket{le="+Inf"}', values: 0+120x10}
      - {series: 'ltq_query_duration_seconds_bucket{le="4"}', values: 0+60x10}
      - {series: 'ltq_query_duration_seconds_bucket{le="8"}', values: 0+60x10}
      - {series: 'ltq_query_duration_seconds_bucket{le="+Inf"}', values: 0+120x10}
      - {series: 'ltq_query_delay_seconds_bucket{cause="cluster", le="1"}', values: 0+60x10}
      - {series: 'ltq_query_delay_seconds_bucket{cause="cluster", le="2"}', values: 0+120x10}
      - {series: 'ltq_query_delay_seconds_bucket{cause="cluster", le="+Inf"}', values: 0+120x10}
      - {series: 'ltq_admission_delay_seconds{queue="peers", instance="n0"}', values: 0.25x10}
      - {series: 'ltq_admission_delay_seconds{queue="peers", instance="n1"}', values: 0.75x10}
      - {series: 'ltq_admission_target_delay_seconds', values: 0.01x10}
      - {series: 'ltq_admission_utilization{instance="n0"}', values: 0.25x10}
      - {series: 'ltq_admission_utilization{instance="n1"}', values: 0.75x10}
      - {series: 'ltq_fetch_documents_requested_total', values: 0+480x10}
      - {series: 'ltq_fetch_timeouts_total', values: 0+120x10}
      - {series: 'ltq_fetch_skipped_rate_limit_total', values: 0+60x10}
      - {series: 'process_cpu_time_ns_total{job="ltq"}', values: 0+1200000x10}
      - {series: 'process_cpu_time_ns_total{job="other"}', values: 0+1200000x10}
      - {series: 'ltq_documents_read_total', values: 0+60x10}
      - {series: 'ltq_ready{instance="n0"}', values: 1x10}
      - {series: 'ltq_ready{instance="n1"}', values: 0x10}
      - {series: 'ltq_fetch_response_seconds_bucket{le="0.128"}', values: 0+60x10}
      - {series: 'ltq_fetch_response_seconds_bucket{le="0.256"}', values: 0+120x10}
      - {series: 'ltq_fetch_response_seconds_bucket{le="+Inf"}', values: 0+120x10}
      - {series: 'ltq_fetch_permit_wait_seconds_bucket{le="0.512"}', values: 0+60x10}
      - {series: 'ltq_fetch_permit_wait_seconds_bucket{le="1.024"}', values: 0+120x10}
      - {series: 'ltq_fetch_permit_wait_seconds_bucket{le="+Inf"}', values: 0+120x10}
    promql_expr_test:
      - expr: round(dashboard * 1000) / 1000
        eval_time: 10m
        exp_samples:
          - {labels: '{query="1A", outcome="complete"}', value: 3}
          - {labels: '{query="1B"}', value: 0.5}
          - {labels: '{query="2A", reason="capacity"}', value: 0.5}
          - {labels: '{query="3A"}', value: 0.5}
          - {labels: '{query="3B"}', value: 0.99}
          - {labels: '{query="4A"}', value: 4}
          - {labels: '{query="4B"}', value: 8}
          - {labels: '{query="5A", cause="cluster"}', value: 1.98}
          - {labels: '{query="6A", queue="peers"}', value: 0.5}
          - {labels: '{query="6B"}', value: 0.01}
          - {labels: '{query="7A"}', value: 0.5}
          - {labels: '{query="7B"}', value: 0.75}
          - {labels: '{query="8A"}', value: 0.25}
          - {labels: '{query="8B"}', value: 0.125}
          - {labels: '{query="9A"}', value: 20000}
          - {labels: '{query="10A"}', value: 1}
          - {labels: '{query="11A"}', value: 0.128}
          - {labels: '{query="11B"}', value: 0.253}
          - {labels: '{query="12A"}', value: 0.512}
          - {labels: '{query="12B"}', value: 1.014}
