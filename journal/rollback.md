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
