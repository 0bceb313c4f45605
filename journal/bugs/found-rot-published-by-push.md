# A resumed push publishes the block that `verify` has found corrupt

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** `verify` closed v1. The interrupted push of v2, which shared the block, then published it.
- **Cause:** The staged tree kept the result of its earlier verification.
- **Fix:** Damage that `verify` or a published version's replica finds extends the dataset's `damage-count` file. A staged
  tree is verified again if that size has changed by its publication. The sizes of the marks would not do, because a repair
  removes them. Counting the audits that a restart or the push itself starts was tried and undone: every push over a damaged
  base then verified twice, and its durable offset fell.
- **Cost:** One more file for each dataset, and another re-hash of the staged tree after each report. A loop of failing
  `verify` commands can delay the publication for as long as it runs.
- **Test:** `tests/process/test_known_damage.py::test_resumed_push_does_not_publish_the_block_that_verify_has_reported`.
  The reproduction scripts pass with the real binary.
