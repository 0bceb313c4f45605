# The operator in the fault finder

All figures are simulated.

## The problem

Release 0.2.0 passed its seeds, yet a superseded sender could undo a rollback and a revoked version could return. The fault
finder ran only `send` and `stream`, and checked bytes and verdicts. It never checked which version should be current.

## The design

An exact model would have to predict which members publish a cancelled push, and so would repeat the implementation. `FleetModel`
instead knows only commands, reports and faults. For each member it keeps the commands that the member has confirmed, and allows
any result of the latest of them or of a later one. It was written from the design and the manual, and first run on 0.2.0.

## What it finds in 0.2.0

The model of that run was an earlier one, without the corrections listed below. A temporary driver ran 0.2.0's sessions. Only
a seed's first violation counts, and the rows are classified by message; I replayed a few. 567 of the seeds 1 to 3,000 failed.

| Fault | Check | Seeds | First seeds |
| --- | --- | --- | --- |
| A smaller roster gives a label a second content | `label` | 2 | 1438, 1484 |
| A superseded sender or a stale transfer undoes a later command | `undone`, `reopened` | 45 | 40, 92, 143 |
| An absent or wiped member does not get the right version | `missed` | 219 | 17, 25, 27 |
| A member misses a revocation or retirement | `missed` | 109 | 11, 117, 136 |
| A revoked label is delivered or published | `republished` | 5 | 380, 404, 1579 |
| Revoked contents are published, or another case of the above | `republished` | 29 | |
| Canaries delete the fleet-wide version | `removed` | 158 | |
| A take-over with a small roster rewrites confirmed bytes | `take-over` | 8 of 400, in the stream world | 23, 81, 86 |

Independent draws gave `undone` or `reopened` in only 5 of 2,000 seeds. Three correlated draws, added together, raised that rate
sixfold: cut one sender off and run the other; start exactly the stopped members; set the roster to the running members.

## What it found in the desired-state record

At first about 1.5% of the seeds failed.

| Fault | Fix |
| --- | --- |
| Saving a canary's roster deleted the fleet's from the cache. After a power cut of all members, nobody had it | Loaded rosters stay |
| After a failed rollback to a recorded version, holders stayed in its generation and served nobody | Without a sender they return to the recorded run. An offer with a later tick resumes the other |
| A member that had missed a verdict deleted that version for a canary | It keeps one more version |
| Another member's `rollback --only` made an absent member's old version count as the newest | Only entries that list the member count |
| A member confirmed a retirement before it had that roster, or after a later retirement omitted it | It waits; the earlier `retire` fails as superseded |
| A version fetched by a standby was stored with generation 0, so `current` could go back | The sink gets the generation |
| A version restored after a retirement was deleted when the next verdict replaced its entry | Its generation is stored |
| A transfer waited for ever for a roster that the record had brought | It looks in the cache again |

## Where the model was wrong

- It returned the members of a revoked canary to the previous canary. The design says the fleet-wide version.
- It called a version removed that the member had not fetched yet.
- It held a member to a version although only a killed `retire` explained its state.

## What it exempts, although the product could do better

- Revoking a label does not block its contents if the fleet-wide version has the same.
- A holder serves one selection of a transfer. After the same canary with another `--only`, an absent member may need the command again.

## The last 0.05%

| Fault | Fix |
| --- | --- |
| A member lost a restored version if an earlier retirement arrived with the next push | The version's record stores the latest generation that found it published |
| A member that had missed a verdict deleted that version for a second canary, or for a failed push | It keeps the newest version that no known verdict explains |
| A power cut just after the sender's exit erased the verdict from every member's RAM | The sender polls five members until most have stored it. Lingering until one child had the verdict in RAM was tried first, and was not enough |
| A proposal spread without its roster, and its sender died. No later sender could count a majority | It enters a record only with its roster |
| Two senders that both retried at "held + 1 h" displaced each other for ever | A retry adds whole hours to the start time |
| A repeated `revoke` did not bar contents that the first had to exempt | It signs a second entry |
| Two `rollback --only` to different versions shared one roster, so one entry replaced the other | The suppliers are part of the scope |
| A supplier stayed in the generation of an abandoned rollback, so it neither served nor fetched the recorded run | It leaves once that sender is silent |
| A standby that changed to the recorded run still waited for the abandoned run's commit | Its replica gets the new announcement |
| Members of a rollback to a canary served it in the canary's earlier selection | They do so only for the fleet's version |
| A member that answered late with a generation ahead of the clock failed every repetition of a push | The sender stores that generation, because its next run is certainly later |
| The members of a revoked canary did not serve an earlier canary that they held | A member serves every entry whose roster lists it |
| A roster fetch waited 1.5 s for each of two dead suppliers, and the stream ejected the member | It changes to another supplier after 0.5 s, then 1 s |

