# Four messages name the wrong cause, or none

- **Status:** fixed
- **Found by:** a trial of the product as a new user, by a model
- **Test:** `tests/process/test_operator_messages.py`

| Symptom | Fix | Rejected |
| --- | --- | --- |
| With only `--max-site-rate`, progress says "limited by --max-rate" | The cause `max_site_rate` | |
| `reload` ignores a changed `max-rate` in `--config` silently | It names each setting whose effective value has changed. So does a receiver's SIGHUP | Failing, although the roster is in force |
| `status` shows a stream that SIGTERM stopped as `failed` | The state is `interrupted` | A new state, which installed alert rules would not match |
| `wait` on a stream's name says that the dataset is not complete | It says that the name is a stream's | Exiting at once: a dataset of the same name may still arrive |
