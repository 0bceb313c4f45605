# Resuming a push with an `--only` that omits an ejected member ends its ejection, even one that an operator made with `eject`

- **Status:** open
- **Found by:** the tester of the closing history check, a model
- **Symptom:** An operator ejects HOST from a push, interrupts it, and resumes it with an `--only` that omits HOST. That run is interrupted
  too, or fails. The next run without `--only` logs "readmitted HOST", waits for it, and lists no ejection. Release 0.3.0 does the same.
- **Cause:** `Membership::record_roster_change` appends a `kRemoved` notice for every member that the selection omits, which replaces its
  ejection. It readmits every member whose latest notice is `kRemoved` once a run selects it again.
- **Fix:** Not tried yet. The plan is to restore the notice that precedes a deselection if it is an ejection, instead of readmitting the member.
- **Cost:** None
- **Test:** `tests/process/test_ejection_after_partial_resume.py`. It passes if the selection includes the ejected member.
