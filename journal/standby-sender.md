# Standby senders

## Problem

When the sender's host died, a push or stream stopped until an operator repeated the command elsewhere. Running the same command on
two hosts did not work: a rebooted primary's `--take-over` took the stream back, and the other sender exited.

## Design

The members are the only shared state, so they detect the loss and arbitrate. Safety stays with the existing generations and fences.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who detects the loss | Each member reports the age of the sender's tick. A standby asks 16 members twice a second, and all of them once half of those have lost the sender | Heartbeats between the hosts: a cut between them would depose a healthy leader. Asking all members always: 5,000 announcements per survey |
| Two standbys at once | A 5 s lease from a majority, held in memory. The higher id withdraws. A thread renews it, because a run blocks while it scans | Fences alone: both can fail, and nothing shows that the winner still imports. They do not cover a first start either |
| The generation of a continued push | The leader's plus 4,096 to 8,191 µs, so every later command wins by the existing rules | The time of the take-over: it would fence a rollback that began in between |
| Ejections | A signed list in the desired-state record; `eject` waits for a majority | The members' notices: only the member and eight neighbours have one. A copy in the standby's memory: lost at its restart |
| A push's contents | The leader's manifest and the stored frame headers, compared before the announcement | The label election alone: there is no binding before the source is read, and a conflict cancels the push |
| A faster stream take-over | Skip only ejected members, if a majority of informed members answers and reaches their last confirmed offsets | A standby that gates the release point, or a fence of a bare majority: both change what a confirmation means |

Automation exposed three gaps that an operator had covered:

- A fence that raced with `cancel` revived the stream. Members now refuse it.
- A stream without data could not be taken over, because it looks like lost disks. A standby's producer can replay from 0, so it continues such a stream.
- Two hosts whose producers always fail would use up a name's 1,000 terms in three hours. With one second of delay per term, that takes six days.

A wrong guess: the label search was expected to supply the leader's manifest. It reported an unfinished log only after the label's
proposal, which comes 2 s before the end, so the first version refused every early take-over.

## Measurements

`python3 -m tools.faults standby --work-dir /dev/shm/DIR [--repeat-count N]`: four receivers in network namespaces, a 200 Mbit/s stream and a
push beside it. The time runs from the fault until the new leader has confirmed a new byte. Each row is one run.

| CPUs | Faults | Median of kill, pause, partition | Longest | Over 15 s | Violations |
| --- | --- | --- | --- | --- | --- |
| 12, reserved | 9 | 8.4, 9.0, 8.4 s | 12.7 s | 0 | None |
| 3, shared with compilers and tests at a load average of 100 | 60, and 26.6 GB | 14.3, 14.1, 15.6 s | 24.4 s | 28, so the run failed its limit | None |

The scenario's full size first had five receivers with the default spool of 16 GB. Commit 7d00441a changed that to four with 1 GB each, as in this table, and gave no reason.
The likely one is memory: the work directory is in `/dev/shm`, and the long run's 26.6 GB could fill five default spools with 80 GB. That explains the spool, but not the
member count; a majority is three in both cases. Five receivers have no recorded run. The quick size has three receivers, as before.

In both runs, every reader's output equalled the producer's, and no old leader confirmed beyond a take-over. The 60 faults have not run on reserved CPUs.

In the first run, detection and leases took 5.3 to 6 s, the import 0.4 to 3.8 s, and the first confirmation about 1 s more. The import
copies the unconfirmed bytes as an object, at about 30 MB/s. The scenario injects each fault while the members may still be catching up from the previous
one, so there were up to 100 MB of them. Importing over a connection of the pull engine is the next gain.

In the simulator, 14 of the first 1,600 standby seeds lost an operator's ejection. In the seed that was traced, a key rotation had dropped the list, which was not
signed again. With that fixed, seeds 1 to 2,000 of `fuzz --only-standbys` pass.
