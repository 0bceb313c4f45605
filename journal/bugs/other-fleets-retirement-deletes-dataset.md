# A `send` applies another fleet's `retire` or `revoke` from a shared state directory

- **Status:** fixed
- **Found by:** the recovery tester, a model
- **Symptom:** A failed `send` to production deleted the dataset there.
- **Cause:** The sender took any stored key for a rotation, and offered its stored entries before it had read anybody's.
- **Fix:** A command exits with 2, also with `--force-roster`, if the stored rosters share no member with its own. A sender offers no dataset record
  before it has read every required majority.
- **Cost:** A fleet that is replaced at once needs a new state directory.
- **Test:** `tests/process/test_majority_read.py::test_send_refuses_the_state_of_another_fleet`. The test fails on 0.3.0 and passes now. The
  reproduction was rerun once, and passed.
