# Alert rules for treecast. They expect scrape jobs called treecast-receiver and treecast-monitor.
groups:
  - name: treecast-receiver
    rules:
      - alert: TreecastReceiverDown
        expr: up{job="treecast-receiver"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer, and will miss the next push."
      - alert: TreecastReceiverMisconfigured
        expr: treecast_warnings > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.receiver }} has a warning, such as a wrong key. Run treecast status there."
      - alert: TreecastTransferIncomplete
        expr: >
          sum without (state) (treecast_transfer_state{state=~"ejected|failed|lost_contact"}) > 0
          unless treecast_transfer_cancelled == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.receiver }} lacks {{ $labels.name }}. Run treecast status there."
      - alert: TreecastHookFailed
        expr: treecast_failed_hooks > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An on-complete hook has failed on {{ $labels.receiver }}. Run treecast status there."
      - alert: TreecastKernelDrops
        expr: rate(treecast_kernel_drops_total[2m]) > 0.01 * rate(treecast_packets_received_total[2m])
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The kernel of {{ $labels.instance }} drops packets. Check net.core.rmem_max, the CPU load and UdpInCsumErrors."

  - name: treecast-sender
    rules:
      - alert: TreecastSendStalled
        expr: >
          changes(treecast_send_confirmed_bytes[2m]) == 0
          and treecast_send_confirmed_bytes < treecast_send_size_bytes
          unless ignoring (state) treecast_send_state{state!="sending"}
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} makes no progress. Run treecast status on the sender."
      - alert: TreecastSendFailed
        expr: >
          treecast_send_state{state=~"failed|interrupted|unresponsive"}
          unless ignoring (state) treecast_send_cancelled == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The latest run of {{ $labels.name }} is in the state {{ $labels.state }}. See the monitor's page."
      # Each restart of a stream's unit resets TreecastSendFailed.
      - alert: TreecastStreamFailingRepeatedly
        expr: treecast_send_recent_failures{kind="stream"} >= 3
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} has failed {{ $value }} times in an hour. See the log of treecast-stream@{{ $labels.name }}."
      # For datasets that are not pushed every night, add a matcher such as name!~"a|b".
      - alert: TreecastPushMissing
        expr: time() - treecast_send_last_delivery_timestamp_seconds{kind="dataset"} > 26 * 3600
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} has not been delivered for over 26 hours. See the log of treecast-send@{{ $labels.name }}."
      - alert: TreecastStreamBufferFilling
        expr: >
          treecast_send_buffer_used_bytes / treecast_send_buffer_size_bytes > 0.5
          and ignoring (state) treecast_send_state{state="sending"}
        labels: {severity: warning}
        annotations:
          summary: "The buffer of {{ $labels.name }} is {{ $value | humanizePercentage }} full. Its slowest members risk ejection."
      # Active until an hour after the verdict: a sender exits then, and a monitor keeps its figures.
      - alert: TreecastMembersEjected
        expr: >
          last_over_time(treecast_send_ejected_members[1h]) > 0
          unless time() - treecast_send_last_verdict_timestamp_seconds > 3600
          unless ignoring (state) treecast_send_state{state="superseded"}
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} members are ejected from {{ $labels.name }}. The report lists the reasons."
      - alert: TreecastRacksInRelay
        expr: treecast_send_racks_in_relay > 0 unless ignoring (state) treecast_send_state{state!="sending"}
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Multicast of {{ $labels.name }} does not reach {{ $value }} racks. Run treecast doctor."

  - name: treecast-monitor
    rules:
      - alert: TreecastMonitorDown
        expr: up{job="treecast-monitor"} == 0 or treecast_monitor_errors > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The monitor {{ $labels.instance }} is down or cannot read its inputs, so failed pushes raise no alert."
      - alert: TreecastMembersOutdated
        expr: treecast_inventory_outdated_members{kind="dataset"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} members lack the latest version of {{ $labels.name }}. The monitor's page lists them."
      - alert: TreecastStreamGap
        expr: treecast_inventory_stream_gap_bytes
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} has lost part of {{ $labels.name }}, and starts no job on it until the next base."
      # Without a sender every member lags, and TreecastSendFailed fires instead.
      - alert: TreecastStreamLag
        expr: >
          treecast_inventory_stream_lag_seconds
          unless ignoring (member, state) treecast_send_state{state=~"failed|interrupted|unresponsive"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is {{ $value | humanizeDuration }} behind on {{ $labels.name }}. Run treecast status there."
      - alert: TreecastMembersUnreachable
        expr: treecast_inventory_unreachable_members > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} members do not answer, and may lack the latest version. The monitor's page lists them."
