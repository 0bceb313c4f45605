# A boot of the sender's host undoes a rollback, a retirement or a later push if the operator finished that night's push by hand

- **Status:** fixed
- **Found by:** the first tester of the fixes, a model
- **Symptom:** The unit's push is stopped. The operator finishes it with `treecast send`, with the same label or none, and later rolls back,
  retires the dataset or pushes another label. At a boot before the next night, the unit pushes that night's label again, exits with 0, and makes it
  current on every member. The units of release 0.3.0 start nothing at that boot.
- **Cause:** Only the service's `ExecStopPost=` renews the timer's stamp, so it stays backdated. `SendArchive::end_run` deletes the record of the
  first attempt when any command delivers the label, so the unit's run counts as a new command and yields to nothing.
- **Fix:** Only a run with `--permanent-failure-exit-code` deletes the record of the first attempt. The run at boot
  therefore yields to every command since the stopped one, and exits with 2.
- **Cost:** If no other command followed the manual push, the boot sends that label once more. After such a command, the
  first `systemctl start` of that day exits with 2
- **Test:** `tests/process/test_boot_after_manual_push.py::test_boot_keeps_a_rollback_after_an_interrupted_nightly_push`, under a real systemd. It passes
  without the manual push.
