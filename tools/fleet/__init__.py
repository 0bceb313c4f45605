"""The acceptance test for a fleet: subcommands that a parallel shell runs on each host. See docs/acceptance-test.md."""
