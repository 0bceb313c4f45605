# A member that missed a rollback or push of 0.2.0 or 0.1.0 stays on its version if the first push after the upgrade is cancelled

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** A member is down during a `rollback` to v1. It returns after the upgrade, during a push that is then cancelled. Its `current` stays v2,
  although it keeps v1 and all others have it. A missed `send` of 0.2.0 is not fetched either.
- **Cause:** `get_comparable_generation` returns 0 for an announcement of those releases, so neither `TransferSlot::select_standbys` nor
  `GoalApplier::switch_current_version` finds the member behind. Only the latest announcement takes effect, which is the cancelled one.
- **Fix:** The stored announcement and its predecessor give a version of those releases its generation. Their
  announcements are compared with the current version whenever its generation is known.
- **Cost:** None
- **Test:**
  `tests/process/test_earlier_records.py::test_member_follows_a_missed_rollback_of_an_earlier_release_after_a_cancelled_push`.
