# A stop can silently leave a gap in a stream if its producer is no shell, handles SIGTERM, and starts a command at that moment

- **Status:** fixed
- **Found by:** the tester of the producer's stop, a model
- **Symptom:** A Python producer with a handler repeatedly runs `printf a` and then writes `b`. After 17 of 48 stops the stream ended in `abb`, and the sender
  reported no loss.
- **Cause:** `add_trapping_shells` suspends a parent without a running command only if it is a shell. Another program can start a command after the listing,
  which `signal_group` then terminates, and the program's later output counts as a flush.
- **Fix:** Every process that survives SIGTERM is suspended before the final listing, after its ancestors, because a
  shell with job control would take a suspended child for a finished one.
- **Cost:** The stop of a producer with a handler takes about 0.1 s more.
- **Test:** `tests/process/test_stop_between_commands.py::test_stop_leaves_no_gap_in_the_output_of_short_commands`
  passed ten times, with eight stops each.
