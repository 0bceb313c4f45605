# Hooks in order, across restarts

Each publication left a `hook-pending` mark, which was removed when its hook exited. That gave three wrong orders, each reproduced by a test:
a killed hook ran again after a later version's; a hook that outlived the receiver ran beside the next; and a rollback to the version
whose hook was running lost its new mark, so the newer version's hook ran last.

The mark is now removed when the hook starts, after the dataset's `hook.json` has recorded it as interrupted. Only versions after the latest one
without a mark may run. An interrupted hook that a later version supersedes is dropped, because one that is always killed would block all others.

| Finding a hook that outlived the receiver | Result |
| --- | --- |
| Store its process id | Misses the children of a killed shell, and ids are reused |
| Kill it with the receiver | `PR_SET_PDEATHSIG` reaches only the shell |
| An inherited lock on an extra descriptor | A daemon that the hook starts would hold it for ever |
| The locked, empty file as its stdin | Chosen. Foreground commands inherit it, while `&` and daemons replace it. The file is deleted when a hook completes |
