# Roster rows above the header are dropped silently

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** After `sort`, a push exited with 0 without the hosts that sort before `name`.
- **Cause:** Every line above the header counted as a title.
- **Fix:** A line above the header with a valid address in the address column is refused. So is a row between two ditto marks,
  which form one quoted field.
- **Cost:** If members have host names without a domain, a title with one word in that column is refused too. The first
  attempt refused such a title in every roster, which a second tester found.
- **Test:** `tests/process/test_ambiguous_options.py::test_roster_that_would_lose_a_row_is_refused`, which fails on 0.3.0. The
  tester's reproduction passed three times, and its control once.
