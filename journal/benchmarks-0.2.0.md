# Figures of 0.2.0 that newer runs replaced

## Successive nights

`python3 -m bench.nightly --binary OLD --binary NEW` at 7114633, on 32 vCPUs of an AMD EPYC. One receiver on a loop-mounted disk gets
16 GB in 1,000 files over 1 Gbit/s, with a cold cache. R, the time of one parallel direct read of the dataset, is 3.4 s on ext4 and 3.7 s on XFS.
Each run is listed.

| Case | 0.1.0, s | Now, s | Goal for the time | Written, 0.1.0 and now |
| --- | --- | --- | --- | --- |
| 2% in whole files, XFS | 15.5, 17.5, 20.5 | 6.8, 6.8, 7.0 | 1.25 R and a third; missed at 1.8 R and 0.39 | 16 GB, 359 MB |
| 2% in whole files, ext4 | 26.0, 26.9 | 11.4, 16.8 | The same; missed | 16 GB, 366 MB |
| The same with `rsync --checksum --link-dest` and a sync | | 18.0, 34.3 | | 321 MB |
| 2% inside the largest file, XFS | 15.7, 16.1, 20.5 | 8.6, 8.9, 9.9 | The same; missed at 2.4 R | 16 GB, 360 MB |
| Nothing changed, ext4 | 17.7, 31.7 | 11.6 | 1.15 R; missed | 16 GB, 45 MB |
| 300 members, 4 MB | 0.5 | 0.4, 0.5 | | |
| The same, 3 dead since the previous push | 60.1 | 5.2, 5.8 | 5 s longer; met in one run of two | |
| One new file of 500 MB, ext4 | 4.43, 4.43, 4.46 | 4.48, 4.53, 4.58 | No slower; missed by 2% | 502 MB |
| One new file of 500 MB, XFS | 4.38, 4.43, 4.45 | 4.48, 4.49, 4.53 | No slower; missed by 1% | 501 MB |
| Five copies of it, ext4 | 21.6, 21.6, 22.0 | 6.8, 6.9, 7.2 | 1.2 times one; missed at 1.5 | 2.5 GB |
| Five copies of it, XFS | 21.6, 21.6, 21.8 | 7.0, 7.5, 8.3 | The same; missed at 1.7 | 2.5 GB |

The 16 GB runs on ext4 competed with other guests for the host's CPUs, so they vary widely. The 500 MB and 300-member cases ran side by side.

Reuse reaches about 2.3 GB/s, half of this disk's rate. In one profile of 16 GB, the receiver's event loop used a whole core while the
verifying threads were mostly idle. Profiles of 8 and 12 GB did not show that, so the cause is not established.
Further copies of a file are read, verified and written only after the first has arrived.

## 47 and 125 machines

`python3 -m tools.fleet` ([acceptance-test.md](../docs/acceptance-test.md)) at commit cebc187, alternating with 0.1.0, on the virtual machines
and network of the [next section](../docs/benchmarks.md#1000-machines). Options are the defaults apart from `--mtu 59900`. The sender has a further machine with
4 or 8 cores and one receiver. Speeds drift by 20% within minutes. No receiver was ejected. All copies matched the source's
SHA-256 in the runs marked *; the others were not hashed. [journal/busy-fleets.md](busy-fleets.md) has the earlier runs.

| Machines x cores, receivers each | Push | Verdict (s) | 0.1.0 (s) | Goal |
| --- | --- | --- | --- | --- |
| 125 x 2, 5 | 1.3 GB, fan-out | 31.5, 30.4, 30.1* (330 to 346 Mbit/s) | 34.0, 38.7, 28.0, 28.3 | 356 Mbit/s, **missed** |
| 47 x 1, 5 | 1 GB, fan-out | 48.2, 48.3, 44.7* | 53.4, 43.4, 41.5, 44.6, 41.7 | Within 5% of a capped push, met |
| | The same, `--max-rate 220mbit` | 49.0 | | |
| 47 x 1, 1 | 2 GB, relay | 48.8, 54.7, 46.9* | 47.8, 46.8, 39.3, 45.4, 48.3, 45.8 | 30 s, **missed** |
| | The same beside a busy loop on every core | 52.5, 56.8, 53.7 | 58.2 | 1.1 x the idle time; the medians give 1.10 |

No host took in more than 1.01 copies. With 0.1.0, four of the nine fan-out pushes sent 1.3 to 1.7 copies into a lagging host.
When no host lags, 0.1.0 is about 10% faster.

With five receivers on one core, the median receiver uses 2.3 CPU seconds per GB and the fan-out daemon 2.9. The goals of 1.3 and 1.5 are missed.

A 200 Mbit/s stream of 60 s to the 625 receivers ended after 60.2 s, and every reader's output matched. No receiver stalled for
over 4.1 s, but the median reader's latency was 2.1 s at p50 and 8.5 s at p99.

Extrapolated, 40 GB would take these 625 receivers 15.4 to 16.2 minutes.
