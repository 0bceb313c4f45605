# After a disk was wiped, a push can undo a later one if the clocks that a sender compares have no correct majority

- **Status:** open
- **Found by:** an independent tester of [the survey of the clocks](fast-clock-undoes-push-after-wipe.md), a model
- **Symptom:** Of three members, two get v2. One of them stops, and the other is wiped. Another host delivers v3 to the wiped member and the third
  one. When the stopped member returns, all three make v2 current, until `send` of v3 is repeated. This happens in four cases:
  1. v2's sender has a fast clock, and only one other host answers it, as when the sender's host is one of the two running members.
  2. Both members that answer v3's sender have slow clocks. Release 0.4.0 ignored the members' clocks, and kept v3.
  3. v2's sender has a fast clock, and no member answered its previous run, whose generation is still in the future.
  4. A sender has a slow clock: v3's, or v2's, which has then added an hour to its generation in order to exceed v1's.
- **Cause:** The wipe hides v2's generation, so only the start times order the two pushes. In case 1 the sender sees two clocks that differ, as does a
  correct sender with one slow member, which must keep its time. In case 2 it sees two clocks that are behind its own, as does a fast sender, which
  must lower its time. In cases 3 and 4, a generation must exceed an earlier one.
- **Fix:** No rule on the clocks alone decides cases 1 and 2. The median is right whenever most compared clocks are, so it replaces a failure that
  needs one wrong clock with one that needs at least two. These measures were considered and not built:
  - Lowering the time only to the latest answer would narrow case 2 in a large fleet, but any one fast member would then disable the survey.
  - Keeping the sender's time if a member seems wiped would fix case 2, but one fast clock would then undo a push after a second wipe.
    Commit 65b21a49 built that, and was reverted: it traded a failure that needs two wrong clocks for one that needs a single one.
  - Discarding the generation of an unanswered run would fix case 3, but behind a one-way partition the members have received that run's
    announcement. The state's reports and decisions are also ordered by that generation.
  - Selecting no generation until two hosts have answered would fix case 3 safely. `status`, `cancel` and the ejection of absent members would
    then have to work before a run has a generation, and a push to a single running member would wait.
- **Cost:** None
- **Test:** The expected failures in `tests/process/test_wrong_clocks.py`.
