# An intact version's gate stays closed on a member that a reload removes while it repairs that version after a read error

- **Status:** open
- **Found by:** the fault finder, a model, in seed 11002088
- **Symptom:** During a `rollback`, a member could not read the version's frame file, and closed its gate. A reload removed that member, and the read
  errors ended. The gate was still closed 60 s later. No job gets wrong data, and the remaining members are not affected.
- **Cause:** By the code, the removed member's replica stays open but fetches nothing. `DiskReplicaStore::get_replica_state` reports it as verifying, so
  the auditor leaves the version to it.
- **Fix:** Not tried yet. The auditor could take over a version whose replica belongs to a removed member.
- **Cost:** None
- **Test:** The last part of `Operator.VersionReopensAfterALaterCommandHasEndedTheRepairOfItsUnreadableLog` in `tests/unit/sim/gate_reopening_test.cpp` is an
  expected failure. The bug was shown only in the simulator.
