# promtool test rules server/src/test/resources/alerts-test.yml
rule_files: [../../../../docs/alerts.yml]
tests:
  - name: a healthy move raises nothing, and a stuck one does
    interval: 1m
    input_series:
      - {series: 'baton_ready{job="baton",instance="a"}', values: 1x40}
      - {series: 'baton_move_running{job="baton",instance="a"}', values: 1x40}
      - {series: 'baton_realm_partitions_unavailable{job="baton",instance="a"}', values: 0x40}
      - {series: 'baton_realm_partitions_degraded{job="baton",instance="a"}', values: 0x40}
      - {series: 'baton_move_partitions{job="baton",instance="a",phase="sealed"}', values: 4x40}
      - {series: 'baton_history_copied_bytes_total{job="baton",instance="a"}', values: 0+1000x20 20000x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{alertname="BatonMoveStalled"}', value: 1}]

  - name: rebalancing raises nothing until its copies stop
    interval: 1m
    input_series:
      - {series: 'baton_move_running{job="baton",instance="a"}', values: 0x40}
      - {series: 'baton_realm_partitions_moving{job="baton",instance="a"}', values: 16x40}
      - {series: 'baton_history_copied_bytes_total{job="baton",instance="a"}', values: 0+1000x20 20000x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 38m
        exp_samples: [{labels: '{alertname="BatonCopiesStalled"}', value: 1}]

  - name: only a ready node's view of the partitions counts
    interval: 1m
    input_series:
      - {series: 'baton_ready{job="baton",instance="a"}', values: 0x3 1x10}
      - {series: 'baton_realm_partitions_unavailable{job="baton",instance="a"}', values: 7x14}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 3m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="BatonPartitionsUnavailable"}', value: 1}]

  - name: one failover raises nothing, and a flapping node does
    interval: 15s
    input_series:
      - {series: 'baton_events_total{job="baton",instance="a",event="elected"}', values: 0x10 400x150 400+10x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 52m
        exp_samples: [{labels: '{alertname="BatonFailoversRecur"}', value: 1}]

  - name: a certificate is reported two weeks before its end
    interval: 1m
    input_series:
      - {series: 'baton_certificate_expiry_seconds{job="baton",instance="a"}', values: 1210200x20}
      - {series: 'baton_certificate_expiry_seconds{job="baton",instance="plain"}', values: NaN NaN NaN}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="BatonCertificateExpiring"}', value: 1}]

  - name: lag that grows is reported, and lag that is steady, shrinks or changes leader is not
    interval: 1m
    input_series:
      - {series: 'baton_group_lag_records{job="baton-usage",instance="a",group="stuck"}', values: 0+400x40}
      - {series: 'baton_group_lag_records{job="baton-usage",instance="b",group="stuck"}', values: 0+400x40}
      - {series: 'baton_group_lag_records{job="baton-usage",instance="a",group="catching-up"}', values: 900000-9000x40}
      - {series: 'baton_group_lag_records{job="baton-usage",instance="a",group="moved"}', values: 50000x15 stale}
      - {series: 'baton_group_lag_records{job="baton-usage",instance="b",group="moved"}', values: _x16 50000x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 12m, exp_samples: []}
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{alertname="BatonGroupFallingBehind",group="stuck"}', value: 1}]

  - name: a reader is reported before retention overtakes it on any node
    interval: 1m
    input_series:
      - {series: 'baton_group_retention_used_ratio{job="baton-usage",instance="a",group="slow"}', values: 0.5+0.02x24}
      - {series: 'baton_group_retention_used_ratio{job="baton-usage",instance="b",group="slow"}', values: 0.4x24}
      - {series: 'baton_group_retention_used_ratio{job="baton-usage",instance="a",group="well"}', values: 0.1x24}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m, exp_samples: []}
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples: [{labels: '{alertname="BatonRetentionOvertakingGroup",group="slow"}', value: 1}]

  - name: a node whose few writes are slow is not hidden by a busy one
    interval: 1m
    input_series:
      - {series: 'baton_write_wait_seconds_bucket{job="baton",instance="busy",le="0.02"}', values: 0+60000x10}
      - {series: 'baton_write_wait_seconds_bucket{job="baton",instance="busy",le="3.0"}', values: 0+60000x10}
      - {series: 'baton_write_wait_seconds_bucket{job="baton",instance="busy",le="+Inf"}', values: 0+60000x10}
      - {series: 'baton_write_wait_seconds_bucket{job="baton",instance="slow",le="0.02"}', values: 0x10}
      - {series: 'baton_write_wait_seconds_bucket{job="baton",instance="slow",le="3.0"}', values: 0+100x10}
      - {series: 'baton_write_wait_seconds_bucket{job="baton",instance="slow",le="+Inf"}', values: 0+100x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="BatonWritesSlow",instance="slow"}', value: 1}]

  - name: a wait outside the node alerts, but neither a replay nor a copy that takes what is spare
    interval: 30s
    input_series:
      - {series: 'baton_write_longest_wait_seconds{job="baton",instance="a"}', values: 0.003x59 4x20}
      - {series: 'baton_record_age_seconds{job="baton",instance="a"}', values: 30x80}
      - {series: 'baton_spare_ratio{job="baton",instance="b",resource="disk"}', values: 0.02x59 0x60}
      - {series: 'baton_history_copied_bytes_total{job="baton",instance="b"}', values: 0+1000x59 59000x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 29m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 33m
        exp_samples:
          - {labels: '{alertname="BatonWritesWait"}', value: 1}
          - {labels: '{alertname="BatonProducersFallBehind"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55m
        exp_samples: [{labels: '{alertname="BatonShortOfRoom"}', value: 1}]

  - name: standbys that stay behind alert, but not a short lag
    interval: 30s
    input_series:
      - {series: 'baton_ready{job="baton",instance="a"}', values: 1x20}
      - {series: 'baton_hold_lag_seconds{job="baton",instance="a"}', values: 0 30 0x8 37x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="BatonStandbysBehind"}', value: 1}]
