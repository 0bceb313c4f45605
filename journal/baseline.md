# The baseline

Optimizations are measured against commit `50b63c8`. Commit `bc2dfd5` is beside it.

The two binaries ran alternately, three times each, in an otherwise idle virtual machine (32 vCPUs of an AMD EPYC,
128 GiB, Linux 6.18), with the later commit's scripts. Cases ran side by side on separate CPUs.

    python3 -m bench.suite --binary BINARY --runs 1 --no-peers --cases CASE...

Cells hold the median and range. Every finished run left correct copies. Each pass of the suite was stopped after 150 s,
so the last three cases have fewer runs.

## Time

"Busy" is the median number of busy CPUs with `bc2dfd5`, out of those that the case had.

| Case | Path | Unit | `50b63c8` | `bc2dfd5` | Goal | Busy |
| --- | --- | --- | --- | --- | --- | --- |
| `32x100mbit-loss1` | multicast | T1 | 1.10 (1.10-1.22) | 1.10 (1.10-1.11) | 1.10 | 3.4 of 5 |
| | relay | T1 | 1.21 (1.20-1.24) | 1.18 (1.15-1.21) | 1.17 | 4.8 of 5 |
| `32x100mbit-loss5` | multicast | T1 | 1.16 (1.16-1.17) | 1.16 (1.16-1.17) | 1.15 | 4.0 of 5 |
| | relay | T1 | 1.35 (1.31-1.35) | 1.29 (1.26-1.34) | 1.22 | 4.8 of 5 |
| `8x1gbit-loss1` | multicast | T1 | 1.16 (1.13-1.38) | 1.16 (1.12-1.17) | 1.10 | 6.2 of 7 |
| | relay | T1 | 1.42 (1.28-1.43) | 1.29 (1.26-1.37) | 1.17 | 6.7 of 7 |
| `three-sites` | multicast | T1 | 1.11 (1.11-1.15) | 1.11 (1.10-1.11) | 1.15 | 2.6 of 4 |
| | relay | T1 | 1.47 (1.47-1.48) | 1.51 (1.48-1.51) | 1.15 | 2.4 of 4 |
| `disk-4gb` | multicast | T1 | 1.08 (1.07-1.09) | 1.09 (1.09-1.09) | 1.08 at 40 GB | 1.1 of 3 |
| `unshaped` | multicast | Gbit/s | 4.75 (1.64-5.11) | 5.08 (4.95-5.19) | 10 | 9.8 of 12 |
| | relay | Gbit/s | 3.15 (1.95-3.16) | 3.38 (3.35-3.56) | 10 | 8.8 of 12 |
| `1kb-to-300` | multicast | s | 0.44 (0.40-0.46) | 0.42 (0.40-0.45) | 0.5 | 10.3 of 12 |
| | relay | s | 0.35 (0.34-0.35) | 0.34 (0.32-0.34) | 0.5 | 10.0 of 12 |
| `head-kill` | multicast | s | 21.84 (21.77-21.85) | 21.88 (21.85-22.15) | 22.10 + 2 | 3.0 of 5 |
| | relay | s | 25.39 (24.56-28.23) | 25.33 (25.19-25.59) | 23.52 + 2 | 4.5 of 5 |
| `change-2-percent` | multicast | s | 6.72 (6.25-6.73) | 6.97 (6.45-7.00) | | 5.7 of 7 |
| `small-files` | multicast | s | 4.95, one run | 5.17 (4.75-5.58), two runs | | 4.5 of 6 |
| `tail` | | s | not run | 4.25 (4.24-4.40) | | |
| `roster-50000` | relay | s | not run | 8.52 (8.32-8.64) | | |

## CPU and memory in `unshaped`

| Role | s/GB, `50b63c8` | s/GB, `bc2dfd5` | Goal | Peak MiB, `50b63c8` | Peak MiB, `bc2dfd5` |
| --- | --- | --- | --- | --- | --- |
| Sender, multicast | 3.98 (3.84-4.84) | 3.89 (3.76-4.00) | | 132 (128-142) | 125 (125-125) |
| Leaf | 3.08 (3.04-7.50) | 2.81 (2.77-2.87) | 0.8 | 161 (122-175) | 128 (97-139) |
| Sender, relay | 4.26 (4.21-4.52) | 4.61 (4.35-4.75) | | 198 (187-210) | 158 (158-162) |
| Relaying head | 4.24 (4.14-7.05) | 3.81 (3.74-3.88) | 1.2 | 150 (144-161) | 170 (163-189) |

## Reading the figures

- The single-site relay cases kept 90 to 96% of their CPUs busy, and multicast at 1 Gbit/s 89%. These times are
  therefore upper bounds for hosts with their own CPUs. The later comparisons have more CPUs.
- `three-sites` by relay is not limited by CPU, and sends no extra bytes (the sender 1.05 x the data, 12 receivers
  10.9 x). parent-load.md explains most of its extra 0.35 T1.
- The baseline's worst `unshaped` runs, and its worst multicast runs at 1% loss, were the first in the new virtual
  machine. The probable cause is the host's page faults on memory that the guest had never touched.
