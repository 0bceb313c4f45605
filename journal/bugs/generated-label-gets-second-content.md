# A generated label gets a second content although its holders answer

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** A push under the label of a failed push replaced the files that a minority had published.
- **Cause:** Members published a generated label before it had a binding.
- **Fix:** They publish only after its commit, like any other label.
- **Cost:** No push publishes on a minority.
- **Test:** `tests/process/test_majority_read.py::test_generated_label_never_names_two_contents`. It fails on 0.3.0 and passes now. It replaces the
  reproduction, whose set-up needs a publication on a minority.
