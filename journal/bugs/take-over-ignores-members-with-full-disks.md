# A take-over drops confirmed bytes whose holders answer but have full disks

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** The stream continued at 1000 instead of the confirmed 2000, and both holders became `version_conflict`.
- **Cause:** A replica that failed to open answered with an empty extent, which counted toward the majority.
- **Fix:** It answers that it has failed, as does a member that has a spool but runs no transfer. The take-over and a
  late join await it like a silent member; the take-over never counts it, and names it.
- **Cost:** A take-over fails while half of the members cannot open their spools. One reply field.
- **Test:** `tests/process/test_take_over_holders.py::test_members_with_full_disks_do_not_count_as_empty`: fails on
  0.3.0, and passed ten times. The reproductions passed three times, with their variants, and their controls once.
