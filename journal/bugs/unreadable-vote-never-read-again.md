# A push waits for a majority for ever after a transient read error on the members' votes

- **Status:** fixed
- **Found by:** the fault finder, a model, in seeds 11003166 and 11007041
- **Symptom:** A member that the majority needed held the whole log, and abstained with "cannot read their stored vote" although its
  disk was readable again.
- **Cause:** `DiskReplica` read the vote only for a new announcement or a changed record. A sender that waits for the vote produces neither.
- **Fix:** A replica reads an unreadable vote again after 1 s, and at doubling intervals of up to 30 s, until it has published under a commit.
- **Cost:** Those reads, while the vote is damaged.
- **Test:** `tests/process/test_unreadable_label_vote.py::test_push_finishes_once_the_vote_is_readable_again`. It fails without the fix.
