# After a `revoke`, members delete an interrupted push

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** A standby sender stalled, and then sent everything again.
- **Cause:** The revoked version's log counted as the largest abandoned transfer, although it has no staged files.
- **Fix:** Installed logs rank last. Of two unfinished pushes, the one with more frames is still kept, because it is the
  one that members offer to senders.
- **Cost:** None
- **Test:** `tests/process/test_self_repair.py::test_revoked_version_does_not_displace_an_interrupted_push`. It fails
  with 0.3.0.