- The testbed carries 8 x 1 Gbit/s on 7 CPUs of this machine (`bench.capacity`, one run). With 1 / 40 packets per send,
  the slowest receiver got 993 / 1,000 Mbit/s by multicast with 2.2 / 1.7 CPUs busy, and 1,000 / 1,000 all-to-all with
  6.5 / 2.8 busy.

## Commit 4843c4a

Commit `4843c4a` and the baseline ran alternately on one network, three times each, on 32 vCPUs of an AMD EPYC (Zen 3) whose
memory was filled once.

    python3 -m bench.compare CASE --tools treecast-{multicast,relay}{,:binary=BASELINE}

| Case | Unit | Multicast, `50b63c8` | `4843c4a` | Relay, `50b63c8` | `4843c4a` |
| --- | --- | --- | --- | --- | --- |
| `32x100mbit-loss1` | s | 21.78 (21.76-21.92) | 22.01 (21.96-22.21) | 22.61 (22.44-22.75) | 22.43 (22.25-22.50) |
| `8x1gbit-loss1` | s | 22.35 (21.75-22.55) | 21.94 (21.85-22.24) | 22.53 (22.39-22.65) | 22.16 (22.01-22.18) |
| | A receiver's s/GB | 6.44 (6.36-7.08) | 4.72 (4.60-5.12) | 9.32 (8.88-9.60) | 7.12 (6.36-7.60) |
| `unshaped` | Gbit/s | 5.21 (4.72-5.41) | 5.60 (5.22-5.98) | 3.20 (3.03-3.32) | 4.36 (3.69-4.75) |
| | A receiver's s/GB | 3.04 (2.88-3.23) | 2.19 (1.99-2.50) | 3.90 (3.44-4.00) | 2.81 (2.57-3.06) |
| | The sender's s/GB | 4.00 (3.90-4.75) | 3.24 (2.94-3.79) | 5.20 (4.20-5.50) | 3.02 (2.83-3.04) |
| `head-kill` | s | 22.03 (21.81-22.20) | 22.19 (22.18-22.23) | 24.18 (24.14-24.38) | 23.36 (23.26-23.52) |
| `1kb-to-300` | s | 0.38 (0.37-0.40) | 0.44 (0.36-0.45) | 0.30 (0.30-0.31) | 0.33 (0.32-0.33) |
| `small-files` | s | 5.10 (4.99-6.21) | 5.59 (5.31-6.00) | | |

- Receivers use 24 to 28% less CPU time. The relay is 36% faster without a rate limit, and takes 0.8 s less with a killed head.
- Two results are worse beyond their ranges: multicast at 100 Mbit/s by 1%, which matches the simulated cost of fairness to TCP
  (rate-control.md), and the 1 kB relay push by 0.03 s, which was not profiled.
- The baseline's own relay times fell from 1.21 and 1.42 T1 in the first table to 1.13. These runs had more CPUs (8, 10 or 16 instead
  of 5, 7 or 12), filled memory and a changed testbed (testbed-capacity.md), so that gain is not the product's.
- The vCPUs waited for the shared host for 0.6% of their busy time, mostly in the third round.

## Commit 9ffc5de

The same command, on the same kind of machine. Cells list the three rounds in order.
The vCPUs waited for the shared host for 0.1%, 9% and 1% of their busy time in them.

| Case | Unit | Multicast, `50b63c8` | `9ffc5de` | Relay, `50b63c8` | `9ffc5de` |
| --- | --- | --- | --- | --- | --- |
| `32x100mbit-loss1` | s | 21.79, 22.04, 22.12 | 21.70, 21.76, 21.81 | 22.93, 22.60, 22.34 | 22.44, 22.47, 22.44 |
| `8x1gbit-loss1` | s | 21.90, 22.16, 21.81 | 21.70, 22.31, 21.69 | 22.73, 24.74, 25.00 | 22.28, 23.42, 22.58 |
| | A receiver's s/GB | 6.36, 6.84, 6.96 | 5.00, 5.40, 5.52 | 9.52, 10.24, 10.48 | 7.68, 8.48, 8.56 |
| | A receiver's peak MiB | 142, 114, 138 | 47, 67, 47 | 93, 101, 88 | 105, 95, 138 |
| | The sender's peak MiB | 178, 179, 190 | 98, 106, 102 | 100, 89, 92 | 129, 104, 165 |
| `unshaped` | Gbit/s | 4.83, 5.44, 2.81 | 5.65, 5.52, 5.68 | 3.64, 3.09, 4.38 | 4.19, 3.54, 4.07 |
| | A receiver's s/GB | 3.19, 3.11, 3.22 | 2.07, 2.06, 2.05 | 3.74, 4.11, 3.19 | 2.87, 3.08, 2.92 |
| | The sender's s/GB | 4.32, 3.84, 5.95 | 3.16, 3.35, 3.19 | 4.08, 4.81, 3.44 | 3.09, 3.02, 2.94 |
| `head-kill` | s | 21.81, 21.94, 21.79 | 22.14, 22.04, 21.94 | 25.17, 24.05, 24.58 | 22.93, 23.19, 23.55 |
| `1kb-to-300` | s | 0.35, 0.50, 0.42 | 0.36, 0.55, 0.44 | 0.32, 0.44, 0.35 | 0.31, 0.46, 0.38 |
| `small-files` | s | 4.72, 6.35, 5.37 | 5.30, 8.29, 5.36 | | |

