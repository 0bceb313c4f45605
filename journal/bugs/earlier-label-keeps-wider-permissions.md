# A label that release 0.2.0 or earlier began keeps that release's permissions, which ignore the source's parent directories

- **Status:** fixed
- **Found by:** a reader of the documentation, a model
- **Symptom:** After the upgrade, repeating its `send` from a directory below a 0700 parent publishes a version that every user can read,
  with a warning.
- **Cause:** The label's checksum covers the modes, and members may have published them already.
- **Fix:** Narrower modes would give the label a second checksum, so `send` exits with 2 and asks for a new `--version`. If the label was generated
  and the command names none, it generates another. A label of 0.1.0 whose parents deny nobody is still accepted: it lacks only its groups, which
  admits no further user.
- **Cost:** Such a push resumes only with `--ignore-parent-modes`. Under a new label, the members reuse what they hold.
- **Test:** `tests/process/test_published_access.py::test_label_of_an_earlier_release_admits_no_user_whom_a_parent_denies`.
