# A damaged frame at the only holder keeps a returning member out for good

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** The member stayed ejected at offset 0, and fetched the frame again and again.
- **Cause:** The holder reported the frame as retained, which ended every search.
- **Fix:** After three corrupt frames without progress, the member fetches that frame from each holder and verifies it.
  If all copies are damaged, it joins at the next intact frame.
- **Cost:** None
- **Test:**
  `tests/process/test_take_over_holders.py::test_returning_member_joins_after_a_frame_that_its_only_holder_has_damaged`:
  fails on 0.3.0, and passed ten times. The reproductions and their controls passed once.
