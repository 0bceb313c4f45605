# In rosters that are joined with `cat`, a second header with a byte order mark or in another letter case becomes a member

- **Status:** fixed
- **Found by:** the connectors tester, a model
- **Symptom:** Each file that Excel saves as CSV UTF-8 starts with that mark. The joined roster has a member `name` at
  the host `address`. A push that reaches every server ejects it as `never_seen` and exits with 3. After a second header
  with the columns `rack,site`, the rows also have both swapped.
- **Cause:** `parse_roster_csv` skips a repeated header only if its bytes equal the first one's, from which the mark has
  been removed.
- **Fix:** A later header is recognized by the same test as the first, after a byte order mark too, and its column order
  applies to the rows below it. A roster has no comment syntax, so a row that starts with `#` is still a member.
- **Cost:** None
- **Test:** `tests/process/test_concatenated_rosters.py::test_repeated_header_is_not_a_member`, run ten times. With two
  equal headers, `send` exits with 0.
