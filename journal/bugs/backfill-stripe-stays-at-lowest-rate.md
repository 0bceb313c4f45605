# With jumbo packets, one stripe of a back-fill can stay at 30 kbit/s, so that the push never ends

- **Status:** fixed
- **Found by:** the tree fixer, a model, in the simulator
- **Symptom:** In an experimental build, one member of 235 changed the parent of one stripe every second, and received 6 kB from each, until the time limit. The code at fault was not part of the experiment.
- **Cause:** A new path starts near the mean rate of the member's stripes, and the others were idle. At the lowest rate, a batch of 6 kB takes longer than the stall timeout, so no path yielded a sample.
- **Fix:** `RateEstimator::change_path` keeps the minimum that congestion leaves to back-fill. Live data and streams recovered in 48 simulated runs with jumbo packets and a link that was narrow for 12 s.
- **Cost:** None
- **Test:** `RateEstimatorTest.NewBackfillPathStartsAtTheProgressRateIfTheOtherStripesAreIdle`. The bug was shown only in the simulator, where the experimental build delivered that seed with this fix.
