# If a source has a group without a name, renaming another of its groups fails each later send

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model
- **Symptom:** Exit code 1 with "cannot look up the group", although the group database answers. Release 0.3.0 delivers the source.
- **Cause:** `check_previous_groups_resolve` takes any missing name of the previous transfer for an outage. A refused send does not replace that transfer, so retries fail too.
- **Fix:** The check applies only if fewer groups have a name than in the previous transfer.
- **Cost:** None
- **Test:** `tests/process/test_input_retries.py::test_source_with_an_unnamed_group_is_sent_after_another_group_is_renamed`. Failed in ten of ten runs before the fix, and passes with it.
