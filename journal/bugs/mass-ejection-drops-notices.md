# Beyond about 400 ejections, the remaining members get no notice

- **Status:** fixed
- **Found by:** the stress tester, a model
- **Symptom:** Of 560 members that were down during a push, over 200 showed no `ejection_reason` after their return.
- **Cause:** The sender sends 400 notices a second, and exited one second after the verdict.
- **Fix:** The sender exits only once it has sent every notice and its copies, those of removed members too. Copies go to neighbours that are not ejected.
- **Cost:** The sender exits a second later for each 400 unacknowledged notices.
- **Test:** `MassEjection.EveryMemberOfASiteThatStartsAfterTheVerdictGetsItsNotice` in `tests/unit/sim/mass_ejection_test.cpp`. The reproduction with 1,160 real receivers passed once.
