# A label that release 0.2.0 or earlier began keeps that release's permissions, which ignore the source's parent directories

- **Status:** open
- **Found by:** a reader of the documentation, a model
- **Symptom:** After the upgrade, repeating its `send` from a directory below a 0700 parent publishes a version that every user can read,
  with a warning.
- **Cause:** The label's checksum covers the modes, and members may have published them already.
- **Fix:** No fix is possible that keeps the other promises. Narrower modes give the label a second checksum, and a refusal keeps an
  interrupted push of that release from resuming. A new `--version` applies the parents' modes.
- **Cost:** None
- **Test:** `tests/process/test_published_access.py::test_label_of_an_earlier_release_admits_no_user_whom_a_parent_denies`.
