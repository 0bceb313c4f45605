# The report has a SHA-256 that no copy has, and later pushes repeat it

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** A mapped byte that was set and cleared gave a wrong digest, with exit code 0.
- **Cause:** The read for a file's digest trusted equal times, even for a file that was open for writing.
- **Fix:** That read is compared with the signed chunks for such files. A file that only the second scan finds suspect is hashed
  again.
- **Cost:** Such files are hashed more often. A wrong digest that an earlier release stored is repeated until the file changes.
- **Test:** `tests/process/test_source_writers.py::test_reported_digest_is_that_of_the_copies_while_a_byte_alternates`, which
  fails on 0.3.0. The tester's reproduction passed three times, and its control once.
