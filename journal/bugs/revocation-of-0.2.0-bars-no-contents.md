# Contents that 0.2.0 revoked are published after the upgrade

- **Status:** fixed
- **Found by:** the recovery tester, a model
- **Symptom:** The nightly push published them under a new label.
- **Cause:** Revocations of that release have no checksum.
- **Fix:** After its majority read, a push signs such a revocation again with the contents that the record or its state directory
  has.
- **Cost:** None
- **Test:** `tests/process/test_revoked_contents.py::test_revocation_of_release_0_2_0_bars_its_contents`, which fails on 0.3.0.
  The tester's reproduction passed three times, and its control once.
