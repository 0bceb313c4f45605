# After a sender stops during a `reload`, later commands wait for a majority of the roster that it had proposed

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** The resumed push waits until its deadline, although all its members run.
- **Cause:** Only the proposer may withdraw a reload's proposal, and it knew its proposal only in memory.
- **Fix:** The state directory records the proposal before it is offered, and drops it before the final roster is offered. A later run from
  there may therefore withdraw it. For another state directory no safe fix is possible: it cannot tell a lost proposal from a final roster
  that only absent members hold. It needs `--force-roster`, as after any interrupted roster change.
- **Cost:** Two small synchronous writes for each reload.
- **Test:** `tests/process/test_interrupted_decisions.py::test_next_run_withdraws_the_roster_proposal_of_a_killed_reload`, which fails
  without the fix.
