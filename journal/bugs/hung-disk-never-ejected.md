# `--min-rate` never ejects a member whose disk hangs before the push

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** The push waited for that member at 0 bit/s until `--deadline`.
- **Cause:** A member counted as slow only with a backlog of requested bytes. One whose replica never opens, or whose last sync hangs, requests none.
- **Fix:** `ExecutorMonitor` measures for how long a storage worker has had jobs without completing any. A member that makes no progress meanwhile reports `below_rate_floor` after three times `--rate-window`, and at least 10 s. That covers opening, the last sync and publication.
- **Cost:** With `--min-rate`, a sync that blocks a member for over 30 s, by default, ejects it.
- **Test:** `tests/process/test_hung_file_systems.py::test_rate_floor_ejects_a_member_whose_disk_hangs_before_the_push`. The reproduction with real processes passed three times.
