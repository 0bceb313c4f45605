# How releases work together

**Problem.** Each of the first three upgrades changed the wire version. The first upgraded host stopped receiving, and a host-by-host upgrade
left permanent gaps in a stream.

| Option | Result |
| --- | --- |
| Each release speaks two wire versions, and the sender switches once all members are upgraded | Rejected. It keeps two protocols, and one absent member holds back the fleet |
| One wire version, with a bit for each feature that two nodes negotiate | Chosen. Unknown fields and messages were already skipped |

## The first capability

Negotiation that no feature uses is untested, so the reuse map became one. Its fallback, sending every byte, already existed, and its use shows in a
counter. `TREECAST_DISABLED_CAPABILITIES` makes a node behave like a release without it.

The first attempt negotiated only in the connection's handshake. Members without the capability still fetched only 3 to 7 MB of 16 MB, because the
map also travels on the report binding and in the group. A Request therefore lists the child's capabilities too. A group cannot negotiate: a member
drops the messages that it does not know, and fetches the skipped bytes like lost ones.

Bytes fetched for a 100-byte change of 16 MB, by 8 members of which every second lacks the capability (`tests/process/test_capabilities.py`):

| Data path | With it | Without it |
| --- | --- | --- |
| Group | 37 kB | 16.1 MB |
| Relay, if the tree's root has it | 37 kB | 16.0 MB |
| Relay, if the root lacks it | 16.0 MB | 16.0 MB |

## The job

`make test-upgrade EARLIER_BINARY=PATH` upgrades a running fleet. No compatible earlier release exists yet, so the suite passes a script that runs the
current binary without the capability. That tests the job and the fallback, but cannot find an incompatibility between two real releases.
