# With `--stripes 1`, `--min-rate` ejects the healthy members of a site whose entry has a narrow upload

- **Status:** fixed
- **Found by:** the tree tester, a model
- **Symptom:** By relay, the entry of a site of four could send only 1 Mbit/s. Two or all of the other three were ejected with
  "0.8 Mbit/s is below --min-rate 4.0 Mbit/s", although their links and the site's were unlimited. Release 0.3.0 ejects nobody.
  Without the floor, one such push took 57 s against 34 s.
- **Cause:** From reading the code: the entry receives at the full rate, so no child can pass it in [a trial](single-stripe-floods-shared-link.md).
  A child that is still behind after 1.5 s returns, and `ParentSelector::is_preferred_site_parent` then keeps it there for 30 s or more.
  Its parent holds the data, so it counts as slow by its own fault.
- **Fix:** That rule was undone. [Its replacement](single-stripe-floods-shared-link.md) judges a trial by the member's rate, and lets a member leave a parent that it falls behind.
- **Cost:** None
- **Test:** `tests/process/test_narrow_entry_upload.py::test_push_ejects_no_child_of_an_entry_with_a_narrow_upload`
