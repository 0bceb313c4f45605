# If every copy of a version is damaged within the same 1 MiB, members cannot repair each other, even if each file is intact somewhere

- **Status:** open
- **Found by:** the pushes tester, a model
- **Symptom:** Three members that each lacked another small file all kept their gates closed.
- **Cause:** A member serves only whole verified frames.
- **Fix:** Not tried yet. Serve the verified chunks of a damaged frame.
- **Cost:** None
- **Test:** `tests/process/test_self_repair.py::test_members_that_lack_different_files_of_one_frame_repair_each_other`,
  an expected failure.
