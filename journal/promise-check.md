# An independent check of the promises

The fault runner shares its authors' assumptions. This check used the real binary (94d48ad, then bef81b0) and the testbed's
clusters, with its own schedules and oracles. It reads spools and staged files directly, and hashes a copy as soon as the job
gate opens. Its scripts are not in the repository.

## What ran

| Part | Workload | Result |
| --- | --- | --- |
| 18 schedules: fan-out, multicast and relay; striped and classic; 3 seeds | 7 receivers, 2 sites, 1% loss. A 24 MB stream beside a 13 MB push, a reusing push, a cancelled push and a rollback. 636 kills, pauses, one-way partitions and stale, damaged or empty disks, up to 3 at once | No wrong byte, verdict or report. At 352 kills, no claim exceeded the disk |
| Head faults, in the same 6 configurations | 10 receivers; the busiest head is cut off in each direction, paused and killed | The survivors read the next 1.2 s of input within 2.0 s |
| Keys | Foreign keys, a receiver key, and a receiver key relabelled as a sender key, during a push | Nothing published or disturbed |
| Directed cases | Full disks, damaged sender state, trimmed spools, the rate floor, and the manual's caveats and defaults | The findings below |

Not covered: power loss, more than 36 receivers, and rates near the link's. The schedules skip the gate of a receiver whose
disk they damaged; finding 3 covers it.

## Findings at bef81b0

| | Promise | Observation | Cause |
| --- | --- | --- | --- |
| 1 | P2, P3 | A staged file that is truncated or overwritten under a running receiver is published | The checksum comes from the headers |
| 2 | P3 | A repeated send lists members with deleted copies as delivered | They answer from memory |
| 3 | P2, P7 | `wait` accepts a damaged version before and during re-verification, and any version but the latest transfer's afterwards | The gate tests only the record and the damage mark |
| 4 | P1, P7 | A stream resumed from a stale state is delivered, and members hold different bytes | A stream's checksum covers only its id and size |
| 5 | Default | Files of mode 0600 are world-readable while staged; those under a 0700 root stay so | Modes are applied last, and the root has none |
| 6 | Default | A fast reader lets the receiver trim what a slow one needs: it got 2.6 of 40 MB | One read mark for all readers |
| 7 | P1 | `tail --from-offset` continues in a newer stream without a message | An offset names no transfer |
| 8 | Default | Input that differs from the spool is dropped as overlap | No comparison |
| 9 | Default | A 0666 file is world-writable in a published version | The mode is not masked |
| 10 | Manual | `tail` fails at a damaged frame that neighbours hold | It waits 20 s; the receiver looks every 30 s |
| 11 | P7 | A 12 s pause of the only holder fails a rollback, with `--eject-after 20s` | `data_expired` ejects after 4 s |
| 12 | P7 | After the sender loses its state, one label has two contents in the fleet | Each receiver detects the conflict alone, at publication |
| 13 | Cost | After an immediate restart in relay, a receiver gets 1.19 to 1.32 times the missing bytes; 1.00 after 4 s | The parent keeps the old binding |

## Wrong expectations of the check

- A push fails, resumably, if its sender is cut off for `--eject-after`, and a rollback fails without an intact copy. The check now
  accepts each only with that cause, and then requires a repeated `send` to deliver.
- It ended a stream 3 s after a member's restart, and waited 15 s for a retry that comes every 30 s. It now waits 20 s and 45 s
  for the readmission.
- It gave the foreign sender and the foreign receiver the same key pair.
- Wrong guess: SIGTERM to a whole pipeline would end the stream normally. All 12 attempts of each run were resumable. A producer
  that dies alone does end it normally, because that is an end of file.

## Review of changed tests

