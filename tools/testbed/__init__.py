"""Clusters of real treecast processes, and the seeded data that tests and benchmarks send through them."""
