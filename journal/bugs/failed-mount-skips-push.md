# If the source's file system fails to mount once, `treecast-send@.service` skips that night's push without a retry

- **Status:** open
- **Found by:** the connectors tester, a model
- **Symptom:** The mount of `/srv/treecast/NAME` fails when the unit starts, as when the sender boots before its file
  server. systemd logs "Dependency failed". The unit stays `inactive` with the result `success`, is not in `systemctl
  --failed`, and is not retried.
- **Cause:** `RequiresMountsFor=` fails the start job before a process runs, and `Restart=` applies only to processes.
- **Fix:** Not tried yet. Make the mount a weak dependency, so that each restart tries it again, and give a missing or
  empty source exit code 1 in the unit. `WantsMountsFor=` does that, but Debian 12's systemd lacks it. The documented
  drop-in for another `data-dir` has the same dependency.
- **Cost:** None
- **Test:** `tests/process/test_units_under_systemd.py::test_unit_retries_until_its_source_is_mounted`, run ten times.
  Without the outage, the unit mounts and pushes.
