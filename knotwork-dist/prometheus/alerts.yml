# Alerts for the metrics of `knotwork web`, scraped as the job "knotwork". List this file under rule_files.
groups:
  - name: knotwork
    rules:
      - alert: KnotworkNotScraped
        expr: up{job="knotwork"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "`knotwork web` does not answer, so no other alert can fire."

      - alert: KnotworkUnavailable
        expr: knotwork_available == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The cluster cannot serve calls. `knotwork health` says why."

      - alert: KnotworkDegraded
        expr: knotwork_healthy == 0 and knotwork_available == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cluster serves, but needs an operator. `knotwork health` says why."

      - alert: KnotworkZoneHoldsMajority
        expr: knotwork_zone_holds_majority == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Losing the zone {{ $labels.zone }} would stop the cluster."

      - alert: KnotworkDiskFillsWithinADay
        expr: predict_linear(knotwork_coordinator_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.address }} will be full within a day. Run `knotwork forget`."

      - alert: KnotworkCallsFail
        expr: sum without (leader) (rate(knotwork_calls_failed_total[10m])) > 0.01 * sum without (leader) (rate(knotwork_calls_answered_total[10m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of top-level calls end in an error of Knotwork's. `knotwork runs` shows whose."

      - alert: KnotworkCallsRefused
        expr: sum without (leader) (rate(knotwork_calls_refused_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has been refusing calls as busy. Add workers, or free disk."

      - alert: KnotworkCallsWaitLong
        expr: histogram_quantile(0.5, sum without (leader) (rate(knotwork_call_wait_seconds_bucket[15m]))) > 300
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "Most top-level calls take over five minutes. Raise this limit if yours are that long."

      - alert: KnotworkUpgradeNotFinalized
        expr: max without (node, role) (knotwork_node_level) > knotwork_cluster_level
        for: 7d
        labels: {severity: info}
        annotations:
          summary: "An upgrade began a week ago. Finish it with `knotwork finalize`, or go back."
