# A key rotation erases retirements

- **Status:** fixed
- **Found by:** the recovery tester, a model
- **Symptom:** A member that returned with the new key kept the retired dataset's gate open.
- **Cause:** Only a command for that dataset signed the retirement again.
- **Fix:** Every command first signs the retirements of its state directory's other datasets again, if another key signed them
  and a member holds that very entry. Requiring only a common member name failed: it retired the dataset in another fleet. See also
  [the other retirements](rotation-loses-other-retirements.md).
- **Cost:** After a rotation, each command waits up to 10 s until a majority has stored them.
- **Test:** `tests/process/test_key_rotation.py::test_member_that_returns_with_only_the_new_key_follows_a_retirement`, which fails
  on 0.3.0. The tester's reproduction passed three times, and its control once.
