# A failed `send` applies the `retire` of another fleet that shares the state directory, the key and the member names

- **Status:** open
- **Found by:** the tester of the decision fixes, a model
- **Symptom:** After `retire` on a staging fleet, a `send` to production that fails at its deadline deletes production's version. Without
  `retire`, production also loses `current` if staging has later bound the same label to another checksum.
- **Cause:** Under the same key, `check_same_fleet` takes equal names at other addresses for a renumbered fleet. The sender offers its
  stored entries as soon as it has read a majority.
- **Fix:** Not tried yet. If no member has kept its address, offer the stored record only if a member's record shares an entry with it.
- **Cost:** None
- **Test:** `tests/process/test_fleets_with_shared_key.py::test_failed_send_does_not_apply_the_retirement_of_another_fleet`. It passes
  without `retire`.
