# The packaged timer skips the nightly push on the day on which daylight saving time begins

- **Status:** open
- **Found by:** the operations tester, a model
- **Symptom:** On a sender whose local time is that of North America or Central Europe, no push starts on one day of each
  year, such as 2027-03-14 in New York or 2027-03-28 in Berlin. No unit fails. Jobs that wait for that day's label never start.
- **Cause:** `treecast-send@.timer` has `OnCalendar=02:00`. That local time does not exist on those days, and systemd
  then takes the next day's. `Persistent=` does not apply, because no start was missed.
- **Fix:** Not tried yet. The plan is a time that exists on every day, or a second `OnCalendar=` for those days.
- **Cost:** None
- **Test:** `tests/process/test_nightly_schedule.py::test_timer_elapses_on_every_day`, which evaluates the timer with
  `systemd-analyze calendar`. It passes with UTC.
