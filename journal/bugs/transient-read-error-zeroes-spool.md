# A read error of a few seconds makes a receiver overwrite confirmed bytes of its spool with zeros

- **Status:** fixed
- **Found by:** the fault finder
- **Symptom:** The only holder of a stream restarted while its reads failed. Afterwards `tail` reported damage for good.
- **Cause:** [The repair of unreadable blocks](unreadable-header-blocks-spool.md) replaced a segment with a copy that has zeros, and deleted the
  original.
- **Fix:** The original is kept. Each later opening of the spool, which a reader's repair request also causes, restores the blocks that have become
  readable. The original is deleted at the first opening after it is readable or its segment is trimmed.
- **Cost:** Up to three originals for each affected segment, beyond `--stream-spool`.
- **Test:** `tests/process/test_unreadable_spool.py::test_only_holder_keeps_its_bytes_through_a_transient_read_error` fails without the fix.
