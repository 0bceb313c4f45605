# An unreadable block is never repaired, and fails every later push

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** On Btrfs, each write to a file's corrupt last block failed with `EIO`.
- **Cause:** The kernel must read a block to change a part of it.
- **Fix:** If a write fails with `EIO` and a block near it is unreadable, the file is replaced with a copy of its
  readable blocks and verified again. `frames` is treated in the same way, which no test covers. An unreadable snapshot
  counts as damaged.
- **Cost:** The copy needs free space. A fourth such file in one attempt is a `storage_error`, after which the retry
  continues.
- **Test:** `tests/process/test_known_damage.py::test_unreadable_last_block_is_repaired`. The reproduction scripts pass
  with the real binary.
