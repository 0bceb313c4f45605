# Tree planner

Relay throughput is line rate x stripes / load, where load is the busiest host's count of children on other hosts, summed
over the stripes. With k stripes, H hosts need k(H - 1) edges, so a load of k leaves only k spare edges in the whole fleet.

A group of n parts needs k(n - 1) edges inside, and so has exactly k to export, like a single host. The bound therefore
passes from sites to racks, hosts and processes, whatever their sizes. The planner assigns degrees top-down and then connects
each tree breadth-first. The load was right in the first version; the depth was not.

## Depth

Hops from the sender, for three sites with racks of 1 to 48 hosts (`micro_benchmark --benchmark_filter=planning`):

| Option | 4,926 hosts, 8 stripes | 49,851, 8 | 4,926, 16 | 49,851, 16 |
| --- | --- | --- | --- | --- |
| A: the least loaded parts become heads | 12 | 18 | 22 | 35 |
| B: A, and stripes that export edges choose first | 11 | 14 | 19 | 21 |
| B, and the stripe order rotates between groups | 12 | 15 | 20 | 21 |
| **C: A, but leftover capacity is used first (chosen)** | 7 | 10 | 7 | 9 |
| C with B's ordering | 7 | 10 | 7 | 9 |
| The same, but inner heads get the shallow slots instead of exported edges | 9 | 13 | 7 | 10 |

The first guess, that the order of stripes was at fault, was wrong. Under A each head keeps a small remainder, and the last
stripe gets only remainders: a rack becomes a chain. C takes 1.7 ms for 4,926 hosts and 17 ms for 49,851, with 8 stripes.
In one rack of 2, 3, 4, 8 and 32 hosts, its loads are 4, 6, 6, 7 and 8.

## One WAN hop costs one child

A sender's site that feeds two remote sites exports 2k edges and has k to spare, so no plan with one WAN hop reaches load k.

| 4,926 hosts in three sites, 8 stripes | Load | Computed relay limit | Depth | WAN hops |
| --- | --- | --- | --- | --- |
| One hop | 9 | 89% of line rate | 7 | 1 |
| `chain_sites` | 8 | 100% | 8 | 2 |

A small site pays more: in `three-sites`, four hosts carry a load of 10, and the push took 1.43 T1. On 2,000 random
rosters of three to five sites, the busiest host's load has a median of 9, a 90th percentile of 14 and a maximum of 32.
With `chain_sites` it is at most 8 in all of them, and the mean depth rises from 5.3 to 6.5.

Simulated with the control layer of 0.1.0. The random cases are those of `score` seeds 1 to 199 that have three sites:

| Option | `three-sites`, healthy members | 29 relay cases: verdict over bound, median and mean | 15 mixed | 16 group |
| --- | --- | --- | --- | --- |
| One hop | 30.0 s | 1.09, 1.25 | 1.13, 1.41 | 1.04, 1.08 |
| Chained; one remote site relays six stripes, the other two | 25.9 s | 1.06, 1.17 | 1.07, 1.34 | 1.03, 1.08 |
| **Chained; they relay four each** | 24.5 s | 1.05, 1.17 | 1.10, 1.34 | 1.03, 1.09 |

The six-to-two split came from the rule that uses leftover capacity first. It left one remote site without slack.
With the new control layer, `three-sites` takes 27.4 to 27.5 s with one hop and 23.2 to 23.9 s chained (three seeds; T1 is 20 s).

Chaining has a cost: the worst relay case rose from 3.1 to the simulation's limit of 4 times its bound. With a group it
gains nothing, so a sender chains by default only if it has no group. If the remote sites cannot reach each other, their
entries fall back to the sender's site, and a push to 12 members takes 1.42 T1.

The extra edges were first split evenly over racks, which gave load 10 where 9 was possible; they now follow host counts.
With four or five sites, the last stripe's degree limit then stranded capacity in 303 of 10,800 random fleets. Using capacity
before it expires leaves 1 of 10,800 one above the even share: five sites, and fewer local hosts than extra edges. That rule
is off when `max_children` is below the stripe count, where it gave depth 1,000 for 1,000 hosts (3 stripes, 2 children).

## Stability under roster edits

Each stripe took the next unused parts of a group as its heads. One more host moved every later stripe's heads, and
with them all children. A removed or re-addressed host also shifted all later positions.

The share of parents that stay, over all stripes, as the mean (and minimum) of 20 random edits:

| Option | 5,040 hosts in racks of 40: replace 50 | One rack of 60: add one | remove one | replace one |
| --- | --- | --- | --- | --- |
| Consecutive heads, hosts sorted by address | 63% (60%) | not measured | not measured | 65% (12%) |
| A: hosts keep their positions; new or last hosts fill the gaps | 63% (59%) | 25% | 45% (43%) | 98% |
| B: stripe s takes parts s, s + k, s + 2k and so on | 76% (74%) | 89% | 61% (5%) | 63% (4%) |
| **A and B (chosen)** | 92% (91%) | 89% | 85% (84%) | 98% |

A alone was expected to suffice, but gains nothing unless a rack keeps its size. B leaves loads and planning time as they
were, and adds one hop for 4,926 hosts (8) and none for 49,851 (10). A makes the order part of the encoded roster; a
restarted sender returns to the order by address. Removing one host of 12 still moves 45% of the parents.

## Backup parents

For its host, rack, site and the fleet, a member lists the scope's uplink, an adopter that differs between siblings, its
predecessor and the entry. Property tests fail a head, a head with its parent, or a whole scope, and require that each scope
is still entered once. They rejected two earlier rules:

- Always adopting at a leaf put other racks below the failed head's own orphans, in chains of 9 or more for 32 orphans.
  Early members of that rack now adopt them, and chains stay within 7.
- Listing the entry when it is also the uplink wasted a candidate, and a second failure split the scope.

The head-with-parent property still failed for 3 of 8 other RapidCheck seeds at 3,000 cases each. In a small scope the four
rules can name only two members, such as a root and the only member of its rack's second host. Of 50,000 small fleets, 293 had
such a pair. A list with fewer than three members is now filled with further predecessors, which leaves none.
