# With `--min-rate`, a rack link that fails repeatedly gets the rack's first and last member ejected as `below_rate_floor`

- **Status:** fixed
- **Found by:** the third fleet tester, a model
- **Symptom:** The link of one rack of six dropped all packets for 2.5 s in every 3.2 s. The rack's first and last member were ejected with "0.8 Mbit/s is below --min-rate 4.0 Mbit/s (repeated outages)". The four between them had the same rate, stayed, and delayed the verdict. No member is to be ejected for waiting on a shared link, and 0.3.0 ejects none.
- **Cause:** `EjectionPolicy::evaluate_outages` takes an adjacent member of the same site that is ahead as proof that no shared link is at fault. At the edge of a rack, that member is in another rack.
- **Fix:** The member that is ahead must be in the same rack, unless the slow one is alone there or its process restarts.
- **Cost:** A whole rack whose processes keep pausing looks like a flapping link, and is not ejected.
- **Test:** `tests/process/test_flapping_rack_link.py::test_push_ejects_no_member_behind_a_flapping_rack_link` was an expected failure, and now
  passes.
