# A member whose binding of a label is unreadable is ejected from the `rollback` to that label

- **Status:** open
- **Found by:** the upgrade tester, a model
- **Symptom:** With `EIO` in `bindings/NAME/LABEL`, the rollback ejected the member as `storage_error`, although its copy was intact. A binding
  whose bytes have changed only makes the member abstain.
- **Cause:** `LabelRegister` reads the binding with functions that throw on `EIO`, also before it would replace the file with a commit.
- **Fix:** Not tried yet. Treat `EIO` in a binding as damage.
- **Cost:** None
- **Test:** `tests/process/test_unreadable_blocks.py::test_unreadable_binding_stops_no_rollback`, an expected failure. It passes if the bytes
  change without `EIO`.
