# A push that waits for a majority to store its label logs nothing, and `status` names another limit

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** In seed 6002196 of release 0.3.0, half of the members were cut off just after they had accepted the proposal. The push waited
  12.5 s with the limit `max_rate`, so the check took the wait for a stall.
- **Cause:** A commit needs durable votes, but the diagnosis also counted those that were not durable yet.
- **Fix:** After the proposal, the diagnosis counts only durable votes.
- **Cost:** None
- **Test:** `Regression.SenderNamesTheMajorityWhileTooFewHaveStoredItsProposal` in `tests/unit/sim/regression_test.cpp`.
  It fails without the fix. The bug was shown only in the simulator.
