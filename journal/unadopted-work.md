# Work that is in the history but not in the tree

A merge with the strategy `ours` keeps these commits reachable. Apply them with `git cherry-pick`; another merge would change nothing.

| Commits | Contents | Why they are not applied |
| --- | --- | --- |
| 2ef38cc..bc5de58 | Stream fixes: abandoned branches after a lost disk, retention, unread spools | Not tested or reviewed |
| f9e0baf | [Frames in any order, from one pool](frame-store.md) | Finished too late for a whole CI run. Peak memory under overload falls from 257-342 to 115-118 MiB |
| f9e0baf..9a94511 | [Reused chunks are verified locally](invisible-reuse.md); needs the row above | Fault finder seed 48 gets no verdict; not diagnosed |
| 79111e1..14944cd | [Overloaded members keep their parents](receiver-overload.md); the overload benchmark | A stall of 5.2 s against a test's limit of 5. An earlier build did not finish two of three forced runs on 125 machines |
| d972594..ac0fb0d | [One controller at the sender](link-floods.md) | Competing TCP gets 5% to 21%, and the same test stalls for 6.7 s |

The simulator's replica already stores frames in any order, so its overload figures are optimistic until the frame store is applied.
