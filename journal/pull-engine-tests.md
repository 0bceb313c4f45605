# Running the existing tests on the pull engine

The pull engine became the default before most tests had run on it. Of the process tests about datasets, ten failed, with these causes:

| Symptom | Cause | Change |
| --- | --- | --- |
| A member never fetched discarded bytes again: after a failed write check, a failed reuse, or in a rollback | Requests beyond the log's end wait forever, and had used up the supplier's credit | For bytes that a supplier holds, only requests for held bytes count. Counting only those below the known end would still hang after the verdict, where that end is unknown |
| A repeated `send` stopped at 2 MB | The sender read on only when asked, or once a root's publication matched the checksum, which needs the whole source | A root that sends no queries counts with its confirmed offset |
| A resumed push reported all bytes as sent | Bytes counted when they were released | They count when they are served |
| A promotion sent half of a version that the members could reuse | A canary answered requests before it knew the reuse map | It serves up to the sender's offset. Limiting the requests instead would add a heartbeat's delay to every window of every next version |

Simulator filters that dropped or corrupted data matched only the push engine's datagrams. Three tests failed for that reason, and three others passed
without their fault. `tests/unit/sim/pull_traffic.h` gives them the same hold on connections.

The fan-out layer carries unicast as datagrams, so the fault scenarios never used TCP. Their relay variant now runs between network namespaces, and the group variant
stays on datagrams. That covers both connections in the same time. All 29 moved scenarios passed at the first attempt.

## Restoring their strictness

A model that wrote none of the engine compared the tests with those of release 0.4.0. The runs were at a load average near 100 on 32 cores.

| Test | What had changed | Now | Runs that passed |
| --- | --- | --- | --- |
| `test_reader_names_no_offset_that_a_second_skip_discards` | Its reader started only after the first skip | The original order | 36 of 36 |
| The rate floor at 35% loss | 50% loss | A second test at 35% expects the ejection, or a confirmed rate at the floor | 76 of 76. Before the push engine was deleted, 3 of 14 kept a member that confirmed 7 to 9 Mbit/s; which change cured that is not isolated |
| The relay scenarios | 29 had moved from datagrams to TCP | Each runs on both | Two of two for each |

Two changes of a test's set-up stay. Waiting for the votes before `cancel` removes a race that the test was not about, and leaves its assertion. The fault finder's
limit of 1,200 s for a seed, formerly 300, only detects a hang. The tests that went with the push engine were all of its classes.

One bound remains weaker: three simulator tests limit the sender's messages and peers per second, where they limited its packets, so a connection's acknowledgments no longer count.