- Receivers use 17 to 35% less CPU time, and a multicast receiver at 1 Gbit/s a third of the memory. The relay takes 1.4 s less with a killed head.
- Three results are worse in every round: multicast with a killed head by 0.1 to 0.3 s, 1 kB by multicast by 0.01 to 0.05 s, and the
  relay sender's memory at 1 Gbit/s. `small-files` is worse in two.
- `8x1gbit-loss5` by relay took 23.47, 25.78 and 25.65 s, against 25.00, 23.97 and 23.95 at 4843c4a. The case keeps nearly 9 of its 10 CPUs
  busy, and the baseline's relay at 1% loss also lost 2 s in the last two rounds. The host is thus the likely cause, but a regression is not excluded.
  In the third run, the sender sent 1.25 instead of 1.12 x the data, which equals one more stripe. Five more runs gave 1.19 (1.16-1.26) T1,
  and five of 12c26be, alternating with them, 1.19 (1.16-1.35). In each set, only the slowest had the extra sender load.
- The second 8 GB `unshaped` multicast push sent 1.53 x the data and reached 3.96 Gbit/s. It was not traced.
- The series was stopped after 43 minutes, before libtorrent's third `unshaped` run had finished and before the third 8 GB pushes.
- The sender's 1.04, 1.05 and 1.10 x the data at 4843c4a were too low: the device counter includes an offload batch's headers only once.
  The shaper counts 1.06, 1.07 and 1.12 x at 1 Gbit/s, although the header has since become shorter.

## Commit ea2829d

The same command, on the same kind of machine. The first tool of a round may run on memory that the host has reclaimed, so the tool order
was rotated between rounds. Both binaries were built without `-g`. Cells list the three rounds in order.

| Case | Unit | Multicast, `50b63c8` | `ea2829d` | Relay, `50b63c8` | `ea2829d` |
| --- | --- | --- | --- | --- | --- |
| `32x100mbit-loss1` | s | 22.25, 22.13, 21.82 | 21.74, 21.69, 21.97 | 22.96, 22.42, 22.49 | 22.19, 22.17, 22.26 |
| `8x1gbit-loss1` | s | 22.36, 22.08, 22.30 | 21.72, 21.69, 21.67 | 22.64, 22.45, 22.52 | 22.04, 21.99, 21.87 |
| | A receiver's s/GB | 6.56, 6.76, 6.28 | 4.68, 4.64, 4.04 | 9.36, 9.04, 9.28 | 6.96, 7.64, 7.68 |
| | A receiver's peak MiB | 141, 141, 140 | 42, 42, 46 | 80, 67, 72 | 77, 72, 74 |
| | The sender's peak MiB | 186, 156, 184 | 95, 96, 96 | 98, 100, 91 | 117, 129, 107 |
| `unshaped` | Gbit/s | 5.26, 4.24, 5.70 | 4.27, 4.81, 5.34 | 3.24, 3.27, 3.50 | 3.50, 4.04, 3.86 |
| | A receiver's s/GB | 3.06, 3.25, 2.90 | 2.51, 2.25, 2.22 | 3.98, 4.10, 3.58 | 3.20, 2.98, 2.81 |
| | The sender's s/GB | 3.77, 4.85, 3.49 | 4.22, 3.19, 3.09 | 3.89, 5.00, 4.93 | 3.30, 2.88, 3.45 |
| | The sender's bytes, x data | 1.04, 1.24, 1.11 | 1.32, 1.03, 1.15 | 1.04, 1.04, 1.04 | 1.03, 1.03, 1.03 |
| `1kb-to-300` | s | 0.430, 0.450, 0.410 | 0.503, 0.498, 0.490 | 0.337, 0.340, 0.364 | 0.407, 0.381, 0.354 |

- Two results are worse than the baseline in every round: 1 kB by multicast by 0.05 to 0.08 s, and the relay sender's memory at 1 Gbit/s.
  The 1 kB difference was 0.01 to 0.05 s at 9ffc5de; the checksum comparison before publication (label-conflicts.md) is the likely cause of the increase.
- `unshaped` multicast is behind the baseline in two rounds, and its whole range is below that of 9ffc5de. Each binary's slowest run was the first
  of its round and had the most retransmissions. The case ran beside `8x1gbit-loss1`, which it did not at 9ffc5de. The two later commits
  never ran alternately, so a regression is neither shown nor excluded.
- The same holds for two relay results: `three-sites` took 28.54 to 28.76 s against 27.88 to 28.18 at 9ffc5de, and `head-kill` 23.34 to 24.04 s
  against 22.93 to 23.55.
- `8x1gbit-loss5` by relay took 23.16, 23.66 and 23.35 s, and the sender sent 1.12 x the data each time.
- `32x100mbit-loss5` did not fit into the first round's time limit. The cases without loss were not run.
