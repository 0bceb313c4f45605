# After a site link was congested, members fetch up to two copies across it

- **Status:** open
- **Found by:** a model that measured the real system; shown again by the stress tester, a model
- **Symptom:** At a forced rate, a link to 40 members that halved for 10 s was offered 1.4 to 2 copies.
- **Cause:** Members that catch up leave their parents in the site for parents outside it, and each such binding carries another copy of its stripe.
- **Fix:** One variant was [built and not adopted](../link-floods.md). The plan is to return to the parent in the site if a move across the link has not raised the rate.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_one_copy_is_offered_to_a_site_link_that_halves`. The simulator shows a milder form: about 1.15 copies, against the goal of 1.1, and 1.01 without the fault.
