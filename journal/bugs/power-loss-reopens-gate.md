# A power loss reopens the gate on a changed file

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** `wait` failed after a foreign write, and succeeded after a power loss.
- **Cause:** The gate trusts the ctime, which the kernel does not make durable together with overwritten data.
- **Fix:** Each complete verification stores the kernel's boot ID in the log directory. Under another boot ID, hooks and
  inventories wait for the receiver's re-hash. `wait` gives a running receiver 60 s or its timeout, and then hashes the
  version itself. Nothing tells a clean reboot from a power loss, because the write may follow the receiver's stop. A
  version without a stored boot ID is accepted.
- **Cost:** One more file and directory sync for each version. After every reboot, jobs start one re-hash later. In a
  container with a boot ID of its own, every `wait` hashes the version. That hash can outlast `--timeout`, and a user who
  cannot read every file needs a running receiver.
- **Test:** `tests/process/test_known_damage.py::test_version_is_hashed_again_after_a_reboot`. The reproduction keeps
  the boot ID, so its set-up was adapted to mount a new one after the power loss. That copy fails with 0.3.0, and passed
  three times with the fix.
