# Reliable connections over datagrams

The pull engine needs reliable, congestion-controlled delivery that the simulator, the fault finder, `--carry-unicast` and real
processes share. Unless it says otherwise, every figure is **simulated**, by `treecast-sim connections`. Goodput is a share of what
the link can carry after headers and random loss, over the last two thirds of a run. `8x` is eight connections through one
link, and `mesh` is nine hosts that each request from the other eight. Queues hold 20 ms unless named.

## The stream

| Choice | Alternative | Why |
| --- | --- | --- |
| One byte stream, with the offset in the clear | Each packet names its record and the record's sizes | 13 header bytes instead of 21, full packets across records, and hidden sizes. The recipient still decrypts into the record's buffer. It copies only a packet that contains a record header, and those that overtake a lost header |
| Decrypt before authentication, but only into missing bytes | Decrypt in place, then copy | A forged packet can only spoil bytes that the real one overwrites |
| The sender asks for each acknowledgment | Delayed acknowledgments | The recipient needs no timer, and the probe timeout has no allowance for one |
| No acknowledgment for a gap | One for each gap, as in QUIC | The next request comes within a quarter of a window anyway. At 5% loss, one connection at 1 Gbit/s and 80 ms needed 38 acknowledgments per MB with them, and 5 without (other rules changed in between, too) |
| A silent peer gets a sealed query | A stateless reset for an unknown packet | Nothing answers an unauthenticated packet |

## The controller

Commit 871e1706 has all candidates; the environment variable `kController` selects one. The BBR is a model of version 3
written for this comparison, so a production one may do better; its result at 2 s is probably a defect of the model. One seed each.

| Goodput, % | CUBIC | BBR, loss limit 2% | BBR, 10% | One window, cut by delay at a loss | Chosen |
| --- | --- | --- | --- | --- | --- |
| mesh, 1 Gbit/s | 97.5 | 93.8 | 93.5 | 98.9 | 98.0 |
| The same, 1% loss | 92.2 | 87.8 | 88.5 | 97.8 | 98.0 |
| The same, hosts paused for 10 ms in every 200 | 38.8 | 74.2 | 86.2 | 95.8 | 97.0 |
| 8x, 1 Gbit/s, 80 ms, 1% loss | 1.7 | 82.6 | 80.6 | 100 | 100 |
| The same, 5% loss | 0.7 | 3.9 | 80.4 | 100 | 100 |
| 8x, 10 Gbit/s, 300 ms | 88.7 | 94.2 | 98.4 | 99.8 | 99.6 |
| 8x, 100 Mbit/s, 2 s | 94.7 | 51.3 | 50.8 | 100 | 99.7 |
| 8x, 1 Gbit/s, 80 ms, queue of 256 KiB | 57.3 | 81.8 | 90.2 | 79.3 | 96.6 |
| Share of a CUBIC flow beside 8x, five paths | 10 to 15 | 1 to 22 | 1 to 25 | 4 to 22 | 47, 46, 29, 62, 67 |
| Queue of 64 MiB at 100 Mbit/s, 8x: delay in ms | 471 | 39 | 39 | 244 | 20 |
| Polls per MB: mesh, 1 Gbit/s | 27 | 102 | 102 | 27 | 36 |

Neither published candidate reaches 97% at 1% loss. The chosen one has the structure of Compound TCP, with other parts: the larger of a
delay-based window and CUBIC's. It is thus not one published controller, and it was tuned only in this simulator.

Each rule came from a failure:

