# Checking promises from outside the processes

The simulator sees every write. With real processes, the fault runner has only status queries and files, and must still
tell a false claim from a sample that is merely old.

## Ordering samples

A receiver's sample carries the time before its query, and the sender's the time after its reply. A confirmed offset is
compared with the first receiver sample that began later, so the check needs no tolerance.

## What a killed receiver held

A receiver can claim an offset and die before the next sample, so its disk must supply the last one.

| Option | Result |
| --- | --- |
| `treecast status` on the stopped receiver | Wrong guess: the stored status is only a lower bound. It gave false violations, such as 8,246,650 stored against 9,269,611 reported |
| Compare the staged files with the source | Chosen. It does not depend on the receiver's own bookkeeping. It cannot see a missing sync, because the page cache survives a kill |

For a stream the runner does not parse the spool. The receiver's reader checks the stored bytes, and a claim made before a
kill is bounded only by the sender's input.

## Complete means correct

Hashing each copy at the moment of completion would take CPU from the receivers that are still being timed. The runner
notes each file's size and inode change time at that moment, hashes after the verdict, and requires the notes to be
unchanged.

## Clock steps

libfaketime 0.9.10 made `timerfd_settime` fail with `EINVAL` on an absolute `CLOCK_MONOTONIC` timer, even with monotonic
faking off. The test preloads a direct system call in front of it. The report's finish time is derived from the monotonic
clock, so the test reads the event log to prove that the step took effect.
