# `--take-over` with a roster of members that missed a key rotation abandons bytes that a majority has confirmed

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** One of four members was down while the key was rotated and the old one removed. A take-over whose roster had only that member
  asked no other, and continued below the confirmed offset, without `--force-roster`.
- **Cause:** The member trusts no entry of its record, so the sender finds no earlier roster and takes `--roster` for the
  stream's. It keeps that roster after the member has caught up with the announcement, which names another.
- **Fix:** If no record names a roster, and a member's announcement names another than `--roster`, the take-over fails
  and says so. The repeated command reads the member's updated record, and asks that roster.
- **Cost:** Such a take-over must be repeated. A stream of 0.1.0 has no record, so its take-over needs the unchanged
  roster or `--force-roster`.
- **Test:** `StreamFault.TakeOverFromAMemberThatMissedAKeyRotationKeepsConfirmedBytes`, and
  `tests/process/test_stream_key_rotation.py::test_take_over_with_only_a_member_that_missed_a_rotation_keeps_confirmed_bytes`, which continued at
  offset 2 of 20,000,002 without the fix. `test_upgrade.py::test_unfinished_stream_is_taken_over` covers the earlier releases.
