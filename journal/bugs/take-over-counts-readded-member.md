# A member that was removed from a stream's roster and added again counts towards a take-over before it has caught up, and confirmed bytes are abandoned

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** Of three members, one was out of the roster while 12 MB were confirmed, and another was ejected. The first is added again.
  Before it has caught up, the sender and the third member fail. `--take-over` finds a majority, and continues at 1 MB.
- **Cause:** `StreamSink` sets `is_catching_up` only for a new spool. A member that returns to the roster with its old spool has taken
  part in none of the confirmations since its removal, but `TakeOverSession::has_majority` counts it.
- **Fix:** Each announcement of a stream has the offset that was confirmed when its roster took effect. While a member is silent, a take-over needs an
  answering member that holds that offset.
- **Cost:** One appended field. The take-over fails until a holder returns or the roster is forced.
- **Test:** `tests/process/test_readded_stream_member.py::test_readded_member_does_not_count_towards_a_take_over_before_it_has_caught_up` was an
  expected failure, and now passes.
