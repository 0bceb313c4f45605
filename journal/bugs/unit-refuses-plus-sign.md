# `treecast-send@.service` cannot push a dataset whose name contains `+`

- **Status:** open
- **Found by:** the connectors tester, a model
- **Symptom:** `systemctl start treecast-send@hg19+alt` succeeds, and the unit then exits with 2 for an invalid name.
- **Cause:** systemd escapes `+` in an instance name as `\x2b`, and the unit passes the escaped `%i`.
- **Fix:** Not tried yet. Replace `\x2b` in the unit's shell command. `%I` would turn each `-` into `/`. By reading,
  `treecast-stream@.service` has the same mistake.
- **Cost:** None
- **Test:** `tests/process/test_units_under_systemd.py::test_unit_pushes_dataset`, run ten times. The name `hg-19` is
  pushed.
