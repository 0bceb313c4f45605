# A roster is refused if a title line, such as `Servers, London`, has one word in the address column

- **Status:** open
- **Found by:** the tester of the storage fixes, a model
- **Symptom:** Exit code 2 with "a row with an address precedes the header". Release 0.3.0 accepts the roster.
- **Cause:** `find_member_row` checks only the syntax of the address, and each word is a valid host name.
- **Fix:** Not tried yet. Count the line as a member only if its address has the form of those below the header.
- **Cost:** None
- **Test:** `tests/process/test_input_retries.py::test_roster_title_may_have_a_word_in_the_address_column`. Fails in ten of ten runs, and passes without the trigger.
