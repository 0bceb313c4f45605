# Resuming a push with an `--only` that omits an ejected member ends its ejection, even one that an operator made with `eject`

- **Status:** fixed
- **Found by:** the tester of the closing history check, a model
- **Symptom:** An operator ejects HOST from a push, interrupts it, and resumes it with an `--only` that omits HOST. That run is interrupted
  too, or fails. The next run without `--only` logs "readmitted HOST", waits for it, and lists no ejection. Release 0.3.0 does the same.
- **Cause:** `Membership::record_roster_change` appends a `kRemoved` notice for every member that the selection omits, which replaces its
  ejection. It readmits every member whose latest notice is `kRemoved` once a run selects it again.
- **Fix:** `Membership::restore_returning_members` repeats the ejection that precedes a deselection. It reads the journal as it is, so it
  also works for a push that 0.4.0 began. Restoring only an operator's ejections was considered, but then `--only` would still change the
  outcome for members that it does not name. As without `--only`, a new address ends every ejection but an operator's, and a removal from
  the roster ends all.
- **Cost:** The log and `--events` show the ejection a second time.
- **Test:** `tests/process/test_ejection_after_partial_resume.py`
