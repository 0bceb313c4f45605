# With about 50,000 members or more, the first confirmation of a transfer can take over 10 s

- **Status:** open
- **Found by:** the tree fixer, a model, in the simulator
- **Symptom:** 20,000 simulated members held a small push after 1.7 s, and the verdict came at 9.1 s. Release 0.1.0 took 18 s for 50,000.
- **Cause:** A member confirms nothing until the sender has admitted it. All registrations pass through one child of the sender, in at most 100 datagrams a second, and each is repeated until its admission arrives.
- **Fix:** A head now reports the registrations of its lowest members, so that an admission still finds them in the next report. The verdict for 20,000 comes at 5.2 s, which is about
  6,000 admissions a second instead of 2,700. By extrapolation, 100,000 members need 17 s. Even without repetitions they would need 9 s, so a fix must shorten the registrations or raise the sender's load.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_admission_rate_suffices_for_the_largest_roster`, an expected failure that extrapolates from 8,000 members.
  `AggregationTest.ReportedRegistrationsDoNotDependOnTheirOrder` checks the selection.
