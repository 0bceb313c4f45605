# After a disk was wiped, a push from a host with a fast clock can undo a later push from another host when an absent member returns

- **Status:** fixed
- **Found by:** the fault finder, a model, in seed 11002867
- **Symptom:** Of three members, two got v2 from a host whose clock was 120 s ahead. One of them stopped, and the other was wiped. A second
  host delivered v3 to the wiped member and the third one, and listed the stopped one as ejected. When that member returned, all three
  made v2 current. This breaks the promise that the run that began later wins. With equal clocks, v3 stays.
- **Cause:** Generations order the commands. A sender takes its generation from its clock, and raises it above those in the records
  that it reads. After the wipe, no running member had v2's generation. `--force-roster` can hide a generation in the same way.
- **Fix:** Before a command for a dataset selects its generation, `ClockSurvey` asks up to 64 evenly spaced members for their time. It ends when a
  majority of them has answered, or after 1 s. The sender lowers its start time to the upper median of the answers and its own clock, and never
  raises it, because the answers are unsigned. It still exceeds every generation that it reads or has stored. Each answer is counted back from the
  query's transmission, so delay only raises it, and clocks that agree change nothing.
  - A unit's first attempt is saved before the survey, so each run lowers that too. Otherwise a retry would undo a rollback from the same host.
  - A run that reopens its input added an hour to its own generation, which acted as a fast clock. It now adds one.

  No complete fix is possible. Consider the reverse history, in which v3 is delivered first, the shared member is wiped, and v2 is delivered later
  with correct clocks. The two other members then store the same entries as in the symptom, but v2 must win. These cases remain, and a repeated
  `send` restores the later version:
  - The later sender's clock is slow, or a slow sender has added hours to the hidden generation.
  - The fast sender gets fewer than two answers at its start, or most clocks that answer are fast too. One answer does not lower the time,
    because a member that has just booted with a slow clock would then cause the same bug. Waiting for more would delay every push to a minority.

  Two other measures were not built. If a sender refused to count a wiped member while another is absent, every later push would need
  `--force-roster`, which hides the earlier generation too. If each entry named the disks that have stored it, a merge would depend on more than the two records.
- **Cost:** One round trip before each command, and 1 s if half of the asked members are down.
- **Test:** `tests/process/test_command_order.py::test_push_that_a_wipe_has_hidden_does_not_undo_a_later_one`, which fails on 0.4.0 with the
  fast clock; `tests/unit/protocol/clock_survey_test.cpp`. `FleetModel::is_outranked` exempts only the remaining cases in the fault finder.
