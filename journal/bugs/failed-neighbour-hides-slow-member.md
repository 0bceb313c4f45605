# `--min-rate` keeps a slow member whose only rack neighbour has a full disk, so a stream runs at that member's rate

- **Status:** fixed
- **Found by:** the tree tester, a model
- **Symptom:** In a rack of two, one member was ejected as `storage_error`, and the other's link fell to 2 Mbit/s. Under `--min-rate 4mbit`, it was still a member after 58 s.
  Once `--buffer` was full, all members ran at its rate. It shows by relay and with a group. Release 0.3.0 ejects it, and a healthy neighbour or a rack of three does too.
- **Cause:** From reading the code: [`may_await_shared_link`](narrow-link-ejects-in-small-rack.md) requires evidence from a parent in the rack if any member of the rack answers.
  A member with a full disk answers, but cannot supply the needed bytes.
- **Fix:** A neighbour does not count if its latest answer to a probe shows that it has failed, or is a window behind, as one with a hung disk is. A single stripe follows the same rule.
- **Cost:** The last working member behind a rack's narrow link is ejected for it, as it is if its neighbours are dead.
- **Test:** `tests/process/test_slow_stream_member.py::test_stream_ejects_a_slow_member_whose_only_rack_neighbour_has_a_full_disk` was an expected failure, and now passes.
