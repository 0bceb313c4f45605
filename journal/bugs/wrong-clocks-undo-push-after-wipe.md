# After a disk was wiped, a push can undo a later one if the clocks that a sender compares have no correct majority

- **Status:** open
- **Found by:** an independent tester of [the survey of the clocks](fast-clock-undoes-push-after-wipe.md), a model
- **Symptom:** Of three members, two get v2. One of them stops, and the other is wiped. Another host delivers v3 to the wiped member and the third
  one. When the stopped member returns, all three make v2 current, until `send` of v3 is repeated. This happens in four cases:
  1. v2's sender has a fast clock, and only one other host answers it, as when the sender's host is one of the two running members.
  2. v2's sender has a fast clock, and a wipe had already left most members absent or without their records, so two wipes are needed. Or v2 is
     the dataset's first push, and both members that answer v3's sender have slow clocks.
  3. v2's sender has a fast clock, and no member answered its previous run, whose generation is still in the future.
  4. A sender has a slow clock: v3's, or v2's, which has then added an hour to its generation in order to exceed v1's.
- **Cause:** The wipe hides v2's generation, so only the start times order the two pushes. In case 1 the sender sees two clocks that differ, as does a
  correct sender with one slow member, which must keep its time. In case 2 a fast sender, which must lower its time, gets the same answers as a
  correct one whose members are slow, which must not. In cases 3 and 4, a generation must exceed an earlier one.
- **Fix:** No rule on the clocks alone decides cases 1 and 2. The first version always took the median, so after a single wipe two slow members of three undid a push
  that 0.4.0 kept. A sender now keeps its own time, as 0.4.0 did, if a wipe may hide a command from it: a member is absent, another has an empty or incomplete
  record, and those with complete records are no majority. If no answer has a record, it assumes a first push and takes the median. `Vote::is_unconfirmed`
  was not enough as the sign of a wipe, because it ends after 60 s, so the record also stores whether only that timeout has confirmed it.
  A record that is rebuilt from the label bindings counts as incomplete too: a member that was killed before its first record failed the test in half of the runs. The price is case 2:
  one fast clock and two wipes, which 0.4.0 fails too. The fault finder exempts such runs. These measures were considered and not built:
  - Lowering the time only to the latest answer would make slow members matter less, but any one fast member would then disable the survey.
  - Discarding the generation of an unanswered run would fix case 3, but behind a one-way partition the members have received that run's
    announcement. The state's reports and decisions are also ordered by that generation.
  - Selecting no generation until two hosts have answered would fix case 3 safely. `status`, `cancel` and the ejection of absent members would
    then have to work before a run has a generation, and a push to a single running member would wait.
- **Cost:** A sender whose clock is ahead waits the whole second if a command may be hidden
- **Test:** The expected failures in `tests/process/test_wrong_clocks.py`.
