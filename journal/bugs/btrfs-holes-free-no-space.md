# On Btrfs, a sparse file occupies its full size

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** `df` showed 601 MiB for 12 MiB of data.
- **Cause:** The file was preallocated, and Btrfs frees an extent only as a whole.
- **Fix:** On Btrfs, files get their size without allocation.
- **Cost:** If another process takes the space after the space check, the push fails later than before.
- **Test:** `tests/process/test_self_repair.py::test_holes_free_space_on_btrfs`. It fails with 0.3.0.
