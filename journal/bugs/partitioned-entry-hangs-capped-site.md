# With `--max-site-rate`, one host that loses its path to the sender's site stops its whole site, and the push never ends

- **Status:** open
- **Found by:** the third fleet tester, a model
- **Symptom:** By relay, one of a remote site's 12 members lost its path to the sender's site, but still reached its own. All 12 stored nothing for the 50 s watched. Nobody was ejected despite `--eject-after 10s` and `--min-rate`, and `send` did not exit. Streams stop too, and so does 0.3.0. With multicast, the site stops at the first loss that all of its members share. Without the cap, the stall is 4.5 s.
- **Cause:** `ParentSelector::get_fitness` makes every node behind the cap unusable while `has_site_predecessor` holds. The partitioned entry still answers and is not slow, so it counts as such a predecessor however long it delivers nothing.
- **Fix:** Not tried yet. Do not count a predecessor that reports `is_partitioned`, and let one member of the site replace it.
- **Cost:** None
- **Test:** `tests/process/test_partial_partitions.py::test_capped_site_continues_after_an_entry_loses_its_path_to_the_other_site`, an expected failure. It passes without the cap.
