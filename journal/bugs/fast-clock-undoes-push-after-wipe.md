# After a disk was wiped, a push from a host with a fast clock can undo a later push from another host when an absent member returns

- **Status:** fixed
- **Found by:** the fault finder, a model, in seed 11002867
- **Symptom:** Of three members, two got v2 from a host whose clock was 120 s ahead. One of them stopped, and the other was wiped. A second
  host delivered v3 to the wiped member and the third one, and listed the stopped one as ejected. When that member returned, all three
  made v2 current. This breaks the promise that the run that began later wins. With equal clocks, v3 stays.
- **Cause:** Generations order the commands. A sender takes its generation from its clock, and raises it above those in the records
  that it reads. After the wipe, no running member had v2's generation. `--force-roster` can hide a generation in the same way.
- **Fix:** Before a command for a dataset selects its generation, `ClockSurvey` asks up to 64 evenly spaced members for their time. It ends when a
  majority of them has answered and the others cannot move the result by over 100 ms, or after 1 s. The sender lowers its start time to the upper median of the answers and its own clock, and never
  raises it, because the answers are unsigned. It still exceeds every generation that it reads or has stored. Each answer is counted back from the
  query's transmission, so delay only raises it, and clocks that agree change nothing.
  - A member on the sender's host votes in place of the sender. The first version counted that clock twice and stopped at a bare majority, so
    an independent tester, a model, made one fast host outvote two correct ones.
  - A unit's first attempt is saved before the survey, with the clock's reading, and each survey subtracts the measured lead from that reading.
    The first version lowered it only to the retry's start, so the retry undid another host's rollback, even without a wipe.
  - After a run that no member answered, the state has a generation from the fast clock. The first version raised the lowered time above it by an
    hour, which turned a lead of 120 s into one of 3,600 s. The sender now keeps its own time if that gives the lower generation.
  - A run that reopens its input added an hour to its own generation, which acted as a fast clock. It now adds one.

  No complete fix is possible. Consider the reverse history, in which v3 is delivered first, the shared member is wiped, and v2 is delivered later
  with correct clocks. The two other members then store the same entries as in the symptom, but v2 must win. [Some cases remain](wrong-clocks-undo-push-after-wipe.md).

  Two other measures were not built. If a sender refused to count a wiped member while another is absent, every later push would need
  `--force-roster`, which hides the earlier generation too. If each entry named the disks that have stored it, a merge would depend on more than the two records.
- **Cost:** One round trip before each command, and 1 s if half of the asked members are down, or if an absent one could change the median.
- **Test:** `tests/process/test_command_order.py::test_push_that_a_wipe_has_hidden_does_not_undo_a_later_one`, which fails on 0.4.0 with the
  fast clock; `tests/process/test_wrong_clocks.py`; `tests/unit/protocol/clock_survey_test.cpp`. `FleetModel::is_outranked` exempts only the remaining cases in the fault finder.
