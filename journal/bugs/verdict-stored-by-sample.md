# Above 64 members, `send` and `cancel` succeed although only a minority has stored their decision

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** 33 of 70 members run at the verdict or the `cancel`, and the command exits with 0. The other 37 are a majority that does not know it.
- **Cause:** The sender counted a majority among 64 evenly spaced members, because members sent no reports after the verdict.
- **Fix:** The sender counts a majority of the whole roster. In a transfer to over 64 members, they keep reporting for up to 2 s after the verdict,
  so their votes arrive through the tree. The sender then polls those whose votes it lacks.
- **Cost:** Members report for up to 2 s longer. If the tree breaks in that time, the sender polls up to the whole roster.
- **Test:** `tests/process/test_verdict_of_large_roster.py::test_majority_of_a_sample_does_not_confirm_a_decision`, which fails without the fix.
