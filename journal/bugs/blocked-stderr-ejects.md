# A log file on a hung file system gets a healthy receiver ejected

- **Status:** fixed
- **Found by:** a model that read the code; shown by the stress tester, a model
- **Symptom:** With stderr on a frozen file system, the receiver was ejected although its data directory was sound.
- **Cause:** The network thread wrote the log, and a regular file always polls as writable.
- **Fix:** `StderrWriter` writes on its own thread. Callers wait for at most 20 ms per second, and lines are dropped and counted once a write has blocked for a second.
- **Cost:** One more thread in each process that logs. An exit waits for up to a second for a blocked log.
- **Test:** `tests/process/test_hung_file_systems.py::test_log_on_a_hung_file_system_does_not_stop_a_receiver`. The reproduction with real processes passed once.
