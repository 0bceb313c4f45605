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
