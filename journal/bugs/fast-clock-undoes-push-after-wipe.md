# After a disk was wiped, a push from a host with a fast clock can undo a later push from another host when an absent member returns

- **Status:** open
- **Found by:** the fault finder, a model, in seed 11002867
- **Symptom:** Of three members, two got v2 from a host whose clock was 120 s ahead. One of them stopped, and the other was wiped. A second
  host delivered v3 to the wiped member and the third one, and listed the stopped one as ejected. When that member returned, all three
  made v2 current. This breaks the promise that the run that began later wins. With equal clocks, v3 stays.
- **Cause:** Generations order the commands. A sender takes its generation from its clock, and raises it above those in the records
  that it reads. After the wipe, no running member had v2's generation. `--force-roster` can hide a generation in the same way.
- **Fix:** No complete fix is possible. Consider the reverse history, in which v3 is delivered first, the shared member is wiped, and v2 is
  delivered later with correct clocks. The two other members then store the same entries as in the symptom, but v2 must win. Only the shared member's
  disk differs, and it can be lost again. Three measures would narrow the case, and none was built:
  - The sender could refuse to count a wiped member while another is absent. Every later push would then need `--force-roster`, which
    hides the earlier generation too.
  - The sender could compare its clock with the members'. That needs a new message, and fails if those clocks are wrong as well.
  - Each entry could name the disks that have stored it. That decides only while the shared member runs, and makes a merge depend on more
    than the two records.

  A repeated `send` restores the later version, because it reads the higher generation.
- **Cost:** None
- **Test:** `tests/process/test_command_order.py::test_push_that_a_wipe_has_hidden_does_not_undo_a_later_one` is an expected failure with the
  fast clock, and passes without it. `FleetModel::is_outranked` exempts this case in the fault finder.
