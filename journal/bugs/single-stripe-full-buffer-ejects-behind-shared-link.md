# With `--stripes 1` and a full `--buffer`, `--min-rate` can eject a stream's member for a narrow link that its site or rack shares

- **Status:** fixed
- **Found by:** the stripe fixer, a model, in the simulator
- **Symptom:** A stream of 8 Mbit/s had `--min-rate 4mbit --buffer 8MB`, and three members shared a link of 2 Mbit/s with a queue of 32 kB. Within 100 s, one was ejected in 8 of 32 runs
  behind a site's link with multicast islands, and in 2 of 32 behind a rack's link with multicast. It also shows by relay.
- **Cause:** Not established. From reading the code, `ParentSelector::is_own_limit_proven` takes the link for the member's own if one search gets no answer from the neighbours, or finds one far ahead.
- **Fix:** With the pull engine, the floor [compares a member with its rack](../group-rate.md#the-rate-floor). Before that: Not tried yet. The plan is to require a congested path from a parent in the rack too, as [the rule for back-fill](single-stripe-stream-keeps-slow-member.md) does.
- **Cost:** None
- **Test:** `tests/process/test_simulated_single_stripe_stream.py::test_stream_ejects_nobody_behind_a_narrow_site_link`.
