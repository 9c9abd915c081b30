# For `promtool test rules`: of a healthy node and a sick one, every alert fires for the sick one alone.
rule_files: [../../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="leasehold", instance="well"}', values: 1+0x30 }
      - { series: 'up{job="leasehold", instance="sick"}', values: 1+0x5 0+0x24 }
      - { series: 'leasehold_coordinator_leading{instance="well"}', values: 0+0x30 }
      - { series: 'leasehold_coordinator_leading{instance="sick"}', values: 1+0x5 0+0x24 }
      - { series: 'leasehold_coordinator_unserved_shards{instance="well"}', values: 256+0x30 }
      - { series: 'leasehold_coordinator_unserved_shards{instance="sick"}', values: 0+0x30 }
      - { series: 'leasehold_lease_unrenewed_seconds{instance="well"}', values: 0+0x20 3+0x9 }
      - { series: 'leasehold_lease_unrenewed_seconds{instance="sick"}', values: 0+0x5 30+60x24 }
      - { series: 'leasehold_log_failing_seconds{instance="well"}', values: 0+0x30 }
      - { series: 'leasehold_log_failing_seconds{instance="sick"}', values: 0+0x5 30+60x24 }
      - { series: 'leasehold_storage_segment_seconds_bucket{instance="well", le="0.25"}', values: 0+100x30 }
      - { series: 'leasehold_storage_segment_seconds_bucket{instance="well", le="+Inf"}', values: 0+100x30 }
      - { series: 'leasehold_storage_segment_seconds_bucket{instance="sick", le="0.25"}', values: 0+100x5 590+90x24 }
      - { series: 'leasehold_storage_segment_seconds_bucket{instance="sick", le="1"}', values: 0+100x30 }
      - { series: 'leasehold_storage_segment_seconds_bucket{instance="sick", le="+Inf"}', values: 0+100x30 }
      - { series: 'leasehold_node_deposed_total{instance="well"}', values: 0+0x20 1+0x9 }
      - { series: 'leasehold_node_deposed_total{instance="sick"}', values: 0+0x5 1+1x24 }
      - { series: 'leasehold_object_open_failures_total{instance="well"}', values: 0+0x20 1+0x9 }
      - { series: 'leasehold_object_open_failures_total{instance="sick"}', values: 0+0x5 1+1x24 }
      - { series: 'leasehold_requests_total{tenant="well", outcome="ok"}', values: 0+60000x30 }
      - { series: 'leasehold_requests_total{tenant="well", outcome="error"}', values: 0+600x30 }
      - { series: 'leasehold_requests_total{tenant="sick", outcome="ok"}', values: 0+600x30 }
      - { series: 'leasehold_requests_total{tenant="sick", outcome="shed"}', values: 0+0x5 600+600x24 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: sum by (alertname, instance, tenant) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="LeaseholdProcessDown", instance="sick"}', value: 1 }
          - { labels: '{alertname="LeaseholdNoLeader"}', value: 1 }
          - { labels: '{alertname="LeaseholdLeaseNotRenewed", instance="sick"}', value: 1 }
          - { labels: '{alertname="LeaseholdWritesStalled", instance="sick"}', value: 1 }
          - { labels: '{alertname="LeaseholdWritesSlow", instance="sick"}', value: 1 }
          - { labels: '{alertname="LeaseholdNodeFlapping", instance="sick"}', value: 1 }
          - { labels: '{alertname="LeaseholdObjectsFailToOpen", instance="sick"}', value: 1 }
          - { labels: '{alertname="LeaseholdTenantFailing", tenant="sick"}', value: 1 }
  # This one needs a leader.
  - interval: 1m
    input_series:
      - { series: 'leasehold_coordinator_leading{instance="sick"}', values: 1+0x10 }
      - { series: 'leasehold_coordinator_unserved_shards{instance="sick"}', values: 0 256 0 256+0x7 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 1m30s, exp_samples: [] }
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="LeaseholdShardsUnserved"}', value: 1 }]
  # A new host has none until its DNS has spread.
  - interval: 1m
    input_series:
      - { series: 'leasehold_coordinator_leading{instance="well"}', values: 1+0x70 }
      - { series: 'leasehold_certificate_troubles{instance="sick"}', values: 1+0x70 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 30m, exp_samples: [] }
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples: [{ labels: '{alertname="LeaseholdCertificateTrouble"}', value: 1 }]
