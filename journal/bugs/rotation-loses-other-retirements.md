# A key rotation loses a retirement of 0.2.0 or of another state directory, and any retirement once the old key is removed

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** A member that missed the retirement returns with only the new key, and keeps the dataset's gate open.
- **Cause:** A command signed only its state directory's retirements again, and only while the members' trusted records had them.
- **Fix:** Members list their retirements that the current key has not signed, including those of removed keys. The sender signs one again
  if its state directory has it, or an earlier key in `sender.key` verifies it. One of 0.2.0 needs a majority of the sample, because that
  release's versions have no generation. Without either proof, or before any command, no fix is possible: a removed key authorizes nothing.
- **Cost:** Two new messages. While `sender.key` has an earlier line, each command first asks 15 members, for up to 2 s.
- **Test:** `tests/process/test_retirement_rotation.py::test_member_that_returns_with_the_new_key_follows_a_retirement` and
  `test_retirement_of_release_0_2_0_is_signed_again_unless_a_version_followed_it`, which fail without the fix.
