# A failed `reload` leaves its proposal, and later commands wait for the rejected roster

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** The push waited until its deadline, although all its members ran.
- **Cause:** The change back needed a majority of the rejected roster.
- **Fix:** Only its proposer may make a reload's proposal final, so it can change back without that majority. [A later run](killed-reload-leaves-roster-proposal.md)
  from the same state directory can do so too.
- **Cost:** A new field in roster decisions.
- **Test:** `tests/process/test_decision_recovery.py::test_failed_reload_withdraws_its_roster_proposal`. It passes. The reproduction was rerun once,
  and passed.
