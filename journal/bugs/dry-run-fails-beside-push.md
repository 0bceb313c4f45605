# `--dry-run` fails if a push starts or ends beside it

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** It failed with ENOENT or ELOOP.
- **Cause:** Its copy of the state had links to files that the push deleted.
- **Fix:** The links refer to open descriptors, and the copy is repeated until the transfer record is the same before and after
  it.
- **Cost:** None
- **Test:** `tests/process/test_label_reuse.py::test_dry_runs_succeed_while_pushes_start_and_end`, which fails on 0.3.0. The
  tester's reproduction passed three times, and its control once.
