# Work that is in the history but not in the tree

A merge with the strategy `ours` keeps these commits reachable. Apply them with `git cherry-pick`; another merge would change nothing.

| Commits | Contents | Why they are not applied |
| --- | --- | --- |
| d972594..ac0fb0d | [One controller at the sender](link-floods.md) | Competing TCP gets 5% to 21%, and the same test stalls for 6.7 s |
