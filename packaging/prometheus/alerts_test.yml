# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - series: 'up{job="treecast-receiver", instance="down"}'
        values: 0+0x30
      - series: 'up{job="treecast-receiver", instance="restarted"}'
        values: 0 0 1+0x28
      - series: 'up{job="treecast-sender", instance="idle"}'
        values: 0+0x30
    alert_rule_test:
      - {alertname: TreecastReceiverDown, eval_time: 9m, exp_alerts: []}
      - alertname: TreecastReceiverDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, job: treecast-receiver, instance: down}
            exp_annotations:
              summary: down does not answer, and will miss the next push.

  - interval: 30s
    input_series:
      - series: 'treecast_warnings{receiver="an1"}'
        values: 1+0x20
      - series: 'treecast_warnings{receiver="an2"}'
        values: 0+0x20
    alert_rule_test:
      - {alertname: TreecastReceiverMisconfigured, eval_time: 4m, exp_alerts: []}
      - alertname: TreecastReceiverMisconfigured
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, receiver: an1}
            exp_annotations:
              summary: an1 has a warning, such as a wrong key. Run treecast status there.

  - interval: 30s
    input_series:
      - series: 'treecast_transfer_state{receiver="an1", name="grch38", state="lost_contact"}'
        values: 1+0x19 0+0x20
      - series: 'treecast_transfer_state{receiver="an1", name="grch38", state="ejected"}'
        values: 0+0x19 1+0x20
      - series: 'treecast_transfer_state{receiver="an2", name="grch38", state="complete"}'
        values: 1+0x40
      - {series: 'treecast_transfer_cancelled{receiver="an1", name="grch38"}', values: 0+0x40}
      - {series: 'treecast_transfer_cancelled{receiver="an3", name="grch38"}', values: 1+0x40}
      - {series: 'treecast_transfer_state{receiver="an3", name="grch38", state="failed"}', values: 1+0x40}
    alert_rule_test:
      - {alertname: TreecastTransferIncomplete, eval_time: 14m, exp_alerts: []}
      - alertname: TreecastTransferIncomplete
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, receiver: an1, name: grch38}
            exp_annotations:
              summary: an1 lacks grch38. Run treecast status there.

  - interval: 30s
    input_series:
      - series: 'treecast_kernel_drops_total{instance="overloaded"}'
        values: 0+50x20
      - series: 'treecast_packets_received_total{instance="overloaded"}'
        values: 0+1000x20
      - series: 'treecast_kernel_drops_total{instance="healthy"}'
        values: 0+1x20
      - series: 'treecast_packets_received_total{instance="healthy"}'
        values: 0+1000x20
    alert_rule_test:
      - {alertname: TreecastKernelDrops, eval_time: 2m, exp_alerts: []}
      - alertname: TreecastKernelDrops
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, instance: overloaded}
            exp_annotations:
              summary: The kernel of overloaded drops packets. Check net.core.rmem_max, the CPU load and UdpInCsumErrors.

  - interval: 30s
    input_series:
      - series: 'treecast_send_confirmed_bytes{name="stalled"}'
        values: 10+0x20
      - series: 'treecast_send_size_bytes{name="stalled"}'
        values: 100+0x20
      - series: 'treecast_send_confirmed_bytes{name="advancing"}'
        values: 0+1x20
      - series: 'treecast_send_size_bytes{name="advancing"}'
        values: 100+0x20
      - series: 'treecast_send_confirmed_bytes{name="idle-stream"}'
        values: 100+0x20
      - series: 'treecast_send_size_bytes{name="idle-stream"}'
        values: 100+0x20
    alert_rule_test:
      - {alertname: TreecastSendStalled, eval_time: 1m, exp_alerts: []}
      - alertname: TreecastSendStalled
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, name: stalled}
            exp_annotations:
              summary: stalled makes no progress. Run treecast status on the sender.

  - interval: 30s
    input_series:
      - series: 'treecast_send_ejected_members{name="grch38"}'
        values: 0 3 stale
      - series: 'treecast_send_ejected_members{name="readmitted"}'
        values: 3 0 stale
    alert_rule_test:
      - {alertname: TreecastMembersEjected, eval_time: 62m, exp_alerts: []}
      - alertname: TreecastMembersEjected
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, name: grch38}
            exp_annotations:
              summary: 3 members are ejected from grch38. The report lists the reasons.

  - interval: 30s
    input_series:
      - series: 'treecast_send_racks_in_relay{name="grch38"}'
        values: 2+0x5 0+0x5
    alert_rule_test:
      - {alertname: TreecastRacksInRelay, eval_time: 4m, exp_alerts: []}
      - alertname: TreecastRacksInRelay
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, name: grch38}
            exp_annotations:
              summary: Multicast of grch38 does not reach 2 racks. Run treecast doctor.

  - interval: 30s
    input_series:
      - {series: 'treecast_send_state{name="grch38", state="failed"}', values: 1+0x20}
      - {series: 'treecast_send_confirmed_bytes{name="grch38"}', values: 10+0x20}
      - {series: 'treecast_send_size_bytes{name="grch38"}', values: 100+0x20}
      - {series: 'treecast_send_racks_in_relay{name="grch38"}', values: 1+0x20}
      - {series: 'treecast_send_cancelled{name="grch38"}', values: 0+0x20}
      - {series: 'treecast_send_state{name="cancelled", state="failed"}', values: 1+0x20}
      - {series: 'treecast_send_cancelled{name="cancelled"}', values: 1+0x20}
      - {series: 'treecast_send_state{name="retried", state="failed"}', values: 1 1 stale}
      - {series: 'treecast_send_state{name="healthy", state="delivered"}', values: 1+0x20}
      - {series: 'treecast_send_state{name="taken-over", state="superseded"}', values: 1+0x20}
      - {series: 'treecast_send_ejected_members{name="taken-over"}', values: 1+0x20}
    alert_rule_test:
      - {alertname: TreecastMembersEjected, eval_time: 5m, exp_alerts: []}
      - {alertname: TreecastSendStalled, eval_time: 5m, exp_alerts: []}
      - {alertname: TreecastRacksInRelay, eval_time: 5m, exp_alerts: []}
      - {alertname: TreecastSendFailed, eval_time: 1m, exp_alerts: []}
      - alertname: TreecastSendFailed
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, name: grch38, state: failed}
            exp_annotations:
              summary: The latest run of grch38 is in the state failed. See the monitor's page.

  - interval: 30s
    input_series:
      - {series: 'treecast_send_last_delivery_timestamp_seconds{kind="dataset", name="grch38"}', values: 0+0x3300}
      - {series: 'treecast_send_last_verdict_timestamp_seconds{kind="dataset", name="grch38"}', values: 0+0x3300}
      - {series: 'treecast_send_state{kind="dataset", name="grch38", state="delivered_with_ejections"}', values: 1+0x3300}
      - {series: 'treecast_send_ejected_members{kind="dataset", name="grch38"}', values: 3+0x3300}
      - {series: 'treecast_send_last_delivery_timestamp_seconds{kind="dataset", name="nightly"}', values: 0+0x2880 86400+0x420}
      - {series: 'treecast_send_last_delivery_timestamp_seconds{kind="stream", name="ended"}', values: 0+0x3300}
    alert_rule_test:
      - alertname: TreecastMembersEjected
        eval_time: 59m
        exp_alerts:
          - exp_labels: {severity: warning, kind: dataset, name: grch38}
            exp_annotations:
              summary: 3 members are ejected from grch38. The report lists the reasons.
      - {alertname: TreecastMembersEjected, eval_time: 61m, exp_alerts: []}
      - {alertname: TreecastPushMissing, eval_time: 25h, exp_alerts: []}
      - alertname: TreecastPushMissing
        eval_time: 27h
        exp_alerts:
          - exp_labels: {severity: critical, kind: dataset, name: grch38}
            exp_annotations:
              summary: grch38 has not been delivered for over 26 hours. See the log of treecast-send@grch38.

  - interval: 30s
    input_series:
      - {series: 'treecast_send_buffer_used_bytes{name="updates"}', values: 0+20x4}
      - {series: 'treecast_send_buffer_size_bytes{name="updates"}', values: 100+0x4}
      - {series: 'treecast_send_state{name="updates", state="sending"}', values: 1+0x3 stale}
    alert_rule_test:
      - {alertname: TreecastStreamBufferFilling, eval_time: 1m, exp_alerts: []}
      - alertname: TreecastStreamBufferFilling
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warning, name: updates}
            exp_annotations:
              summary: The buffer of updates is 60% full. Its slowest members risk ejection.
      - {alertname: TreecastStreamBufferFilling, eval_time: 2m, exp_alerts: []}

  - interval: 30s
    input_series:
      - {series: 'treecast_send_recent_failures{kind="stream", name="updates"}', values: 2 3}
    alert_rule_test:
      - {alertname: TreecastStreamFailingRepeatedly, eval_time: 0s, exp_alerts: []}
      - alertname: TreecastStreamFailingRepeatedly
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: critical, kind: stream, name: updates}
            exp_annotations:
              summary: updates has failed 3 times in an hour. See the log of treecast-stream@updates.

  - interval: 30s
    input_series:
      - {series: 'treecast_inventory_outdated_members{kind="dataset", name="grch38"}', values: 2+0x40}
      - {series: 'treecast_inventory_outdated_members{kind="dataset", name="caught-up"}', values: 2+0x10 0+0x30}
      - {series: 'treecast_inventory_unreachable_members', values: 4+0x40}
      - {series: 'treecast_failed_hooks{receiver="an0001"}', values: 1+0x40}
      - {series: 'treecast_failed_hooks{receiver="an0002"}', values: 0+0x40}
    alert_rule_test:
      - {alertname: TreecastMembersOutdated, eval_time: 14m, exp_alerts: []}
      - alertname: TreecastMembersOutdated
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, kind: dataset, name: grch38}
            exp_annotations:
              summary: 2 members lack the latest version of grch38. The monitor's page lists them.
      - alertname: TreecastMembersUnreachable
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 4 members do not answer, and may lack the latest version. The monitor's page lists them.
      - alertname: TreecastHookFailed
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, receiver: an0001}
            exp_annotations:
              summary: An on-complete hook has failed on an0001. Run treecast status there.

  - interval: 30s
    input_series:
      - {series: 'up{job="treecast-monitor", instance="down"}', values: 0+0x20}
      - {series: 'treecast_monitor_errors{instance="failing"}', values: 1+0x20}
      - {series: 'treecast_monitor_errors{instance="healthy"}', values: 0+0x20}
    alert_rule_test:
      - alertname: TreecastMonitorDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: treecast-monitor, instance: down}
            exp_annotations:
              summary: The monitor down is down or cannot read its inputs, so failed pushes raise no alert.
          - exp_labels: {severity: critical, instance: failing}
            exp_annotations:
              summary: The monitor failing is down or cannot read its inputs, so failed pushes raise no alert.

  - interval: 30s
    input_series:
      - {series: 'treecast_inventory_stream_gap_bytes{kind="stream", name="updates", member="an0001"}', values: 9+0x20}
      - {series: 'treecast_inventory_stream_lag_seconds{kind="stream", name="updates", member="an0002"}', values: 90+0x20}
      - {series: 'treecast_inventory_stream_lag_seconds{kind="stream", name="stopped", member="an0002"}', values: 90+0x20}
      - {series: 'treecast_send_state{kind="stream", name="updates", state="sending"}', values: 1+0x20}
      - {series: 'treecast_send_state{kind="stream", name="stopped", state="interrupted"}', values: 1+0x20}
    alert_rule_test:
      - alertname: TreecastStreamGap
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: warning, kind: stream, name: updates, member: an0001}
            exp_annotations:
              summary: an0001 has lost part of updates, and starts no job on it until the next base.
      - {alertname: TreecastStreamLag, eval_time: 4m, exp_alerts: []}
      - alertname: TreecastStreamLag
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, kind: stream, name: updates, member: an0002}
            exp_annotations:
              summary: an0002 is 1m 30s behind on updates. Run treecast status there.