| Change | Judgement |
| --- | --- |
| Stored offset after a kill | Weaker. For a stream it is the sender's offset, so it cannot fail. For a push it sums the files' prefixes, which can hide a hole |
| Clock steps | As strict |
| Full spool | Right, but it drops the running receiver. That case passed here |
| Fault finder: ejections judged at the decision | As strict |
| Fault finder: release point | Weaker: it misses a readmission below a pending release |
| Fault finder: readers mark skipped segments | Weaker: the default reader is no longer run |
| Fault finder: permanent faults, cancellation | New coverage. The first accepts any failed attempt, and the second does not check the verdict |
| Planner's load bound | Too loose: of 30,000 fleets with 3 to 5 sites, 16,462 get the allowance of one child, and 1 needs it |

The weakened tests were then made strict:

| Test | Check | Result |
| --- | --- | --- |
| Stored offset after a kill | Parses the spool or the frame file, and compares one prefix in manifest order | No violation |
| Full spool | Runs with a stopped and with a running receiver | Both pass |
| Fault finder | Readmissions against the pending release point; the default reader unless data was lost; no failed send under a permanent fault; no delivery after a cancellation | No violation of these. Seed 3593 found that one transient read error withheld a stream's released bytes until a restart; they are now offered again after 30 s |
| Planner's load bound | The allowance needs 5 sites, and 2,000 fixed fleets may use it once | Passes |

## Second check, at 43d6bec

The 18 schedules passed with three new seeds: 630 faults, and at 324 kills no claim exceeded the disk. Six needed a
repeated `send` after the sender was cut off. After a head fault, the survivors read the next 1.2 s of input within 1.6 s.
Of the 40 earlier cases, two failed:

| Case | Judgement | Replacement |
| --- | --- | --- |
| Second reader (finding 6) | The case is wrong. Its consumer reads nothing until the verdict, and gets a correct prefix and exit code 1, as P1 allows | Consumers at 2 MB/s, and at 64 KiB per 3.9 s for 23 s, get all 40 MB |
| Repair of `current` after a cancelled push | No promise is broken, because the gate stays closed. `verify` wrongly says that the receiver will repair it | `rollback` repairs it |

Thirteen new cases found that findings 4 and 12 were only partly fixed:

| | Promise | Observation | Cause |
| --- | --- | --- | --- |
| 14 | P2, P7 | After the sender loses its state, `wait` accepts two contents under one label if the first holder is down during the push, or if the manifests are equal | The gate ignores the conflict |
| 15 | P3, P7 | After a fork with different frame boundaries, a member with 100 common bytes confirmed 4,000,100, and the sender freed 1 MB. No verdict or ejection followed within 50 s | Until publication, a claim is only an offset |

No test change from 81e796f to 43d6bec is weaker than what it replaced. Stopping the simulated reader at a power cut
discards only a read that a real process could not have completed; the bytes are read and compared again.

## After the fixes, at c4da536 and e60d6c3

At each commit, 51 of the 53 cases passed, with three further seeds in all. The two failures are those judged above, and
`verify` now names `rollback`. Finding 15 is fixed: the sender fails within 3 s of its start. For finding 14, the holder
now closes its gate when it detects the conflict. One more case shows what remains: while the holder's receiver is
stopped, `wait` still accepts two contents. [promises.md](../docs/promises.md) states this exception.

| Test change | Judgement, by reading |
| --- | --- |
| A finished simulated reader runs again after a data loss | The checks are unchanged. The fault finder no longer runs a refetched spool without a reader |
| The ejection policy's test runs for 8 s instead of 5 s | It follows the policy's change from 4 s to 7 s, with the same margin |

## Power cuts on 30 machines

60 receivers ran on single-core virtual machines in 3 sites, with an MTU of 60,000, and with 70 ms and 0.5% loss between
two of the sites. Each transfer took 54 to 66 s, with power cuts of racks or sites and of the sender, a one-way partition
and a paused rack. The first three, at c4da536, also had a two-way partition and clock steps of one hour, and ended with
a power cut of every machine. The first such cut came 0.17 to 0.27 s after the verdict, and all 30 machines lost the end
of an unsynced control file. `sha256sum` then checked the copies with the receivers stopped.