| Rule | Without it |
| --- | --- |
| The rate of random loss is sampled only while the queue is empty | It was sampled after each reduction. Eight connections took each other's overflow for random loss, and settled at 10% to 15% of it |
| After an overflow, the target delay is at most a third of the longest queue seen | The target exceeded a queue of 20 ms at 100 Mbit/s: 9.7% overflow instead of 0.01%, and TCP kept 2% to 19% |
| That limit never expires | It expired after 30 s. An overflow rarely hits a given connection, so most ran without it: TCP kept 31% at 80 ms, and 47% in the first run without the expiry. Later seeds gave 27% to 45%, so this gain is within the noise |
| That longest queue counts as at least 15 ms | With 5 ms of jitter and 1% loss, the target fell below the jitter, and two of eight seeds carried 17% and 48%. Now the worst of twelve carries 78%. The price: 92% to 94% instead of 97% in a mesh at 10 Gbit/s with queues of 1 MiB |
| The window changes by half in 100 ms at most | It changed that much in a round trip, and oscillated: 88.8% in the mesh instead of 96.5%. Faster growth was my first guess at the mesh's shortfall, and made it worse |
| CUBIC's window is scaled by stripes^-1.75, and keeps 0.6 at a loss | Scaled by 1/8 and keeping 0.7, it left TCP 22% at 1 Gbit/s. At 100 Mbit/s and 20 ms, three seeds: 35% to 38% with the exponent 1.5, and 43% to 52% with 1.75 |
| A burst takes half of the target delay, and feedback comes 16 times in a large window | One connection at 100 Mbit/s and 80 ms took its own bursts for a queue: 85%. The first rule gave 92%, and the second, with a pacing gain of 1.05 instead of 1.1, 99.9% |
| The target falls with the square root of the rate | Not tried alone. With a fixed target, the slowest of eight connections had 14% to 37% of the mean in several cases |

A target twice as long (`kDelayScale` 1600) shortened a relay through 20 ms of jitter from 1.24 to about 1.13 times its bound, in single runs,
but left TCP only 30% to 41% on three paths. It stays at 400.

## Real processes

Measured with `bench.compare`, by relay, one run each, before the last two changes of constants. The first two kept 9.5 of 12 CPUs busy, without GRO.
How much of the excess is the engine's and how much the connection's is not known.

| Case | Result |
| --- | --- |
| `8x1gbit-loss1`, 1 GB | 1.54 T1; the sender sent 1.20 times the data. Simulated with 2.5 GB: 1.03 times the bound |
| `32x100mbit-loss5`, 100 MB | 1.67 T1; the sender sent 1.38 times the data |
| `competing-cubic` | **Linux's CUBIC kept 6% of its rate**, where the goal is 40% to 60% |

## What remains

- **A TCP flow that was there first**, as in `competing-cubic`. With the final constants and four receivers, Linux's CUBIC kept 6%, 11%, 11% and 22%.
  My first guess was that the base round trip includes TCP's queue. A trace refuted that: it starts near 70 ms, but is close to the true 41 within 2 s.
  Instead, the slow starts overflow the queue for about 2 s and lose several MB, which presumably leaves TCP a tiny window for the rest of the 10 s. The
  engine's bursts then keep swinging the queue between empty and full, with further losses. Try next: end the slow start at the first loss that follows a rise in delay.
- **A base round trip that includes a queue** does occur in the simulator's `first-tcp` cases, which leave TCP 4% to 88%. Neither cutting the window to a tenth at the first
  overflow, nor to 3 kB at the first loss of the slow start, repaired the case of 4%. The siblings would have to drain the queue together, as in BBR's ProbeRTT.
  One long pause of a host also raises the longest queue for good, which lifts the limit on the target.
- **Policers and full queues at low rates.** A policer shows no delay, so its loss looks random up to 10%. With a burst of 30 kB and a round trip of 0.2 ms, it drops
  12% to 14% of the packets, and eight connections overflow 64 kB at 4 Mbit/s by 8% to 15%. Goodput stays above 94%, but TCP would starve there.
- **Fairness in a saturated mesh.** The slowest connection has 24% to 82% of the mean over a second, and as little as 12% under 20 ms of jitter.
- **TCP on the sender's own FIFO queue** keeps about 14%: Linux holds only three of its batches there.
- **A route that gets longer** looks like a queue for up to a minute.
- **A single connection** of a transfer with eight stripes, as in a catch-up from one peer, yields to TCP: it kept 4% to 37% with a scale of 1/25.
- **CPU time at low rates** (measured: a relay to 12 receivers on loopback, 1,500-byte packets, one run). A receiver takes 7.7 s/GB at 80 Mbit/s and 3.6 at 800,
  a ratio of 2.1 where the goal is 1.5. It wakes seven times for each 256 KiB. A trace of its system calls shows why: the sender's pacing delivers a run in two
  records 10 ms apart, each request gets an acknowledgment, and the engine's queries have timers. Removing the wake-up coalescer changed nothing (6.4 and 5.9 s/GB with
  it, 6.5 and 6.0 without). A request that is not urgent could go without its acknowledgment, which would save about one wake-up in five.
