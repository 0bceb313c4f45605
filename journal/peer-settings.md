# The peers' settings

A win over a badly configured peer is worthless, so alternatives were tried with `bench.compare --tools NAME:K=V`.

Every figure is one short run (T1 of 1 to 4 s) on 4 to 6 CPUs while the machine was busy with builds (load average 30 to
76). Times are therefore too high and good only for large differences. The sender's bytes on the wire are steadier.
Cells read "time / T1 (sender's bytes / data)". Chosen settings are in bold.

## UFTP 4.10.2

Closed host list, round-trip estimate 10 ms within 5 to 50 ms, robustness 50.

| Settings | 32 x 100 Mbit/s, 1% | 8 x 1 Gbit/s, 1% |
| --- | --- | --- |
| 96% of the link rate, blocks of 1,400 B | 1.42 (1.33) | 2.83 (1.41) |
| **99%, 1,440 B** | 1.41 (1.33) | 3.25 (1.12) |
| No rate, blocking on a small socket buffer | 1.38 (1.32) | 3.67 (1.51) |

No difference exceeds the noise. The chosen row has the best bound of the two paced ones.

## NORM 1.5.9

The first client stalled in 5 of 17 runs, with an almost silent network. Capping the round-trip estimate, which scales
every repair timer, at 10 ms (`NormSetGrttMax`) ended that: no stall in the next 12 runs, and the chosen settings at 5%
loss went from 1.91 to 1.26 T1. All rows have the cap. Unless stated: 97% of the link rate, 1,432 B segments, blocks of 64.

| Network | Settings | Result |
| --- | --- | --- |
| 32 x 25 Mbit/s, 5% | 110% of the rate into a 128 KiB socket buffer, 1,400 B, 10 parity packets, all proactive | 1.46 (1.25) |
| | **16 parity packets, 10 proactive** | 1.26 (1.21) |
| | The same with a cap of 50 ms | 1.88 (1.24) |
| | 16, none proactive, back-off factor 1 | 1.47 (1.28) |
| | Blocks of 128, 24, none proactive, cap of 50 ms | 2.02 (1.31) |
| 32 x 25 Mbit/s, 1% | **7, 4 proactive** | 1.23 (1.11) |
| | 7, 2 proactive | 1.25 (1.12) |
| 8 x 1 Gbit/s, 1% | 4, all proactive | 5.65 (1.16) |
| | Blocks of 16, 2, none proactive | 3.69 (1.68) |
| | **No parity** | 3.23 (1.47) |

## udpcast 20120424

| Network | Settings | Result |
| --- | --- | --- |
| 32 x 100 Mbit/s, 1% | **`--fec 8x4/128`, 99% of the rate** | 1.80 (1.10); 1.57 on 10 CPUs |
| | No rate limit | 1.89 (1.10) |
| | `--fec 8x7/128` | 2.21 (1.09) |
| | No parity | over 3 |
| 32 x 25 Mbit/s, 1% | **`--fec 8x4/128`** | 1.52 (1.12) |
| | No parity, `--slice-size 1024` | 1.49 (1.32) |
| 32 x 25 Mbit/s, 5% | **`--fec 8x12/128`** | 2.28 (1.50) |
| | `--fec 8x8/128` | 2.29 (1.90) |
| | `--fec 8x16/128` | stalled |
| | No parity, `--slice-size 1024` | over 2.6 |
| 8 x 1 Gbit/s, 1% | `--fec 8x4/128` | one run stalled, one left a wrong copy |
| | `--fec 8x2/32` | stalled |
| | No parity | 6.84 (1.11) |
| | **No parity, `--slice-size 1024`** | 2.61 (1.11) |

In the two stalls examined, one receiver had stopped answering the sender. The stalls and the wrong copy all occurred
with parity on; their cause is unknown.

## libtorrent 2.0.8

TCP with the machine's default congestion control (BBR), every peer unchoked, no encryption.

| Settings | 32 x 100 Mbit/s, 1% | 8 x 1 Gbit/s, 1% | 4 unshaped |
| --- | --- | --- | --- |
| **256 KiB pieces, 3 outgoing connections, 2 on the seed** | 2.88 (2.43) | 2.87 (2.41) | 0.75 Gbit/s |
| 1 connection on the seed | 2.97 (2.56) | | |
| Request queue of 32 | 2.73 (2.54) | | |
| 64 KiB pieces, queue of 32, 1 on the seed | 3.18 (2.57) | | |
| 64 KiB pieces, 6 connections, queue of 8 | 2.80 (2.47) | | |
| A ring, downloading in order | over 4 | | |
| 1 MiB pieces | | 2.97 (2.47) | |
| Full mesh | | 3.37 (2.77) | |
| 4 MiB pieces, queue of 2,000 | | | 0.53 Gbit/s |

## rsync, and the checksum pass

rsync runs against unencrypted daemons with `--fuzzy --delete-delay`, so that it can reuse renamed files. No alternative
was tried. `sha256sum` took 2.95 s for 500 MB and OpenSSL 0.62 s, so the peers are charged OpenSSL's time.