| Transfer | Sender | Copies |
| --- | --- | --- |
| 301 MB, fan-out | Exit code 0, 60 delivered | 60 gates open; digests equal to the source's and the report's |
| 391 MB with reuse, relay | The same | The same, and the previous version is intact |
| 150 MB stream, with a cut of every machine midway | The same | 60 resumed readers' outputs and 60 new reads are correct |
| The stream again, at e60d6c3 | The same | 60 resumed readers exit with 0 and correct output |

At 210 receiver restarts, no sampled `durable_offset` exceeded the disk. After 3 of 5 cuts of a stream's sender, the stored
`spooled_offset` was up to 3.8 MB below the last live one. That looked like data loss, but `status` reads an unsynced lower
bound. The second stream resumed at the higher offsets, and lost nothing.

## Passes at cabfaa4, 9c25d43 and bff83a7

Each pass ran 161 cases once, with its own seed. 10, 11 and 8 failed. **bff83a7 violates P6 and P7.**

| Failed cases | cabfaa4 | 9c25d43 | bff83a7 | Judgement |
| --- | --- | --- | --- | --- |
| A restarted sender forgets a label's holder | 2 | 2 | 0 | P7; fixed by ea2829d |
| A holder with a full disk keeps its gate open | 2 | 2 | 0 | P7; fixed by ea2829d |
| A stopped holder's gate accepts a reused label | 1 | 1 | 1 | P7; see [label-conflicts.md](label-conflicts.md) |
| Multicast queued at 1 Mbit/s, a killed head, then a 2 s outage of the sender's link | 0 | 0 | 2 | P6: stalls of 11.1 and 10.1 s |
| After damage on a full disk, `durable_offset` exceeds the intact bytes | 2 | 2 | 2 | `status` is stale while the disk is full. The final copy is correct |
| After a restart on a full disk, `durable_offset` is 0 | 2 | 2 | 2 | P4 holds: the receiver fetches at most 1.01 times the missing bytes |
| Relay recovers to 31.8 Mbit/s, with a lower bound of 32 | 0 | 1 | 0 | Cause unknown |
| Second reader | 1 | 1 | 1 | Wrong oracle, as above |

The P6 failures are a regression. In ten further runs of each commit, side by side, the first relay trial began after
4.2 to 8.3 s at cabfaa4, and after 6.2 to 29.8 s at bff83a7. The longest stalls were 7.3 and 12.0 s; one exceeded 10 s.
The suspected cause, not isolated, is the policer detector's new requirement of loss within the last 500 ms.

A new case found that a holder without a free inode rejects `wait --checksum` for intact contents after a conflict,
because its snapshot became the conflict mark. With free inodes and after a restart, it accepts them again.

At bff83a7, 60 receivers also ran on 30 single-core virtual machines, each with a competing CPU-bound job. The first three
transfers had power cuts, partitions, pauses and clock steps of one hour, and were verified after a power cut of every machine.

| Transfer | Result |
| --- | --- |
| 328 MB, fan-out | 60 delivered and correct |
| 418 MB with reuse, relay | The same. Resumed after a power cut of every machine, it reused nothing and sent the remaining 227 MB |
| 150 MB stream, beside that push | 60 delivered; 60 resumed readers and 60 new reads are correct |
| 200 MB, with 3 machines partitioned for 30 s | 6 ejected with notices, and all 60 correct afterwards. The others stalled for at most 1.6 s |

In 376 comparisons after power cuts, no sampled `durable_offset` exceeded the disk.

| Test change | Judgement, by reading |
| --- | --- |
| `DrainsTheSocketAfterAPause` | Weaker. Its 250 ms include set-up and teardown, so on a slow machine it accepts 0 drained messages |
| A blocked reader gets a prefix and an error, in place of the second reader | Right, but alone it would miss finding 6. It is as strict together with the two slow consumers above |

The authors then ran the same 161 cases on 3eb46de, with a new seed. The two stalls under a multicast limit were gone, and 12 more runs of the dataset case
stalled for at most 4.6 s. The other six failures remained. The drain test now times only from the end of the pause, and requires one read.
