# A DNS outage of seconds ends the night's push and the stream for good

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** The commands exited with 2, which the units do not retry.
- **Cause:** Every error of `getaddrinfo` was a usage error.
- **Fix:** A failure of the name service has exit code 1, in address options and in a roster of which no host resolves.
- **Cost:** None
- **Test:** `tests/process/test_input_errors.py::test_only_an_unknown_host_is_a_usage_error`, which fails on 0.3.0. The tester's
  reproduction passed three times, and its control once.
