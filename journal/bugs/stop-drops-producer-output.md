# The nightly move to a new base drops the producer's last bytes

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** Up to 22,500 written bytes were missing, and every `tail` exited with 0.
- **Cause:** A stopping sender discarded its pipe and its uncommitted input, and only then signalled the producer.
- **Fix:** After any resumable failure, it signals the producer's process group, spools the output up to the end of file, also beyond
  `--buffer`, and then exits. [Pipelines and slow producers](stop-drops-pipeline-buffers.md) were fixed later. It cannot stop a producer on stdin, and reads that pipe for 0.5 s. After a crash
  the bytes are gone, so ending a stopped stream logs its offset and says that.
- **Cost:** A stop takes up to 128 MiB more of the state disk.
- **Test:** `tests/process/test_stream_ends.py::test_stopped_sender_spools_what_its_producer_flushes_even_beyond_the_buffer`
