# `--take-over` with a roster of members that missed a key rotation abandons bytes that a majority has confirmed

- **Status:** open
- **Found by:** the fault finder, a model
- **Symptom:** One of four members was down while the key was rotated and the old one removed. A take-over whose roster had only that member
  asked no other, and continued below the confirmed offset, without `--force-roster`.
- **Cause:** Probably this: the member trusts no entry of its record, so the sender finds no earlier roster and takes `--roster` for the
  stream's. It keeps that roster after the member has caught up with the announcement, which names another.
- **Fix:** Not tried yet. The take-over should start again if the announcement that it finds names another roster than the one that it asks.
- **Cost:** None
- **Test:** `StreamFault.TakeOverFromAMemberThatMissedAKeyRotationKeepsConfirmedBytes` in `tests/unit/sim/stream_fault_test.cpp`, an
  expected failure. The bug was shown only in the simulator.
