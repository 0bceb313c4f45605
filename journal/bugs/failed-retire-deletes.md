# A `retire` that reports failure deletes the dataset everywhere

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** With one of five members running, `retire` exited with 1, and all gates closed later.
- **Cause:** It wrote its entry 400 ms after any answer, before it judged `--max-ejected`.
- **Fix:** It writes only once a majority has answered and the others fit `--max-ejected`. A `retire` or `revoke` that fails after its write says that
  it takes effect.
- **Cost:** `retire` needs a majority.
- **Test:** `tests/process/test_majority_read.py::test_retire_that_cannot_succeed_changes_nothing`. The test fails on 0.3.0 and passes now. The
  reproduction was rerun once, and passed.
