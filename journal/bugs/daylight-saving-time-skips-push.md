# The packaged timer skips the nightly push on the day on which daylight saving time begins

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** On a sender whose local time is that of North America or Central Europe, no push starts on one day of each
  year, such as 2027-03-14 in New York or 2027-03-28 in Berlin. No unit fails. Jobs that wait for that day's label never start.
- **Cause:** `treecast-send@.timer` has `OnCalendar=02:00`. That local time does not exist on those days, and systemd
  then takes the next day's. `Persistent=` does not apply, because no start was missed.
- **Fix:** In March, September and the first week of October, the timer also elapses 1 µs before 02:00. That time exists
  on the day of the change. On other days systemd handles it after 02:00, so only one push starts. An entry at 03:00
  would have repeated the push, and could have undone a rollback.
- **Cost:** None. A drop-in with another time must reset `OnCalendar=`, as before
- **Test:** `tests/process/test_nightly_schedule.py::test_timer_elapses_on_every_day`, which evaluates the timer with
  `systemd-analyze calendar`. It passes with UTC.
