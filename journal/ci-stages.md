# The order of the CI stages, and rare test failures

## Problem

CI failed in `make test` after 2,531 s. Only the end of its output was kept, and that did not name the test.

## Finding the test

Wrong guesses: a dependency on the environment, and the idle-priority compilers beside the process tests. A fresh shallow
clone passed all 708 tests in the old order, on 20 shared cores at a load average of about 100.

pytest's temporary directory of the failed run still existed. Comparing each test's log lines with those of a passing run
showed one `tail` that had failed: a wiped member had begun to fetch an earlier stream from a neighbour, and the test took
the first of two listed transfers. 170 repeats with random delays did not reproduce it.

## Finding other races

| Method | Runs | Found |
| --- | --- | --- |
| The suite with 20 workers, at a load average of 100 to 150 | 2 before the fixes | A write-back fault that lost no bytes, so the receiver's retry published them. A page that opened after its run's timeout |
| Random delays of up to 1.5 s before each command | 1 | The same two |
| Random delays of up to 0.4 s in `fsync`, 24 workers | 1 | The HTTP server closed connections that were idle for 1 s, and three pages never started. A slow browser profile was a wrong guess: tmpfs changed nothing |

For the server, a thread pool with a longer timeout would delay the sender's exit by that timeout. `TCP_DEFER_ACCEPT` keeps
idle connections in the kernel instead.

## The order of the stages

| Option | Outcome |
| --- | --- |
| Compile and lint beside the process tests, then run each sanitizer | The former order. The slowest simulations left most cores idle: 563 s under ASan, and longer under TSan |
| Run everything beside the process tests | Rejected: load exposed races, and autogroup scheduling confines the idle priority to one session, while each node has its own |
| Overlap the sanitized simulations with the builds and linters, then run each timed stage alone | Chosen |
| Omit the simulations under TSan | Rejected: the simulator's scheduler can start threads |

The upgrade tests share one port, and workers waited for it for up to 29 s each. They now form one `xdist_group`.

## Shards

With the tests of 0.4.0, a run took 46 to 50 minutes, of which the four shards of the simulations took 27 under TSan while most cores
were idle. There are now 16, and 8 for the storage tests. The two simulations of 5,000 members took 222 s of `make test` on two cores,
so they run beside the process tests.
