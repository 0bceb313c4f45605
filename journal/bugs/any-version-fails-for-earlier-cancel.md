# On a wiped member that is fetching the fleet's version, `wait --any-version` exits with 1 if the latest push was cancelled or failed

- **Status:** fixed
- **Found by:** the fourth history tester, a model
- **Symptom:** v1 is delivered, and v2 is cancelled or fails. A member is then wiped, and fetches v1. `wait --any-version` exits after about 3 s or 7 s
  with "the sender cancelled the transfer" or "the push failed", whatever `--timeout` is. `wait --version v1` waits and succeeds.
- **Cause:** Neighbours offer the dead push, which becomes the main transfer and the only one in the status. Without a current version,
  `selects_transfer()` in `job_gate.cpp` takes that transfer for the awaited one.
- **Fix:** A failed transfer ends only a wait that names its label.
- **Cost:** Without `--version`, a failed first push is reported at `--timeout`, not at once
- **Test:** `tests/process/test_wait_for_any_version.py::test_wiped_member_waits_for_the_fleet_version`.
