# A roster is refused if a title line, such as `Servers, London`, has one word in the address column

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model
- **Symptom:** Exit code 2 with "a row with an address precedes the header". Release 0.3.0 accepts the roster.
- **Cause:** `find_member_row` checks only the syntax of the address, and each word is a valid host name.
- **Fix:** A single word counts as an address only if members have such addresses, or if it starts with the row's name.
- **Cost:** None
- **Test:** `tests/process/test_input_retries.py::test_roster_title_may_have_a_word_in_the_address_column`. Failed in ten of ten runs before the fix, and passes with it.
