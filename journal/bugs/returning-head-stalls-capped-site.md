# With `--max-site-rate`, a returning head stalls healthy members for 15 to 30 s

- **Status:** fixed
- **Found by:** the stress tester, a model
- **Symptom:** A rack restarted after 8 s. The site's other rack, which had failed over, stopped when it returned.
- **Cause:** A replacement entry yielded to any predecessor that answered, although its next bytes lay in a gap that the predecessor filled at 2% of the cap.
- **Fix:** A replacement entry stays until a predecessor can serve it, and the returned entry yields its share of the cap meanwhile. A member whose parent is behind the cap also looks for old bytes in other racks. A first version let every member bypass a predecessor that is behind, and a late site then exceeded the cap 2.3 times.
- **Cost:** One appended wire field. The returned rack gets live data about a second later. In eight simulated returns at 10 Mbit/s, the busiest second carried 1.1 to 1.4 times the cap, against 1.1 to 1.2 before.
- **Test:** `CappedSite.ReturningRackStallsNoOtherRack` in `tests/unit/sim/rack_fault_test.cpp`. The reproduction with real processes passed three times.
