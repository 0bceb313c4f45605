# An intact version's gate stays closed on a member that a reload removes while it repairs that version after a read error

- **Status:** fixed
- **Found by:** the fault finder, a model, in seed 11002088
- **Symptom:** During a `rollback`, a member could not read the version's frame file, and closed its gate. A reload removed that member, and the read
  errors ended. The gate was still closed 60 s later. No job gets wrong data, and the remaining members are not affected.
- **Cause:** By the code, the removed member's replica stays open but fetches nothing. `DiskReplicaStore::get_replica_state` reports it as verifying, so
  the auditor leaves the version to it.
- **Fix:** `HeldTransfer` tells the replica that it is stopped, also if the roster lacks the member's name. Once such a replica has read what is stored
  and cannot publish it, the auditor takes over the version. If the member returns, the replica verifies again, because an audit may have reopened the gate.
- **Cost:** A member that returns to an unfinished push reads its stored part once more.
- **Test:** The last part of `Operator.VersionReopensAfterALaterCommandHasEndedTheRepairOfItsUnreadableLog` in `tests/unit/sim/gate_reopening_test.cpp`.
  The bug was shown only in the simulator.
