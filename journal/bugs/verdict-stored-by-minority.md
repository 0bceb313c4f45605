# `send` exits with 0 when only three members have stored its verdict, so a later majority does not know the fleet's version

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** Four of seven members stop after they have published, and before the verdict. `send` exits with 0. Those four are a majority
  whose record names the previous version.
- **Cause:** `RosterQuorum::is_stored_by_sample` accepted three members of a roster of any size.
- **Fix:** A verdict needs a majority, like a cancellation. Above 64 members, it is counted among 64 evenly spaced ones.
- **Cost:** A push that loses its majority between the commit and the verdict exits with 1 after `--eject-after`, and must be resumed. The
  sender polls up to 64 members instead of 5.
- **Test:** `tests/process/test_quorum_intersection.py::test_push_is_not_delivered_while_only_a_minority_has_its_verdict`, which fails
  without the fix.
