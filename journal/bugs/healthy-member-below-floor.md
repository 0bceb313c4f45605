# A healthy member is ejected for `--min-rate` after it leaves a slow parent

- **Status:** fixed
- **Found by:** the fault finder
- **Symptom:** In seeds 6014564 and 6018161 of release 0.3.0, a member ran at 40 kbit/s on idle links until it was ejected.
- **Cause:** A new path started at the rate that the previous parent had sent, without a lower bound. At 40 kbit/s it yielded no sample before the member left it as a slow path, so the rate never rose.
- **Fix:** `RateEstimator::change_path` keeps the lowest rate that every other estimate has. Ejections behind a shared link with `--stripes 1` have [another cause](single-stripe-floods-shared-link.md).
- **Cost:** None
- **Test:** `RateEstimatorTest.NewPathAfterAParentThatSentLittleStartsAtTheLowestRate` in `tests/unit/protocol/rate_estimator_test.cpp`. The bug was shown only in the simulator.
