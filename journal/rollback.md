# Rollback

An operator who finds a bad dataset needs the fleet back on a kept version, with the same proof as after a push, and may
no longer have its source. The options were compared by reasoning; only the last was built.

| Option | Against |
| --- | --- |
| A signed message that switches `current` | Needs its own claims, ejections and repair |
| A new transfer in which every chunk is skipped | Allows a new roster, but each receiver copies the whole version and needs the space for it |
| Announce the earlier transfer under a new generation (chosen) | The roster is part of the log, so it cannot change |

To a receiver this is a restart with a stored log, so no receiver code changed. The sender's source reports the whole log
as released, like a stream whose buffer is empty. It therefore transmits nothing, and members that lack bytes turn to
their neighbours. The sender cannot see that nobody holds the version, so a timeout on the members' progress ends the run.

## Slow repair after a cancellation

After a cancelled push, the repair of the current version took 25 s instead of 0.8 s in 6 of 12 runs. The probe backoff of a
dormant search was a wrong guess. The cancellation starts a re-verification of that version, and the receiver dropped a
request from `verify` that arrived during it. The damage mark was newer than that pass, so it stayed until the periodic
check, 30 s after the process had started. The request is now deferred to the end of the pass: 48 runs took 0.6 to 0.9 s.
