# A copy admits a user whom an NFSv4 ACL of the source denies

- **Status:** fixed
- **Found by:** a reader of the documentation, a model
- **Symptom:** A file with the mode 0644 and a deny entry for one user was published as 0444.
- **Cause:** The sender read only POSIX ACLs. An NFSv4 server derives the mode without the entries for named users and groups.
- **Fix:** The sender reads `system.nfs4_acl`. The group and other users lose what a deny entry takes from any of them, for parent
  directories too.
- **Cost:** One more `getxattr` for each entry of the source. A label that an earlier release began from such a source cannot be resumed,
  because its checksum covers the wider mode.
- **Test:** `tests/process/test_input_errors.py::test_copy_denies_what_an_nfs4_acl_denies_to_a_named_user`, which fails without the fix. It
  supplies the attribute through `LD_PRELOAD`; no NFS server was used.
