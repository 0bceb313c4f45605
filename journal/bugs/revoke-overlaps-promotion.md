# A `revoke` whose last round trip overlaps a promotion fails, but revokes the fleet's version

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** `revoke` is paused just before its write, and a promotion of the label exits with 0. `revoke` then exits with 1, and the
  revocation takes effect.
- **Cause:** Nothing stopped a promotion between the last read and the write.
- **Fix:** `revoke` first gives a majority a `RevocationProposal`, and checks the records of that majority. If they show the promotion, it
  abandons the proposal and exits with 2. A fleet-wide run fails if it sees an open proposal for its label, also while it stores its
  verdict. Such a run's members may still publish, which made `revoke` refuse too, in 4 of 40 runs. It now disregards the members whose version has become current since its proposal,
  unless the record has a new verdict. Without that condition, it revoked a canary that had just reached most members; a model found that in a review.
- **Cost:** A new entry of the record. If `revoke` is killed between its two writes, the label cannot become the fleet's version, and
  `revoke` must be repeated.
- **Test:** `tests/process/test_interrupted_decisions.py::test_revoke_and_promotion_do_not_both_take_effect`, which fails without the fix.
