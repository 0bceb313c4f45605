# If the source's file system fails to mount once, `treecast-send@.service` skips that night's push without a retry

- **Status:** fixed
- **Found by:** the connectors tester, a model
- **Symptom:** The mount of `/srv/treecast/NAME` fails when the unit starts, as when the sender boots before its file
  server. systemd logs "Dependency failed". The unit stays `inactive` with the result `success`, is not in `systemctl
  --failed`, and is not retried.
- **Cause:** `RequiresMountsFor=` fails the start job before a process runs, and `Restart=` applies only to processes.
- **Fix:** An `ExecStartPre=` command requires the mount through a transient unit. Its failure is a failure of the
  service, which `Restart=` repeats. The documented drop-in for another `data-dir` does the same. `WantsMountsFor=` was
  no option: Debian 12's systemd lacks it, and it would push what lies below the mount point.
- **Cost:** The unit runs `systemd-run` as root before each start.
- **Test:** `tests/process/test_units_under_systemd.py::test_unit_retries_until_its_source_is_mounted` and
  `::test_documented_drop_in_retries_until_the_data_directory_is_mounted`, under a real systemd, ten times.
