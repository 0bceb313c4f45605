# The host `node1.west` takes itself for `node1`, and follows its `retire` or `rollback --only`

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** Hosts outside the command deleted the dataset, or switched `current`.
- **Cause:** A host name matched without its domain in each roster separately, also in one that omits the host.
- **Fix:** A receiver stores the similar names that a roster has listed beside its own, and never matches them until a sender
  addresses it so. Without a whole roster it matches only its exact name. Storing the one addressed name was rejected, because two
  datasets' rosters may spell a host differently.
- **Cost:** The file `namesakes`, only on hosts that have one.
- **Test:** `tests/process/test_namesakes.py`, which fails on 0.3.0. The tester's reproduction passed three times, and its control
  once.
