# If the sender's host reboots during the nightly push, the packaged units never resume it

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** After the boot, the timer is active and the service is inactive. That day's label is never published, and
  jobs that wait for it never start. A host that is down at the timer's time does push at boot.
- **Cause:** systemd writes the stamp of `Persistent=` when the timer elapses, not when the service succeeds, and
  `Restart=` does not outlast a boot. The same holds for a reboot between two retries.
- **Fix:** The service backdates its timer's stamp when it starts, and renews the stamp when `send` exits with 0, 2 or
  3, or an operator stops it. `Persistent=` therefore starts an unfinished push at boot. As a retry, it yields to any
  command since its first attempt. The first version also resumed a push that `systemctl stop` had ended, and [could
  undo a rollback](boot-undoes-rollback.md).
- **Cost:** A `systemctl stop` between two retries runs no command of the unit, so that push resumes at the next boot
- **Test:** `tests/process/test_nightly_schedule.py::test_nightly_push_is_delivered_after_a_reboot_of_the_sender`, under a
  real systemd. It passes if the host crashes before the timer's time.
