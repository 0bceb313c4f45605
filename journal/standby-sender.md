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
