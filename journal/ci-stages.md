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

## Thirty minutes

A run took 40 to 43 minutes. No stage times of it were kept, so this budget is estimated from samples on a busy machine.

| Work | CPU minutes | Source |
| --- | --- | --- |
| Three builds and the fuzzers | 185 | One build at -O2 without debug information takes 47 |
| clang-tidy | 110 | 7 to 22 s for each of five files |
| Simulations and seeds under TSan; under ASan | 180; 105 | 3.4 minutes of simulations and 0.7 s a seed, times 20 and 8, which follow from the shard times above |
| The process tests | 48 | Measured on 1,496 of them. They last 166 minutes in total, or 10.4 with 16 workers |

So the CPU-bound stages need 18 minutes of 32 cores, and the suite then leaves five sixths of the cores idle for 11 more.

| Change | Gain |
| --- | --- |
| Each simulation, and each batch of 10 seeds, is a test of its own, and the longest start first | The tail is the longest test, about 8 minutes under TSan, instead of the longest shard. `sim_fuzz` no longer waits for 15 free slots |
| The later builds run at nice 19 | They fill that tail instead of stretching it |
| Precompiled system headers and `-g1` | A build with `-g` and without them took 83 CPU minutes, and one with them and no debug information 47 |
| mold | Linking `treecast` took 8 s |
| The fuzzers are built early, and run in parallel | Their build no longer waits for a single last file, and 33 s become 3 |
| `add_command()` | 20 source files no longer compile `CLI::App`, which took 8 of `keygen_command.cpp`'s 12 s |

Running beside the suite was rejected above, because load exposed races. Disjoint affinity masks keep the load away, and the two stages write nothing to disk.
As a check, the 1,496 tests ran with four workers on two CPUs, beside simulations: twice the workers for each CPU that CI now has. None failed.

| Tried or considered | Outcome |
| --- | --- |
| The project's own common headers in each target's precompiled header | 37 instead of 47 CPU minutes, but rejected. ccache 4.7.5 missed when another checkout built the same header, probably because it hashes the previous `.gch`, and every object of the target then misses too. Using them only in CI would let a name clash pass locally and fail there; the first build found one |
| Unity builds, for the compiler or for clang-tidy | Not tried, for the same reason: many files have equal names in anonymous namespaces. Several of clang-tidy's checks also see only the main file |
| Lighter headers | The codec is not the cost: `tagged_codec.h` takes 0.05 of `member_session.cpp`'s 4.2 s in clang's front end. The largest item is the move constructor of `MessageBody`, 0.5 s in each file that includes `transfer_context.h` |
| Under TSan, only the one simulation that starts a thread | Would save about 5 minutes. Kept for the case that the run still exceeds 30 |

### The first full run missed the goal

It took 39 minutes on 28 CPUs of a busy machine, with an empty ccache. The builds and the simulations under TSan took 18 minutes, the process tests 11, the
simulations under ASan 13 and clang-tidy 9, the last two on 14 CPUs.

In that run, the real-time stages had only the other 14 CPUs, which was meant to save 7 minutes. `test_partitioned_racks_in_capped_site.py` then failed with a stall of just over 10 s.
That stall depends on the load, in 0.4.0 too: with ten copies of the test on seven CPUs, 10 of 20 runs of 0.4.0 exceeded 10 s, and 13 of 20 of this code.
With five copies, each stalled for 6.8 to 8.3 s in five runs, and the pull engine for 4.5 to 5.7 s in three. Starting the old engine's stall timer once the
sender's ticks stop did not help (11 of 20). The real-time stages therefore have the whole machine again.
