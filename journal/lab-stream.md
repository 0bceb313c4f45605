# A stream of 40 GB on 20 small machines

## The question

On 125 machines, streams of 400 and 450 Mbit/s did not finish: two cores could not carry five receivers and five readers. Since then, a receiver without a
reader has become cheaper, and the fleet tool runs one reader on each machine. Does such a machine now carry 450 Mbit/s for the whole 40 GB, with bounded
spools and the three faults of the acceptance test? A 32-core host cannot tell, because the small machines' wake-ups, tunnel and disks decide it. The answer
does not depend on the fleet's size, so 20 machines suffice. It sets the rate of the run with 5,000 receivers, which the lab's budget allows once.

## The run

**It failed.** The stream had reached 30.4 GB after 861 s, or 282 Mbit/s, when it was cancelled. That extrapolates to 1,130 s for 40 GB. All 20 readers' bytes were right
as far as they got. One run, of 79312099.

Twenty machines had two cores, and the sender's four. Each had five receivers, one of them with a reader, the sender's machine included. The round trips between the three sites were 12 to 68 ms.
The options were `--mtu 59900 --max-ejected 10`, with spools of 3 GB. A root's machine was destroyed at about 130 s, three machines were limited to 200 Mbit/s from 310 to 340 s, and two were paused for 3 s at 450 s.

| | |
| --- | --- |
| The limit: 30.4 GB at the producer's 450 Mbit/s | 540 s; the run took 1.60 times that |
| Joined: half; 90%; all | 1.5; 8.1; 11.4 s |
| Complete | Nobody |
| Receivers computing | 24% |
| The daemon, the tunnel and the kernel | 20% |
| Waiting for the disk; for a stolen CPU | 6%; 6% |
| **Idle, waiting for data** | **44%** |
| CPU s/GB: the median machine; the worst | 24; 36 |
| Data that came by relay; departures from the group | **38%**; 919 |
| Copies that the median machine read from its disk | 1.2 |
| Members ejected at some time, besides the destroyed five | 17, on four machines |
| Longest stall of the members that were never ejected | **35 s** |
| Each reader's p99 latency: the median; the worst | 52 s; 161 s |
| Most packets/s at the sender | 150 |

A machine that stays in the group carries 450 Mbit/s with 50% to 65% of its two cores. So the median machine is no longer the limit. These were:

1. **A machine that falls behind needs more CPU time than one that keeps up, so it stays behind.** Two machines had 18% to 28% of their time stolen, which would have left
   just enough. They left the group, and then stored 130 to 210 Mbit/s. The five receivers of one were up to 530 MB apart, so they served each other from the disk, and served other late members too.
   That machine received 1.4 copies, sent 1.2 and read 1.6.
2. **A full buffer holds everybody to the slowest member** until it is ejected, and again after each readmission. With the destroyed machine, one slow machine used up `--max-ejected`, and the stream
   then waited for the next, as it must. The stall of 35 s ended at 468 s, shortly after one machine had spent 87% of its time waiting for its disk; that link is not proven.
3. **The sender's disk was saturated** for the last minutes, at about 200 MB/s of writes and 90 of reads. Five of its six writers were receivers, which the next run should not place there.
4. **Healthy machines left the group as well,** nine times for each member. The likely cause is the producer, which makes up for each pause at whatever rate the group takes. It was not isolated.

A spool without a reader is now written and read directly. That made keeping up cheaper, but a late member's bytes no longer come from the page cache, although the machines had free memory.

## What to try before a run with 5,000

At 1,000 machines, dozens are as slow as those two at any time, so this design would not reach 356 Mbit/s there.

- Keep the late receivers of one host in step, so that they serve each other from memory and import one copy.
- Let a member of a stream stay in the group after a short overload, and back-fill. Leaving was chosen by comparing pushes, whose rate exceeds the slow hosts' capacity anyway.
- Bound the rate at which a stream makes up for a pause by what the slower members sustain.
- Let no late member serve another host.
