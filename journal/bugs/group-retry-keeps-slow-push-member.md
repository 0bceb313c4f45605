# With a group, `--min-rate` keeps a slow member of a push if the sender finishes during that member's retry of the group

- **Status:** fixed
- **Found by:** the lead, a model
- **Symptom:** A root with a tenth of the link rate was not ejected in 9 of 24 runs, and the verdict waited for it.
- **Cause:** [An earlier fix](recovered-member-ejected-behind-shared-link.md) caused it: an ejection needed fresh evidence from the live
  parents, but after the retry the member only back-filled.
- **Fix:** The same as [for streams](group-retry-keeps-slow-stream-member.md).
- **Cost:** None
- **Test:** `tests/process/test_scenarios.py::test_scenario[slow-root-ejected-fanout-striped]`, which passed 12 of 12 runs.
