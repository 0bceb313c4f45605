"""Benchmarks of treecast beside other distribution tools. See docs/benchmarking.md."""
