# A hung `--on-complete` hook suspends the periodic clean-up, and a restarted receiver can delete the version of a hook that still runs

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** A surplus version stayed for as long as the hook ran. After a restart without `--on-complete`, the hook's
  own version was deleted.
- **Cause:** The periodic clean-up did not know the hook's version, and so removed none. The clean-up of a publication
  relied on a hold that ends with the receiver.
- **Fix:** `hook.version` names the hook's version, which counts as held while `hook.lock` is locked.
- **Cost:** One more small file for each hook.
- **Test:** `tests/process/test_repeated_maintenance.py::test_hung_hook_keeps_only_its_own_version`. Two of its three
  cases fail without the fix; all passed ten times with it.
