# The fault finder demands a verdict although the only copy of a roster is destroyed

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** Seed 4003472 of release 0.3.0 had no verdict. A record named a proposed roster, whose only file was corrupted while its
  holder was down. Both senders had lost their state.
- **Cause:** The check was wrong. Without that roster, no sender can count a majority in it, so it waits and advises `--force-roster`. A
  member could drop the proposal instead, but would then take a damaged file for an absent entry.
- **Fix:** If no disk has such a roster, the check demands that advice, and then a delivery with `--force-roster`.
- **Cost:** None
- **Test:** `DestroyedRoster.SenderWaitsAndDeliversWithTheOptionThatItAdvises` in `tests/unit/sim/roster_supply_test.cpp`.
