# With `--stripes 1`, `--min-rate` can still eject healthy members behind a narrow site link in a stream, or in a push with multicast

- **Status:** fixed
- **Found by:** the rate fixer, a model
- **Symptom:** In the simulator, six members were behind a link of 12 Mbit/s, and the floor was 8 Mbit/s. A stream of 30 Mbit/s by relay sent 2.6 and 3.6 copies across
  the link, with 17 and 22 ejections. A push with multicast ejected four members in one of two seeds.
- **Cause:** These cases remain of [the flood](single-stripe-floods-shared-link.md). Streams and back-fill run no trial of a parent outside the site, because a stream's buffer
  keeps a member from passing a slow entry. Members that try at the same time share the link, and each counts as slow by its own fault meanwhile.
- **Fix:** [The rule for a narrow rack link](single-stripe-ejects-behind-shared-link.md) covers a site's link too. [A stream still crosses the link several times](single-stripe-stream-floods-shared-link.md).
- **Cost:** Such a stream now waits for the site, as it does with several stripes.
- **Test:** `tests/process/test_simulated_congestion.py::test_single_stripe_ejects_nobody_behind_a_narrow_site_link`. None of 12 simulated runs ejects a member, against 11 before.
