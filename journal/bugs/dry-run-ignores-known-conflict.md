# `--dry-run` accepts a label with a known conflict

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** The dry run exited with 0, and the send with 1.
- **Cause:** It checked only revoked contents. It also omitted the state of a dataset named `reports`.
- **Fix:** It compares the checksum with the label's final binding from the state and from the members, and omits only the
  directory of reports.
- **Cost:** None
- **Test:** `tests/process/test_label_reuse.py::test_dry_run_refuses_a_label_with_a_known_conflict`, which fails on 0.3.0. The
  tester's reproduction passed three times, and its control once.
