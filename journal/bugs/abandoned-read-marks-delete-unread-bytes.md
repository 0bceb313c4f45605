# After a power cut and a take-over, a receiver deletes bytes of the new branch that nobody has read

- **Status:** fixed
- **Found by:** the fault finder, seed 891, once its consumers were checked across power cuts
- **Symptom:** A consumer that was rolled back to the take-over's offset found that offset trimmed.
- **Cause:** A read mark names a segment's end. It outlived the abandoned frames that the power cut removed, and a segment
  of the new branch had the same end.
- **Fix:** A receiver removes the read marks above a take-over's offset before it stores that branch.
- **Cost:** None
- **Test:** `tests/process/test_stream_branches.py::test_take_over_removes_the_read_marks_of_the_abandoned_branch`, which
  creates the mark itself. At the commit where the seed failed, it passes with this change alone.
