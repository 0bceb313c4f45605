# After an upgrade or a key rotation, `revoke` accepts the fleet's version, or bars its contents

- **Status:** fixed
- **Found by:** the recovery tester, a model
- **Symptom:** Members were left without a current version, or the nightly push was refused.
- **Cause:** The sender dropped the announcements of an earlier key, and those of 0.2.0 have no scope.
- **Fix:** It keeps an earlier key's announcements for these checks, and takes the one of 0.2.0 that has the whole roster. Until
  the new key has a fleet-wide version, `revoke` also refuses the one that the members report.
- **Cost:** One more field in the sender's record.
- **Test:** `tests/process/test_key_rotation.py::test_revoke_refuses_the_fleet_version_of_the_old_key`, which fails on 0.3.0. The
  tester's reproduction passed three times, and its control once.
