# A changed version is never restored if root owns its top directory, as after `cp -r` from another host

- **Status:** fixed
- **Found by:** the library tester, a model
- **Symptom:** The gate stayed closed although two neighbours had the version. For the current version, each retry
  failed as `storage_error`, with "cannot set the mode of .../versions/v2: Operation not permitted" or "cannot set the
  time of".
- **Cause:** `ContentTree::prepare_repair` takes the top directory's owner for the receiver's user, so root's entries do
  not count as foreign. By reading, a rebuild cannot move that directory to another parent either, because that needs
  write access to it.
- **Fix:** If another user owns the top directory and the tree needs a change, the receiver rebuilds it. It moves the new tree to
  `versions/.foreign-INODE` and exchanges it with the version there. Clean-up and `retire` had the same mistake, and rename such a directory
  in the same way. An exact copy that belongs to root is used as it is.
- **Cost:** The receiver has no permission to delete root's directory, so it stays in `versions/.foreign-INODE` until root deletes it.
- **Test:** `tests/process/test_foreign_directory_rebuilds.py`, with a changed owner, with copies that root made, with damage in such a
  copy, and with `retire`.
