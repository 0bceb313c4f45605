# How status leaves a running process

## Problem

Monitoring polls the status of hundreds of receivers several times a second, and needs values at most about 200 ms old.
Thousands of idle receivers on one machine must cost nearly nothing. `cancel` and `eject` need a way into a running
sender, and `status` and `wait` must still answer when no process runs.

## Options

| Option | For | Against |
| --- | --- | --- |
| A status file, replaced every 200 ms | Simple readers | Counters change constantly, so each active receiver renames five files a second on the disk that it is syncing; no way in for commands |
| The HTTP metrics server | Exists anyway | Needs a port and a thread in every process; no file permissions for commands |
| A Unix socket in the directory | Current values, no cost without a client, permissions, commands | Says nothing once the process has died |

Only the socket was built and measured. For a dead receiver, one checksummed record with the transfers' states and durable
offsets is overwritten in place when it changes, without a rename or a sync. The job gate never opens on that record: it
reads the catalog. The metrics thread is one more client of the socket, so it shares no state with the network thread.

The check for damage marks would have woken every idle receiver once a second. Instead `verify` asks for it through the
socket, and the timer runs every 30 s.

## Measurements

One run on loopback, on 32 cores that other work had loaded to a load average of about 100.

| Quantity | Result |
| --- | --- |
| Status through the socket, from Python, median of 500 | 0.11 ms |
| `treecast status`, with process start, median of 50 | 22 ms |
| CPU of 200 receivers without transfers, over 30 s | 62 ms in total |
| Memory of one such receiver | 1.7 MiB anonymous, 15.8 MiB resident with shared libraries; 2 threads |

## A wrong guess

`tail` first took an ejection only from the notice stored in the spool. A receiver whose storage has failed cannot store
that notice, so its reader would have waited forever. An idle `tail` now also asks the daemon, once a second.
