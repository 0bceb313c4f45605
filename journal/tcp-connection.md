# Connections over kernel TCP

A head that relayed by UDP opened, buffered, paced and sealed every packet on its event loop, and stopped at 6 Gbit/s.
A prototype over TCP had reached 20. The pull engine needs only ordered records, so TCP became its second transport.

Unless stated, the figures are from `bench/micro/tcp_relay.sh`: a source, a head and a leaf in network namespaces, with 4 vCPUs each of a
shared AMD EPYC virtual machine, 8 connections, a window of 32 MiB, MTU 1,500 with offloads, and no hashing or storing. Compilers kept
the other 20 vCPUs busy, and the same build varied by a third between series. Compare only within a table. Costs are CPU s/GB.

## Handshake and keys

The handshake is exactly `Noise_NNpsk0_25519_AESGCM_SHA256`, and a test compares it with the Python library dissononce. TLS 1.3 with
a pre-shared key would have served TCP, but not datagrams or the simulator, and OpenSSL's 16 KiB records cannot be sealed from scattered
frames or opened into one buffer. I did not measure it.

Noise changes keys by a chain, which needs ordered delivery. Here a message's number selects its key, so both transports share one cipher.

Both handshake messages are padded to a full packet. Without that, a path that silently drops large packets would connect and then
stall. With it, the peer gets a datagram connection, which probes its packet size.

## Congestion control

Two hosts of the test bed, three runs each, in Mbit/s, start-up included:

| Path | Connections | BBR | CUBIC |
| --- | --- | --- | --- |
| 100 Mbit/s, 80 ms, 2% loss | 1 | 75 to 76 | 1 |
| The same | 8 | 78 to 80 | 7 to 9 |
| 100 Mbit/s, 80 ms, no loss | 8 | 88 | 77 to 87 |
| 1 Gbit/s, no delay, 1% loss | 8 | 945 to 947 | 922 to 943 |
| 1 Gbit/s, no delay, 5% loss | 8 | 905 to 908 | 433 to 744 |
| Unshaped chain, records of 256 KiB, two runs | 8 | 17,000 to 17,200 | 17,700 to 18,100 |
| The same with 1 MiB | 8 | 16,500 to 17,500 | 19,900 to 21,500 |

BBR's pacing timer costs a source 0.1 to 0.3 s/GB on an unshaped link. It is chosen anyway, because one lossy link would otherwise
decide the time of a push. An unprivileged process gets BBR only if the module is loaded and listed in
`net.ipv4.tcp_allowed_congestion_control`. Otherwise it keeps the system's default, and a long lossy link is then far faster by datagrams.
That case is not detected yet. Competition with other TCP flows was not measured.

In 4 of the 24 lossy runs, the source never learned that the leaf had finished, probably because every close was a reset, which is not retransmitted.
A connection without unsent bytes now ends with a FIN.

## Threads

My first design ran every connection on a worker thread. That is wrong at ordinary rates, because each record then wakes two threads:

| Head, BBR, one run each | On the event loop | On three threads |
| --- | --- | --- |
| 80 Mbit/s | 1.93 | 2.66 |
| 800 Mbit/s | 1.58 | 2.59 |
| Unshaped | 0.88, at 8.9 Gbit/s | 1.39, at 17.0 Gbit/s |

Connections therefore start on the event loop, and move to threads once their sum exceeds 400 MB/s. They never move back.

## The kernel's queue

The send queue holds 32 ms at the kernel's measured delivery rate, so a slow path commits few bytes that cannot be withdrawn. I expected
a longer queue in the kernel to save wake-ups. It saved none, and cost cache misses. With records of 1 MiB, two runs each:

| `TCP_NOTSENT_LOWAT` | Gbit/s | Head |
| --- | --- | --- |
| 128 KiB | 19.4, 21.8 | 1.15, 1.07 |
| 512 KiB | 19.0, 19.9 | 1.22, 1.16 |
| 2 MiB | 17.4, 18.7 | 1.30, 1.27 |

With records of 256 KiB the three did not differ. The limit is now at most 256 KiB. The gains of `SO_RCVLOWAT`, of the lower
retransmission timeout and of the larger buffers were not measured by themselves.

## Result

Three runs of the final code, in the most heavily loaded series:

| Case | Gbit/s | Source | Head | Leaf |
| --- | --- | --- | --- | --- |
| Records of 1 MiB | 13.9 to 17.7 | 0.89 to 0.94 | 1.27 to 1.31 | 0.45 to 0.49 |
| Records of 256 KiB | 13.0 to 15.9 | 0.98 to 1.05 | 1.43 to 1.57 | 0.57 to 0.63 |
| Shaped to 800 Mbit/s | 0.74 to 0.76 | 0.73 to 0.99 | 1.25 to 1.91 | 0.63 to 1.04 |
| Shaped to 80 Mbit/s | 0.072 | 1.55 to 1.76 | 1.70 to 2.19 | 0.96 to 1.11 |

By the medians, a byte at 80 Mbit/s costs a head 1.2 times as much as at 800, a leaf 1.4 times and a source 1.8 times. On veth the
source also pays for the shaper's timer and the receiver's softirq.

The head misses the prototype's cost, which was about 0.7 without hashing. In a profile, 18% of its busy time was the kernel's copy
to user space, 12% the kernel's zeroing of new socket pages, 13% sealing, 7% opening, and 17% wake-ups and locks. The prototype
forwards a record while it is still in the CPU's cache; this head holds a window of 32 MiB, as the pull engine does.
`MSG_ZEROCOPY` would avoid the zeroing and the copy on a real NIC, and cannot be judged on veth.
