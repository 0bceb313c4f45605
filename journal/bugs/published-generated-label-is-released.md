# After a failed push without `--version`, its label accepts other contents although members have published it

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model
- **Symptom:** A member publishes the generated label, and the push fails. While that member is down, `send --version LABEL` from the same state directory delivers a changed source, so `wait` succeeds on two contents. Release 0.3.0 exits with 2.
- **Cause:** `SendArchive::release_unproposed_label` releases each label that the desired state lacks. A generated label needs no vote, so members publish it without a proposal.
- **Fix:** A generated label is never released. It now needs a vote too, so the test publishes it on a majority.
- **Cost:** None
- **Test:** `tests/process/test_input_retries.py::test_generated_label_that_a_member_has_published_refuses_other_contents`. Failed in ten of ten runs before the fix, and passes with it.
