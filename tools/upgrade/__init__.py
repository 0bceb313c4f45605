"""Checks that a fleet keeps working while it is upgraded host by host."""
