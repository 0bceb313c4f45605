# The fault finder reports a wrong copy if a generated label passes to a changed source

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** Seed 6009161 of release 0.3.0 reported that version 0 differed from its source. The first sender had lost power before any
  member heard of it, and the next run kept the generated label.
- **Cause:** The check was wrong: it derived the expected source from the label.
- **Fix:** A copy must equal the source that its transfer opened, and the first one that was published under its label. The last delivery
  must equal the last source.
- **Cost:** None
- **Test:** `Regression.GeneratedLabelThatNobodyHasSeenPassesToAChangedSource` in `tests/unit/sim/regression_test.cpp`.
