# The roster outside the log

## Problem

In 0.1.0 the roster was the first section of the log, and the tree options were part of the transfer's identity. Every
signed offset depended on both. So one edited row refused a resume and a rollback, and needed a new stream. A member
also had to run the log's fetcher before it knew its parents, which put special cases into six classes.

## Options

| Question | Option | Result |
| --- | --- | --- |
| What signs the roster? | A signature of its own | Needs a second check that roster and announcement belong together |
| | **Its digest in the announcement (chosen)** | 40 bytes; equal rosters share one cache file and one plan in RAM |
| How does it travel? | Control messages that carry bytes | Not built: 50,000 simulated members would each buffer 1.4 MB |
| | **Data packets under a random tag (chosen)** | Reuses GSO batches and the simulator's virtual payloads; one new message |
| What happens to 0.1.0 logs? | Serve their roster frames as opaque frames | A dataset's sender never stored them, so it could resume only with the old roster |
| | **Treat them as trimmed (chosen)** | One offset, `log_begin`; trimmed bytes become a plain prefix |

The requester paces the fetch: one request of 16 to 64 packets is outstanding, and loss halves it. A supplier keeps no
queue. A member offers only after it has the roster, so suppliers are spread like the trees' heads.

An offer had to make room for the digest, so it carries two 64-bit hashes of the recipient's name in place of up to 128 bytes.

## Reload

A reload could patch the running session, or start a new one on the same source and journal. Patching needs stable member
indexes in every claim, timer and bit set. A new generation voids old claims as a restart does, so it adds no safety
argument. Its cost is that all members bind and register again. That proved small enough, so patching was not built.

Simulated: a 200 Mbit/s stream to three sites with 0.1% loss, in which 1% of the members are replaced. One run each of
`run --receivers 5050 --sites 3 --stream-rate 200mbit --size 175MB --loss 0.1% --coalesce 2ms --fault 0s:omit:all:50 --fault 3s:omit:all:50`:

| Members | Path | Longest stall of another member | Packets into the sender in the busiest second |
| --- | --- | --- | --- |
| 500 | Group | 0.3 s | 275 |
| 500 | Relay | 0.6 s | 378 |
| 5,000 | Group | 1.0 s | 403 |
| 5,000 | Relay | 1.4 s | 403 |

Most of the stall is the sender's wait for registrations; its rate then rises from the initial one again. In the `month`
scenario, 60 real receivers on a loaded machine passed 30 reloads, and an untouched reader stalled for at most 4.3 s.

The fault finder found one bug within 800 seeds: the new session announced the previous one's confirmed offset as released
before that was durable. The month found another: a member that failed just before a reload was reported as `never_seen`.

## Wrong guesses

- The old bootstrap binding seemed to do nothing but fetch. Its heartbeats also showed a member that the sender runs.
  Without them, 8 running members of a roster of 30,000 did not probe the sender within 5 s (simulated). An offer from
  the sender had that meaning until parent selection no longer needed it.
- A test with 30,000 members on 50 Mbit/s links rose from under 200 to 251 packets/s at the sender, which looked like
  roster requests. A trace showed at most 111 of those a second. The rest were requests for data from members that had
  joined within the test's 4 s.
- The simulator's mean start-up stall rose from 0.89 to 1.05 s over 40 seeds. Syncing the roster frame had counted as
  progress in the first 0.1 s sample. The meter now starts at its first sample, which accounts for 0.1 s of that.
