# If the sender's host reboots during the nightly push, the packaged units never resume it

- **Status:** open
- **Found by:** the operations tester, a model
- **Symptom:** After the boot, the timer is active and the service is inactive. That day's label is never published, and
  jobs that wait for it never start. A host that is down at the timer's time does push at boot.
- **Cause:** systemd writes the stamp of `Persistent=` when the timer elapses, not when the service succeeds, and
  `Restart=` does not outlast a boot. The same holds for a reboot between two retries.
- **Fix:** Not tried yet. The plan is a start at boot if the previous run ended without a verdict or a permanent failure.
  An unconditional `OnBootSec=` would repeat a delivered label, and so undo a later rollback.
- **Cost:** None
- **Test:** `tests/process/test_nightly_schedule.py::test_nightly_push_is_delivered_after_a_reboot_of_the_sender`, under a
  real systemd. It passes if the host crashes before the timer's time.
