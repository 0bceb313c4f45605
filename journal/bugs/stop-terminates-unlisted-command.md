# A stop can silently leave a gap in a stream if its producer is no shell, handles SIGTERM, and starts a command at that moment

- **Status:** open
- **Found by:** the tester of the producer's stop, a model
- **Symptom:** A Python producer with a handler repeatedly runs `printf a` and then writes `b`. After 17 of 48 stops the stream ended in `abb`, and the sender
  reported no loss.
- **Cause:** `add_trapping_shells` suspends a parent without a running command only if it is a shell. Another program can start a command after the listing,
  which `signal_group` then terminates, and the program's later output counts as a flush.
- **Fix:** Not tried yet. The plan is to suspend every source that survives SIGTERM before the final listing.
- **Cost:** None
- **Test:** `tests/process/test_stop_between_commands.py::test_stop_leaves_no_gap_in_the_output_of_short_commands`, whose control has no handler.
  It depends on a race, so its expected failure is not strict.
