# The costs of a stream on the pull engine

## The packets of an idle stream

The goal is 15 sent packets/s for each receiver. `python3 -m bench.streams idle` counts them on the interfaces of 30 members, by relay. One run each.

| Variant | Mean | Median |
| --- | --- | --- |
| The push engine | 50.1 | 52.9 |
| After 10 s without new bytes, reports and their requests go every 400 ms instead of 100, and queries every 3 s instead of 1.5 | 21.1 | 20.2 |
| Also no offers to a child that sends queries, measured after 15 s | 20.0 | 18.5 |
| The same after 60 s | **12.6** | **10.8** |

- Heads offered the announcement every 800 ms to each child without a binding, and only the report tree still has bindings.
- The third row has up to 8 TCP segments/s that the second lacks, and that end by themselves. They are probably cancellations while the receive window shrinks.
- 800 ms, as for a lost sender, would leave no margin: a parent drops a report after 1 s.
- The sender's own children keep 100 ms, because it takes 500 ms without a report for its own outage. They send up to 46 packets/s.
- The cost: each level of the tree passes the sender's statements on four times as slowly, which delays `wait --through latest` on an idle stream.

## The latency of a busy stream

`python3 -m bench.streams latency`: eight members, 200 Mbit/s, 1% loss. The p99 in seconds after the first 3 s, in three alternating runs. The machine
had a load average of about 100, which dominates these figures, so they neither rank the engines nor test the goal of 0.08 s.

| Path | Pull engine | Push engine |
| --- | --- | --- |
| Multicast | 0.27, 0.21, 0.38 | 0.30, 0.22, 0.26 |
| Relay | 0.12, 0.31, 0.23 | 0.24, 0.26, 0.24 |
