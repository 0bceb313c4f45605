# Starved stripes and slow disks

## Problem

Scored random fleets ejected a healthy member (seed 7084), took three to four times their bound (2237, 2590), or stalled. Of seeds
20001 to 21000, five stalled for 10 to 26 s: four with a slow disk, and one behind loss and TCP. All figures are simulated, and
ratios are over the lower bound. Single seeds vary widely with any change.

## Random loss above 5%

A path accepts such a loss as random only once the mean rate of all stripes has halved. The stripes that passed this test sped up, so one that
had missed it never could. It fell to the lowest rate, and held the member there. Nine relay cases with 10%, 15% and 25% loss at one member:

| Rule | Verdict | Behind policers |
| --- | --- | --- |
| The test alone (one case, 15%) | Cut off at 4 | |
| Test each path's own rate | 1.09 to 4 | No change |
| The same, with the loss averaged over 300 packets | 1.06 to 1.78 | Six of 41 seeds flood, for up to 43 s |
| Every path tolerates its siblings' mean loss | 1.10 to 4 | Not run |
| Every path tolerates their highest loss | 1.04 to 2.13 | Seed 163 floods for 8.5 s, together with other changes |
| A path below half the mean rate adopts their highest loss (chosen) | 1.08 to 1.97 | Seed 163: 0.5 s |

Seed 7084 takes 1.67 with a weaker form of the chosen rule, and ejects nobody.

On 1,000 fresh seeds, that rule flooded nine links for 16 to 45 s, with up to four copies: stripes kept passing a wrongly learned loss back to each other.
Fifty seeds had not shown it. Each variant ran on those nine, and on four small relay fleets whose lossy link needs 12 to 14 s:

| A starved path adopts | Longest flood (s) | Verdict at 15% loss (s) | At 25% |
| --- | --- | --- | --- |
| Nothing | 3.5 | 21 to over 80 | Over 80 |
| Any loss | 45.5 | 13 to 20 | 16 to 19 |
| At most its own present loss | 44.5 | 13 to 22 | 16 to 19 |
| Any loss, but only while it is starved | 35.5 | 16 to over 80 | 23 to 70 |
| At most 15% (chosen) | 9.0 | 13 to 20 | 18 to 32 |

## Behind TCP

A path yields to a foreign queue down to half of its peak. Each overflow of that queue set the peak to the present rate, so the share halved again.
And a stripe that started behind the queue kept a peak near its initial rate.

| Change | 24 seeds with TCP | Single seeds |
| --- | --- | --- |
| None | 1.256 | 2: 2.69 |
| The peak grows by 8% a second, not 3% | 1.245 | |
| An overflow lowers the peak gradually, to 1.6 times the passed rate | 1.213 | 14, without TCP: 1.71 becomes 2.66 |
| An overflow with a standing queue leaves the peak (chosen) | 1.228 | 2: 1.83; 2237 does not improve |
| In addition, the peak is at least the stripes' mean rate (chosen) | Not run | 2237 with 100 MB: over 4 becomes 1.68 |

## Slow disks

- Each move of the live cursor opened a new window while the previous one still waited for the disk. Up to 322 MB queued in front of the
  back-fill. The cursor now stays while half a window waits.
- Reading a full socket showed a goodput of 500 Mbit/s on a link of 63, which enlarged the window. The path's estimate now bounds that.
- `--min-rate` did not count frames stored beyond a gap, so a disk that wrote 12.6 Mbit/s was ejected for 1.7.

The first two were measured together: on 50 seeds with slow disks or CPUs, the verdict stays at 1.071, and the longest stall falls from 8.8 to 6.4 s.
With all changes, the five stalling seeds stall for 3.0 to 5.2 s, and hold at most 89 MB.

## Seed 2590 stays slow

A 6.6 Gbit/s sender wakes 1.7 ms late on average, and its members' ports queue 27 kB. One full queue per wake-up is 127 Mbit/s, which the bound
ignores; the push reaches about 64. With a wake-up delay of 50 us it takes 1.6 to 1.8 times the bound, and so it does with a 1 Gbit/s sender.

## What each rule gains

The 130 cheapest of seeds 1 to 500, before the changes above, each row without the named rule. Seed 308 is cut off in the first row by the loss
fault, and alone accounts for up to 0.006 of each difference.

| Without | Verdict | Healthy | Longest stall (s) | Longest flood (s) |
| --- | --- | --- | --- | --- |
| Nothing | 1.124 | 1.231 | 6.3 | 3.0 |
| The concession to a minority | 1.117 | 1.214 | 12.7 | 2.5 |
| The limit from the sender's children | 1.123 | 1.236 | 6.7 | 3.5 |
| Leaving out members below a third of the median | 1.126 | 1.257 | 10.5 | 3.5 |
| Counting half of the bytes in transit | 1.118 | 1.222 | 8.6 | 3.0 |
| Raising the progress rate to the supply | 1.122 | 1.232 | 8.2 | 3.0 |
| A slightly slow head keeping its children | 1.122 | 1.226 | 6.3 | 3.0 |
| The longer lag after a relapse | 1.120 | 1.225 | 6.3 | 3.0 |
| A backlog winning capacity from other children | 1.118 | 1.225 | 6.5 | 6.0 |
| Passing an overload on to a later parent | 1.121 | 1.225 | 7.1 | 3.0 |
| About two children leaving at a time | 1.121 | 1.224 | 11.5 | 3.0 |
| Keeping a repair parent within the rack | 1.125 | 1.231 | 8.3 | 3.0 |
| A path being slow for its backlog alone | 1.125 | 1.226 | 7.0 | 3.5 |

Most rows are within the noise, but these seeds are small, slow and short, and do not show what a rule does for deep trees or long pushes. Removing eight
such rules together improved the verdict from 1.112 to 1.107, with a stall of 16.7 s and a flood of 24 s, against 5.9 and 8.5. Removing the rule
about later parents failed `OrphansOfARelayingRootSpreadOverDifferentParents`. None of these rules was deleted.

The control layer is therefore larger than in 3522a35: 4,367 lines and 149 named constants at 47f6053, against 3,854 and 136. The count covers all lines and
`constexpr` constants of `src/protocol/rate`, and of the files for fetching, progress, windows, bindings, parent selection, repair, the sender's rate and ejection.
