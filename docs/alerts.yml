# Example alerts for Prometheus. They expect one realm in the jobs "baton" and "baton-usage". See monitoring.md.
groups:
  - name: baton
    rules:
      - alert: BatonNodeDown
        expr: up{job="baton"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          action: Start it. If it belongs to a retired cluster, stop scraping it.

      - alert: BatonNodeNotReady
        expr: baton_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but serves no clients"
          action: Its /readyz gives the reason.

      - alert: BatonClientsStranded
        expr: baton_stranded_clients > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Clients of {{ $labels.instance }} cannot reach the cluster that they were sent to"
          action: Run baton clients --at-risk, and check firewalls, advertised names and certificates.

      - alert: BatonPartitionsUnavailable
        expr: max by (job) (baton_realm_partitions_unavailable and baton_ready == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have no leader"
          action: "`baton status` names them, and says what helps."

      - alert: BatonRequestsTimeOut
        expr: sum by (job) (increase(baton_events_total{event="call_timed_out"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Requests keep finding no leader within 2 s
          action: Run `baton status`. In a move, check the link between the clusters.

      - alert: BatonPartitionsDegraded
        expr: max by (job) (baton_realm_partitions_degraded and baton_ready == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions are below full strength"
          action: "`baton status` names them, and says what helps."

      - alert: BatonMoveStalled
        expr: >
          max by (job) (baton_move_running) == 1
          and max by (job) (changes(baton_move_partitions[5m])) == 0
          and sum by (job) (increase(baton_history_copied_bytes_total[5m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The move has neither changed a phase nor copied a byte for 10 minutes
          action: "`baton move status` says what it waits for."

      - alert: BatonStandbysBehind
        expr: max by (job) (baton_hold_lag_seconds and baton_ready == 1) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The standbys of the hold are {{ $value | humanizeDuration }} behind"
          action: Going back is not instant, and `baton abandon` would lose that much. Check the link, and the standbys' nodes.

      - alert: BatonCopiesStalled
        expr: >
          max by (job) (baton_realm_partitions_moving and baton_move_running == 0) > 0
          and sum by (job) (increase(baton_history_copied_bytes_total[5m])) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions wait for history that nobody is copying"
          action: "`baton verify` says which nodes lack it. Check the room on their disks."

      - alert: BatonWritesWait
        expr: baton_write_longest_wait_seconds >= 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Writes wait {{ $value | humanizeDuration }} at {{ $labels.instance }}, and longer in their producers"
          action: "`baton status` says which node is short of what. Add that, lower the load, or pause any move."

      - alert: BatonProducersFallBehind
        expr: baton_record_age_seconds >= 3 and on (job) baton_spare_ratio == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Records are {{ $value | humanizeDuration }} old when {{ $labels.instance }} stores them, while the realm is short of room"
          action: "Unless they are replayed, they wait in their producers. `baton status` says which node is short of what."

      - alert: BatonShortOfRoom
        expr: avg_over_time(baton_spare_ratio[5m]) < 0.05 and on (job, instance) rate(baton_history_copied_bytes_total[5m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no room left on its {{ $labels.resource }}"
          action: Copies and other background work yield first, and then writes wait. Add nodes, or lower the load.

      - alert: BatonMembersLag
        expr: baton_replicas_lagging{role="member"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} are out of sync"
          action: "Their partitions have one copy fewer. `baton status` says what that node is short of."

      - alert: BatonWritesSlow
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(baton_write_wait_seconds_bucket[2m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of writes that {{ $labels.instance }} has admitted is {{ $value | humanizeDuration }}"
          action: Run baton status, and look at baton_journal_sync_seconds and baton_loop_lag_seconds.

      - alert: BatonHandoffsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(baton_seal_to_open_seconds_bucket[2m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 from seal to open is {{ $value | humanizeDuration }}"
          action: Check the nodes' clocks, then the link and the target's CPU. Lower the move's pace.

      - alert: BatonFailoversRecur
        expr: count_over_time((sum by (job) (increase(baton_events_total{event="elected"}[1m])) > 0)[30m:1m]) > 5
        labels: {severity: warning}
        annotations:
          summary: Leaders were elected in over 5 of the last 30 minutes
          action: The logs say which node keeps going down.

      - alert: BatonScheduledMessagesLate
        expr: histogram_quantile(0.99, sum by (job, le) (rate(baton_scheduled_lateness_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of scheduled messages' lateness is {{ $value | humanizeDuration }}"
          action: Look for overloaded leaders, and in a move for a source that is out of reach.

      - alert: BatonDiskSlow
        expr: histogram_quantile(0.99, rate(baton_journal_sync_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of fsync on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
          action: Lower any move's copy rate, or replace the disk.

      - alert: BatonDiskFilling
        expr: disk_free_bytes{job="baton"} / disk_total_bytes{job="baton"} < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left"
          action: Shorten retention, or add nodes.

      - alert: BatonCompactionPaused
        expr: baton_compaction_paused_partitions > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} compacted partitions that {{ $labels.instance }} leads are growing uncleaned"
          action: Run baton status, which names the cause.

      - alert: BatonGroupFallingBehind
        expr: >
          sum by (job, group) (baton_group_lag_records) > 10000
          and sum by (job, group) (baton_group_lag_records)
            > 1.2 * sum by (job, group) (baton_group_lag_records offset 10m)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} is {{ $value | humanize }} records behind, and losing ground"
          action: "`kafka-consumer-groups --describe` shows its members and partitions."

      - alert: BatonRetentionOvertakingGroup
        expr: max by (job, group) (baton_group_retention_used_ratio) >= 0.8
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "What {{ $labels.group }} has not read is {{ $value | humanizePercentage }} of the way to deletion"
          action: Raise the topic's retention, or speed the group up. Delete a group that is not in use.

      - alert: BatonDataDamaged
        expr: sum by (job, instance) (increase(baton_events_total{event=~"damage_found|digest_mismatch"}[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged records"
          action: It copies them again from its peers. Check the disk.

      - alert: BatonCertificateExpiring
        expr: baton_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}"
          action: Replace its files. After that time, no client or node can connect to it.
