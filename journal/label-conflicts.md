# One label, two contents

The design of release 0.1.0, which [a quorum](label-quorum.md) has replaced.

The sender's state binds each label to a checksum. If that state is lost and an operator reuses a label for other contents, only
receivers know. The [promise check](promise-check.md) found three ways in which `wait --version` then accepted both contents.

| Case | Cause | Now |
| --- | --- | --- |
| A holder runs, but others publish first | It found a difference only in bytes that it had received | It reports its checksum, and the sender compares before the last byte |
| The holder returns after a cancellation | It fetched nothing, so it found no difference | The cancellation carries the signed checksum |
| Every holder is stopped | Nobody who knows can be asked | Remains |

## Options

| Option | Why not |
| --- | --- |
| Withhold the trailer until a holder has confirmed all content | Everybody waits for a slow holder, and for ever for one with a full disk |
| Let a holder fetch a cancelled push to compare it | A cancellation would no longer stop the traffic |
| Neighbours put their checksum in offers | Unsigned, so the cluster key would suffice to close gates |
| Reserve each label at a majority before anyone publishes | The checksum is known only at the end, so every publication waits a round trip of the tree, and a site that is a minority cannot publish. It also fails once the majority is wiped, as in the check |
| Let fresh state eject nobody | A first push with one dead server would never finish |
| Close the gate of a receiver that is stopped or cut off | Every outage would stop jobs whose data is right |

The chosen design adds one byte to an ordinary report. Its cost is that a small push, which used to be sent before anyone had
joined, now waits for the joins with its last byte.

## Faults of the first version

Independent reviews reproduced each.

| Fault | Fix |
| --- | --- |
| A crash, or a full disk, between closing the gate and saving the announcement reopened the gate at the restart | Save first; remove the old record if that fails |
| The sender compared with its stored binding, so after a refused push, sending the right contents closed every gate | Compare with the contents being sent |
| A holder with the same checksum hid one with another | Reports keep two distinct checksums |
| A holder with a full disk reported nothing | Its checksum is read before any write |
| At a round trip of 150 ms, or with syncs of 300 ms, a healthy holder missed the 400 ms join timeout | The last byte waits 2 s for absent members |
| Each join restarted that wait, so 25 members that booted 1.5 s apart delayed the others by 25 s (simulated) | The wait runs once, from the start of sending |
| The sender forgot a holder, so repeating a refused send published once that holder had stopped | It stores the reported checksum |
| Without a verdict, a holder with a full disk never learned the checksum | Complete members put it in offers after all. That can close only a label that the sender is sending again |
| Without a free inode, the conflict could not be recorded | The version's snapshot is renamed to the mark |

## The remaining case

Take one history in which the holder has published A under the label and is then alone, and another in which a first push of B finds
that member dead. If the gate opens for A in the first and for B in the second, both open in the combined history, because no node
can tell it from one of those two.

This was first presented as a proof that no design can do better. That was wrong: an independent check pointed out that the first gate need
not open. A `wait` that requires a running receiver passes the check's case. A holder that runs but is cut off would need a lease from a majority,
and pushes to disjoint rosters defeat that too. Neither was built, because both stop jobs in ordinary outages to guard against a
reused label, which no default produces and which `wait --checksum` detects. The case thus remains a violation of P7.
