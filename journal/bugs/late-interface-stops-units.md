# If the configured `interface` does not exist yet when the receiver's unit starts, it is never restarted

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** A VLAN, bond or InfiniBand interface appears after `network-online.target`. The receiver exits with 2, and
  the host misses every push until an operator starts it. A missing `listen` address has exit code 1, and is retried.
- **Cause:** `src/net/route.cpp` throws `UsageError` for an unknown interface, and the units do not restart after exit code 2.
- **Fix:** An unknown interface has exit code 1, as a missing address has. The two tests of a misspelt name now expect
  that code.
- **Cost:** The units retry a misspelt interface name, and log the error each time
- **Test:** `tests/process/test_late_interface.py`, under a real systemd. It passes with `listen` in place of `interface`.
