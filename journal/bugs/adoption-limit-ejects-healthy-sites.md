# The sender's limit on adoptions starves and ejects healthy sites

- **Status:** fixed
- **Found by:** the stress tester, a model
- **Symptom:** Six remote sites reached only the sender's site, whose one receiver crashed. Some sites stalled for good, and two were ejected as `unreachable`.
- **Cause:** The sender adopted two children per stripe, and a head eight, even if a further member had no other parent.
- **Fix:** Probes and requests say whether their member has had no delivering parent for 1.2 s. Any node adopts one such member of each rack beyond its limit, up to a bound for each site. The sender's children space their requests by the number of its relay bindings.
- **Cost:** Two appended wire fields. Each site that depends on the sender takes a copy from the sender's link. With 12 such sites at 10 Mbit/s, the simulated sender receives a median of 470 packets/s, and 990 in the busiest second (1,060 before).
- **Test:** `AdoptionLimit.EverySiteContinuesFromTheSenderWithoutAnotherParent` in `tests/unit/sim/rack_fault_test.cpp`. The reproduction with real processes passed three times.
