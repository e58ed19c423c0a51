# For `promtool test rules`. Two clusters are scraped: one is sound, and the other has every trouble.
rule_files:
  - ../../../../../knotwork-dist/prometheus/alerts.yml
evaluation_interval: 5m

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="knotwork", instance="sound"}', values: 1x60}
      - {series: 'knotwork_available{instance="sound"}', values: 1x60}
      - {series: 'knotwork_healthy{instance="sound"}', values: 1x30 0x5 1x24}
      - {series: 'knotwork_zone_holds_majority{instance="sound", zone="a"}', values: 0x60}
      - {series: 'knotwork_coordinator_disk_free_bytes{instance="sound"}', values: 1000000-1x60}
      - {series: 'knotwork_calls_answered_total{instance="sound", leader="c1"}', values: 0+1000x60}
      - {series: 'knotwork_calls_failed_total{instance="sound", leader="c1"}', values: 0+1x60}
      - {series: 'knotwork_calls_refused_total{instance="sound", leader="c1"}', values: 0x30 5x29}
      - {series: 'knotwork_call_wait_seconds_bucket{instance="sound", leader="c1", le="60.0"}', values: 0+900x60}
      - {series: 'knotwork_call_wait_seconds_bucket{instance="sound", leader="c1", le="1800.0"}', values: 0+1000x60}
      - {series: 'knotwork_call_wait_seconds_bucket{instance="sound", leader="c1", le="+Inf"}', values: 0+1000x60}

      - {series: 'up{job="knotwork", instance="gone"}', values: 0x60}
      - {series: 'knotwork_available{instance="down"}', values: 0x60}
      - {series: 'knotwork_healthy{instance="down"}', values: 0x60}
      - {series: 'knotwork_available{instance="ill"}', values: 1x60}
      - {series: 'knotwork_healthy{instance="ill"}', values: 0x60}
      - {series: 'knotwork_zone_holds_majority{instance="ill", zone="a"}', values: 1x60}
      - {series: 'knotwork_coordinator_disk_free_bytes{instance="ill"}', values: 1000000-10000x60}
      - {series: 'knotwork_calls_answered_total{instance="ill", leader="c1"}', values: 0+1000x60}
      - {series: 'knotwork_calls_failed_total{instance="ill", leader="c1"}', values: 0+50x60}
      - {series: 'knotwork_calls_refused_total{instance="ill", leader="c1"}', values: 0+5x60}
      - {series: 'knotwork_call_wait_seconds_bucket{instance="ill", leader="c1", le="60.0"}', values: 0+10x60}
      - {series: 'knotwork_call_wait_seconds_bucket{instance="ill", leader="c1", le="1800.0"}', values: 0+1000x60}
      - {series: 'knotwork_call_wait_seconds_bucket{instance="ill", leader="c1", le="+Inf"}', values: 0+1000x60}
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="KnotworkNotScraped", instance="gone"}', value: 1}
          - {labels: '{alertname="KnotworkUnavailable", instance="down"}', value: 1}
          - {labels: '{alertname="KnotworkDegraded", instance="ill"}', value: 1}
          - {labels: '{alertname="KnotworkZoneHoldsMajority", instance="ill"}', value: 1}
          - {labels: '{alertname="KnotworkDiskFillsWithinADay", instance="ill"}', value: 1}
          - {labels: '{alertname="KnotworkCallsFail", instance="ill"}', value: 1}
          - {labels: '{alertname="KnotworkCallsRefused", instance="ill"}', value: 1}
          - {labels: '{alertname="KnotworkCallsWaitLong", instance="ill"}', value: 1}

  - interval: 5m
    input_series:
      - {series: 'knotwork_cluster_level{instance="sound"}', values: 1x300 2x2000}
      - {series: 'knotwork_node_level{instance="sound", node="c1", role="coordinator"}', values: 2x2300}
      - {series: 'knotwork_cluster_level{instance="ill"}', values: 1x2300}
      - {series: 'knotwork_node_level{instance="ill", node="c1", role="coordinator"}', values: 2x2300}
      - {series: 'knotwork_node_level{instance="ill", node="w1", role="worker"}', values: 1x2300}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 171h
        exp_samples:
          - {labels: '{alertname="KnotworkUpgradeNotFinalized", instance="ill"}', value: 1}
