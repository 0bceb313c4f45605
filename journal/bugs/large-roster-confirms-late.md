# With about 50,000 members or more, the first confirmation of a transfer can take over 10 s

- **Status:** fixed
- **Found by:** the tree fixer, a model, in the simulator
- **Symptom:** 20,000 simulated members held a small push after 1.7 s, and the verdict came at 9.1 s. Release 0.1.0 took 18 s for 50,000.
- **Cause:** A member confirms nothing until the sender has admitted it. All registrations pass through one child of the sender, in at most 100 datagrams a second, and each is repeated until its admission arrives.
- **Fix:** Heads replace registrations with [bundles](../large-fleets.md#admission). Simulated, the verdict for 50,000 members follows the last copy by 0.2 s.
  An earlier attempt, a stable selection of 800 registrations for each report, reached only 6,000 admissions a second.
- **Cost:** The sender does not count a restart of a bundled member that has confirmed nothing yet.
- **Test:** `tests/process/test_simulated_congestion.py::test_admission_rate_suffices_for_the_largest_roster`, `Scenario.RegistrationsReachTheSenderInBundles`,
  `RegistrationBundlerTest` and `ClaimLedgerTest`.
