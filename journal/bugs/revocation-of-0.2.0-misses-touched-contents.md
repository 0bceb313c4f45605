# Contents that 0.2.0 revoked are published again if their modification times have changed

- **Status:** fixed
- **Found by:** the fixer of the revocations, a model
- **Symptom:** After the upgrade, a push of the revoked files with new times exits with 0.
- **Cause:** That release's revocation replaced the label's binding at the members, and its sender stored only the checksum, which covers
  the times.
- **Fix:** The sender computes the content hashes from the manifest and the frame headers, which its state directory keeps for the last
  eight deliveries, and adds them to the revocation. If 0.2.0 has since deleted those too, nothing describes the contents without their
  times, so no fix is possible.
- **Cost:** The first push after the upgrade reads those headers once.
- **Test:** `tests/process/test_revoked_contents.py::test_revocation_of_release_0_2_0_bars_its_contents_with_other_modification_times`,
  which fails without the fix.
