# If every copy of a version is damaged within the same 1 MiB, members cannot repair each other, even if each file is intact somewhere

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** Three members that each lacked another small file all kept their gates closed.
- **Cause:** A member serves only whole verified frames.
- **Fix:** If the first incomplete frame of a damaged copy stays incomplete for a second, `PartialFrameChecker` hashes
  its stored chunks and serves the intact ones. The first frame suffices, because the members complete the lowest one
  that any of them lacks first.
- **Cost:** At most 1 MiB per second is hashed on the event loop. Such a repair takes over a second for each frame.
- **Test:** `tests/process/test_self_repair.py::test_members_that_lack_different_files_of_one_frame_repair_each_other`,
  with deleted and with overwritten files, ten times, and the reproduction script.
