# A member that was removed from a stream's roster and added again counts towards a take-over before it has caught up, and confirmed bytes are abandoned

- **Status:** open
- **Found by:** the history tester, a model
- **Symptom:** Of three members, one was out of the roster while 12 MB were confirmed, and another was ejected. The first is added again.
  Before it has caught up, the sender and the third member fail. `--take-over` finds a majority, and continues at 1 MB.
- **Cause:** `StreamSink` sets `is_catching_up` only for a new spool. A member that returns to the roster with its old spool has taken
  part in none of the confirmations since its removal, but `TakeOverSession::has_majority` counts it.
- **Fix:** Not tried yet. Set the mark when a member learns of its removal or of its return to the roster. A `reload` that removes the
  holders of confirmed bytes and keeps ejected members may need the same treatment.
- **Cost:** None
- **Test:** `tests/process/test_readded_stream_member.py::test_readded_member_does_not_count_towards_a_take_over_before_it_has_caught_up`.
  It passes if the member returns with an empty disk.
