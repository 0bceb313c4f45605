# A rollback from another state directory ejects a member silently, or waits for a failed member for good

- **Status:** fixed
- **Found by:** the history and recovery testers, both models
- **Symptom:** A member discarded the new sender's notice. Another kept the old sender's ejection, so it reported no fault and was never ejected again.
- **Cause:** Each state directory numbered its notices from 1, and a rollback keeps the transfer ID.
- **Fix:** Each run announces its first generation as the notice floor, and adds it to the journal's numbers on the wire. Members drop the notices up to that floor, and the run repeats those that still hold.
- **Cost:** One appended field of the announcement. After a resume, an ejected member shows no reason until its notice arrives again.
- **Test:** `tests/process/test_ejection_notices.py::test_sender_without_the_journal_voids_and_replaces_earlier_notices`. The three reproductions with real processes passed once each.
