# Alert rules for treecast. They expect the receivers' scrape job to be called treecast-receiver.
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
        expr: sum without (state) (treecast_transfer_state{state=~"ejected|failed|lost_contact"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.receiver }} lacks {{ $labels.name }}. Run treecast status there."
      - alert: TreecastKernelDrops
        expr: rate(treecast_kernel_drops_total[2m]) > 0.01 * rate(treecast_packets_received_total[2m])
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The socket buffer of {{ $labels.instance }} overflows. Check net.core.rmem_max and the CPU load."

  - name: treecast-sender
    rules:
      - alert: TreecastSendStalled
        expr: >
          changes(treecast_send_confirmed_bytes[2m]) == 0
          and treecast_send_confirmed_bytes < treecast_send_size_bytes
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} makes no progress. Run treecast status on the sender."
      # A sender exits after its verdict, so the range keeps this alert active for an hour.
      - alert: TreecastMembersEjected
        expr: last_over_time(treecast_send_ejected_members[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} members are ejected from {{ $labels.name }}. The report lists the reasons."
      - alert: TreecastRacksInRelay
        expr: treecast_send_racks_in_relay > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Multicast of {{ $labels.name }} does not reach {{ $value }} racks. Run treecast doctor."