The model was wrong twice more. It counted a command as followed by a member whose version had been current before that command.
It also did not know that members withdraw a version which an uninformed sender delivered after the revocation of its contents.
It expected members to follow a verdict although all but one were off at that moment, and that one was then wiped.
The dataset workload demanded a new label for unchanged files, although `send` resumes, and a verdict after half of the votes were damaged.

## A retired version from an uninformed host

In seed 401136 a wiped member fetched a retired version from a host that had missed `retire`, and opened its gate before the gossip
reached it. A member without a live sender now reads its neighbours' records between the last byte and the publication.

| Option | Result |
| --- | --- |
| Read the neighbours once at start-up | Not built. It misses a member that was only cut off |
| Require a majority | Not built. `retire` needs none, so it proves nothing, and the last holder could no longer restore a fleet |
| All neighbours, or 2 s | Chosen. It costs one round trip, or 2 s if a neighbour is down, and nothing in a push |

The first version timed out with the retirement merged but its roster missing, because it asked a host without that roster (seed 402790,
1 of 4,000). A later retirement with an unknown roster now blocks the publication without a timeout.

## A label that is sent again

Frames are signed for one transfer, and a holder kept only the log of a label's latest one. A canary that repeated the fleet's label
therefore left nobody to serve the fleet's entry (seed 830913). An absent member also ignored its own copy from an earlier transfer
(seed 409925). A version is now its label and checksum: the member switches to any such copy, and keeps the logs that the record names.

Deriving the transfer id from the label and the manifest would have been less code, but two sources with equal manifests may differ in
their bytes. A standby that writes to another transfer's files would race with its repair, so it starts its own copy at the first mismatch.

## Exemptions that were too broad

An independent review found three. `fleet_model_test.cpp` and `regression_test.cpp` now test their limits.

| Exemption | Now |
| --- | --- |
| Any publication of a label after any revocation of the same contents | Only a `send` without `--allow-revoked` that took effect, after a `revoke` that was not refused and need not have permitted the contents |
| A verdict whose reachable members were all wiped | Only if no member's disk has it either |
| No verdict once half of the votes are damaged | The wait is necessary, because a damaged vote may have been for other contents. The operator now cancels, must be told to use a new label, and must get that delivered |

The simulated `rollback` refused revoked contents, which the real one permits. That hid a fault: a member that followed a missed rollback
stored its generation but not that permission, and withdrew the version at its next restart.

## Four of 40,000 further seeds

| Seed | Fault | Fix |
| --- | --- | --- |
| 2014477 | During a reload, and before any roster was recorded, a commit counted only in the new roster | It also counts in the running session's |
| 2011809 | A read error interrupted a late join before its first segment, and the reader reported damage | No frame is missing below the retained begin |
| 3016073 | A later run's removal notice stopped the only holder of a delivered canary | A concluded dataset transfer ignores it |
| 2017503 | After a take-over with a roster of one, the sender announced that roster and died before anybody had fetched it | The simulated take-over now keeps the record that it has read, as the real one does, and so announces only after the roster change |

A real sender that resumes a stream with another roster, and has no stored record, could still meet the last case. The next take-over
then needs `--force-roster`.

## Regression seeds

Six seeds were tests, and at least two passed with their fixes removed. Four scripted schedules replace them, and each fails
with its fix removed. Seed 92875 tested an adoption rule that no longer exists; its replacement scripts the
deadlock's condition, members that each lack other chunks of the same frames.

The fix for seed 605 re-verifies a stalled member before the verdict. `Regression.MemberThatCannotBeEjectedRecoversReleasedBytesAfterAReadError`
scripts that seed's schedule, but a read error now reopens the spool in any case. A second test uses a read that returns wrong bytes, and fails
without the fix. It showed that [a later change had disabled the fix](bugs/late-join-search-disables-watchdog.md).
