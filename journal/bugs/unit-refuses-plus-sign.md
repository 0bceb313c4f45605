# `treecast-send@.service` cannot push a dataset whose name contains `+`

- **Status:** fixed
- **Found by:** the connectors tester, a model
- **Symptom:** `systemctl start treecast-send@hg19+alt` succeeds, and the unit then exits with 2 for an invalid name.
- **Cause:** systemd escapes `+` in an instance name as `\x2b`, and the unit passes the escaped `%i`.
- **Fix:** Both units decode the instance name with `printf %b`; `%I` would turn each `-` into `/`. `EnvironmentFile=`
  cannot name the options file of a stream with `+`, so the unit's shell reads that file.
- **Cost:** None
- **Test:** `tests/process/test_units_under_systemd.py::test_unit_pushes_dataset` and
  `::test_unit_streams_with_its_options`, under a real systemd, ten times.
