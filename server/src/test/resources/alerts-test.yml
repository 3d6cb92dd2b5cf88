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
