# A stream near `--max-site-rate` ejects a whole site after an outage of 1.5 s

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** The site's durable offset advanced by under 1 MB in 20 s, and its members were ejected as `below_rate_floor`.
- **Cause:** The live data took the cap and left 2% of it for the gap, but a stream cannot confirm bytes behind a gap.
- **Fix:** A member reports a gap that it has fetched across the cap for 0.5 s. The sender then uses half of the cap, and the gap gets the rest. This applies by relay too.
- **Cost:** One appended field of reports. All members get half of the cap for about twice the outage. A stream at the cap needs a `--buffer` of over twice the outage: with 20 s, a simulated outage of 10 s still ejects the site.
- **Test:** `CappedSite.StreamNearTheCapEjectsNobodyAfterAShortOutage` in `tests/unit/sim/rack_fault_test.cpp`. The reproduction with real processes passed three times.
