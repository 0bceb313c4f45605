# Resuming a push with an `--only` that omits an ejected member ends its ejection, even one that an operator made with `eject`

- **Status:** fixed
- **Found by:** the tester of the closing history check, a model
- **Symptom:** An operator ejects HOST from a push, interrupts it, and resumes it with an `--only` that omits HOST. That run is interrupted
  too, or fails. The next run without `--only` logs "readmitted HOST", waits for it, and lists no ejection. Release 0.3.0 does the same.
- **Cause:** `Membership::record_roster_change` appends a `kRemoved` notice for every member that the selection omits, which replaces its
  ejection. It readmits every member whose latest notice is `kRemoved` once a run selects it again.
- **Fix:** `Membership::update_omitted_members` repeats an operator's ejection that precedes a deselection. It reads the journal as it is, so
  it also works for a push that 0.4.0 began. A removal from the roster ends the ejection, also while the member is deselected. A run that
  fails because every member was ejected readmits an operator's ejections only if the push has no other member.
- **Rejected:** The first fix restored every ejection, so that `--only` would not change the outcome for members that it does not name. An
  independent tester, a model, showed that a `never_seen` member that had returned then missed a push that 0.4.0 delivered to it. That fix also
  ignored a removal during a deselection, which broke the documented way to undo `eject`, and a run that selected only the ejected member
  still readmitted it.
- **Cost:** The log and `--events` show the ejection a second time.
- **Test:** `tests/process/test_ejection_after_partial_resume.py`
