# Two overlapping take-overs can both resume with the same suffix, so `tail` cannot tell their branches apart

- **Status:** fixed
- **Found by:** the streams fixer, a model
- **Symptom:** A take-over that had found the stream before another one's fence also got the suffix `.1`, although the other had resumed on a member.
- **Cause:** The suffix is the term, and members accepted any later fence of the same term.
- **Fix:** A member accepts one fence per term, so at most one take-over of a term gets a majority. A sender that sees another fence of its term
  fails, and its repetition uses the next term.
- **Cost:** The later of two overlapping take-overs fails, and must be repeated.
- **Test:** `tests/process/test_stream_forks.py::test_members_accept_one_fence_per_term` and
  `tests/process/test_stream_forks.py::test_overlapping_take_overs_do_not_share_a_suffix` fail without the fix, and passed ten times.
