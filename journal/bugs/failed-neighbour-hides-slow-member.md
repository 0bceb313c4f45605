# `--min-rate` keeps a slow member whose only rack neighbour has a full disk, so a stream runs at that member's rate

- **Status:** open
- **Found by:** the tree tester, a model
- **Symptom:** In a rack of two, one member was ejected as `storage_error`, and the other's link fell to 2 Mbit/s. Under `--min-rate 4mbit`, it was still a member after 58 s.
  Once `--buffer` was full, all members ran at its rate. It shows by relay and with a group. Release 0.3.0 ejects it, and a healthy neighbour or a rack of three does too.
- **Cause:** From reading the code: [`may_await_shared_link`](narrow-link-ejects-in-small-rack.md) requires evidence from a parent in the rack if any member of the rack answers.
  A member with a full disk answers, but cannot supply the needed bytes.
- **Fix:** Not tried yet. The plan is to count only the members that can store data.
- **Cost:** None
- **Test:** `tests/process/test_slow_stream_member.py::test_stream_ejects_a_slow_member_whose_only_rack_neighbour_has_a_full_disk` showed it in 11 of 11 runs, and passes
  with release 0.3.0 or a healthy neighbour. It is not strict, because a `--rate-window` of 5 s ejected the member in 2 of 5 runs.
