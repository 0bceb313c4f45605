"""The process-level fault runner: scenarios on real processes, checked against a record of what nodes reported."""
