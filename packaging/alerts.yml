# Prometheus alert rules for one cluster, whose nodes and coordinators are scraped as the job
# "leasehold". docs/monitoring.md has the scrape config.
groups:
  - name: leasehold
    rules:
      - alert: LeaseholdProcessDown
        expr: up{job="leasehold"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. If it is a node, its shards fail over by themselves."

      - alert: LeaseholdNoLeader
        expr: absent(leasehold_coordinator_leading == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No coordinator leads, so there is no failover and no deploy. Check the coordinators and the control bucket.

      - alert: LeaseholdLeaseNotRenewed
        expr: leasehold_lease_unrenewed_seconds > 30
        labels: { severity: critical }
        annotations:
          summary: "No leader renews the lease of {{ $labels.instance }}. If that holds for every node, there is no failover and no deploy: check the control bucket."

      - alert: LeaseholdShardsUnserved
        expr: leasehold_coordinator_unserved_shards > 0 and on (instance) leasehold_coordinator_leading == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Some objects have no owner that serves. `leasehold doctor` says why.

      - alert: LeaseholdWritesStalled
        expr: leasehold_log_failing_seconds > 5
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} can't write its log, so its objects confirm nothing. Check its bucket."

      - alert: LeaseholdWritesSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(leasehold_storage_segment_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One save in a hundred on {{ $labels.instance }} takes over half a second. Check its bucket's load."

      - alert: LeaseholdNodeFlapping
        expr: increase(leasehold_node_deposed_total[15m]) > 1.5
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps losing its lease. Look for pauses, swapping or packet loss."

      - alert: LeaseholdObjectsFailToOpen
        expr: rate(leasehold_object_open_failures_total[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Objects fail to open on {{ $labels.instance }}. Its log names them, and `leasehold verify` looks for damage."

      - alert: LeaseholdCertificateTrouble
        expr: max(leasehold_certificate_troubles) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "A host has no certificate, or one that is running out. `leasehold doctor` names it."

      - alert: LeaseholdTenantFailing
        expr: |
          sum by (tenant) (rate(leasehold_requests_total{outcome!="ok"}[5m])) > 1
          and sum by (tenant) (rate(leasehold_requests_total{outcome!="ok"}[5m]))
            / sum by (tenant) (rate(leasehold_requests_total[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Over 5% of the requests to {{ $labels.tenant }} fail or are shed."
