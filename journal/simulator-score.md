# Scoring the control layer in the simulator

## Problem

Rate control and parent selection were tuned one benchmark at a time. Their worst real results came from shallow queues
and from hosts without spare CPU time, and the simulator had neither: work took no time, and a batch of 44 packets entered
a queue at once and arrived with its first packet, 85 ms early on a 6 Mbit/s link. T1 was the only reference, and it says
nothing about a run with a slow disk or a restart.

## Decisions

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| Packet timing | Parts of at most 1 ms, and at most a quarter of the queue or token bucket | An event per packet: 44 times the events at 1 Gbit/s |
| Default | Off in `run` and `fuzz` | On everywhere: it would change every recorded seed and slow the large runs |
| Bound | A fluid model that steps through the faults on a second, idle cluster | A formula per impairment, which cannot combine a restart with a slow shared link |
| A case | A string of `run` options, so that it can be replayed and edited | A struct with its own printer |
| TCP | An ack-clocked CUBIC window in the same queue | A fixed background rate, which neither fills a queue nor yields |

## Calibration

The protocol is that of 6ae9bae. Real figures were measured earlier on that commit; simulated ones are for seeds 1 to 3,
or seed 1 where there is one figure.

| Case | Figure | Real | Simulated |
| --- | --- | --- | --- |
| `slow-local-members-relay`, `-group` | Healthy members, s | 57; 8.5 | 57.9-58.1; 8.5 |
| `remote-restarts` | Verdict, s | 30-35 | 30.8-30.9 |
| `narrow-site-link` | Offered, x data | 1.5-1.6 | 1.59-1.64 |
| `shallow-queue-group`, `-relay` | T1 | 2.0; 1.7 | 2.1-2.3; 1.7 |
| `policer-group`, `-relay` | T1 | 2.6; 3.3 | 2.2-2.3; **1.8-2.0** |
| `shared-hosts-group`, `-capped`, `-relay` | Verdict, s | 70-75; 51-52; 47-58 | 69-72; 51; 51-53 |
| `shared-hosts-group` | Most copies into a host | 4.5 | 4.5-4.8 |
| `one-core-hosts-relay` | Completion, s | 44-48 | 56-57 |
| `mtu-decrease-group` | Time lost, s | 6-20 | **5.1** |
| `three-sites-group`, `-relay` | Healthy members, T1 | 1.09; 1.43 | 1.11; 1.51 |
| The 12 shaped single-site benchmarks | T1 | 1.07-1.17 | 1.07-1.16 |

- The lab hosts' costs come from the lab's CPU accounting, and were not fitted to the times. Three of 47 hosts have 65% of
  the speed and 20% steal time, which is a guess. It sets the bound of 31 s, so that bound is not a measurement of the lab.
- Relay behind a policer is not reproduced. It took 1.7 to 3.6 T1 as the round trip, the wake-up delay and the unshaped
  links' rates varied. Choosing the setting that gives 3.3 would have been a fit to one figure.
- Kernel timestamps alone change the shallow queue and policer cases by under 3%.
- The CUBIC flow is checked against Reno's formula and a second flow, not against Linux.

## Wrong at first

- A frame's storage job ran without preemption. With costs scaled for a slow link it blocked the event loop for 68 ms.
  Jobs now run in slices of 3 ms.
- Arrival times ignored steal time and the tunnel, so an estimator that trusts kernel timestamps would have had better
  samples than any virtual machine gives. These two corrections were made together, and moved `shared-hosts-relay` from
  58 to 52 s and `one-core-hosts-relay` from 63 to 57 s.
- A plain mean rewarded a wrong ejection (0.50 of the bound) and a starved TCP flow (0.62). It now counts reciprocals.

## The distribution of 6ae9bae

Time over the bound, as geometric mean / median / p90 / p99. Verdicts are cut off at 4.

| Cases | Verdict | Healthy members |
| --- | --- | --- |
| `--seeds 1..1000` | 1.164 / 1.05 / 1.43 / 3.09 | 1.319 / 1.17 / 2.08 / 4.00 |
| Of those: group (406) | 1.113 / 1.03 / 1.24 / 2.80 | 1.205 / 1.05 / 1.79 / 4.00 |
| mixed (217) | 1.192 / 1.07 / 1.45 / 3.41 | 1.365 / 1.21 / 2.16 / 4.01 |
| relay (377) | 1.206 / 1.09 / 1.59 / 3.16 | 1.429 / 1.30 / 2.27 / 4.01 |
| unimpaired (93) | 1.082 / 1.03 / 1.28 / 1.55 | 1.081 / 1.03 / 1.28 / 1.55 |
| shallow queue (89) | 1.489 / 1.23 / 2.96 / 4.00 | 1.785 / 1.66 / 2.92 / 7.57 |
| busy hosts (115) | 1.303 / 1.15 / 1.89 / 3.16 | 1.424 / 1.20 / 2.26 / 7.57 |
| narrow shared link (99) | 1.114 / 1.05 / 1.27 / 2.50 | 1.701 / 1.55 / 3.17 / 7.57 |
| slow CPU (96) | 1.142 / 1.06 / 1.52 / 2.12 | 1.530 / 1.42 / 2.42 / 2.84 |
| slow link (115) | 1.126 / 1.03 / 1.40 / 3.09 | 1.494 / 1.29 / 2.68 / 4.56 |
| `--full --seeds 1..100` | 1.260 / 1.08 / 2.25 / 4.00 | 1.385 / 1.21 / 2.35 / 5.79 |

The verdict hides most of the damage: it waits for the slow member anyway, while that member delays the healthy ones.
Of the 1,000 cases, 6 were cut off, all with a shallow queue; 6 ejected a member wrongly, 5 of them with a slow disk; and 1
stalled for over 10 s. TCP got 0.07 to 1.96 of its fair share. No case beat a bound without TCP or a wrong ejection, and
the 1 Gbit/s benchmark comes within 0.9% of its bound. The 1,000 cases take 29 CPU minutes, and the 100 full ones 39.
