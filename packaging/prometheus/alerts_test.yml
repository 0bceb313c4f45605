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
              summary: The socket buffer of overloaded overflows. Check net.core.rmem_max and the CPU load.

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
