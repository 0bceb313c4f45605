# A receiver cannot start on the disk that its own failed push filled

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** Every start on a full XFS failed to create the control socket.
- **Cause:** A failed `bind` was fatal, and only a running receiver frees that space.
- **Fix:** After `ENOSPC` or `EDQUOT`, the process starts without the socket and retries every second.
- **Cost:** Until then, local commands see the receiver as stopped.
- **Test:** `tests/process/test_known_damage.py::test_receiver_starts_on_a_full_disk`. The reproduction scripts pass with the real binary.
