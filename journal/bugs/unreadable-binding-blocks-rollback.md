# A member whose binding of a label is unreadable is ejected from the `rollback` to that label

- **Status:** fixed
- **Found by:** the upgrade tester, a model
- **Symptom:** With `EIO` in `bindings/NAME/LABEL`, the rollback ejected the member as `storage_error`, although its copy was intact. A binding
  whose bytes have changed only makes the member abstain.
- **Cause:** `LabelRegister` reads the binding with functions that throw on `EIO`, also before it would replace the file with a commit.
- **Fix:** `LabelRegister` reads all its records with `read_record_if_readable`, which takes three failed reads for
  damage.
- **Cost:** None
- **Test:** `tests/process/test_unreadable_blocks.py::test_unreadable_binding_stops_no_rollback`, on Btrfs, ten times.
