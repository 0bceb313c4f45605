# The roofline of each role

## Problem

Without a rate limit, 4 receivers got 5.1 Gbit/s by multicast and 3.4 by relay, against a goal of 10. A leaf cost 2.8 CPU
seconds per GB and a head 3.8, against 0.8 and 1.2. Relaying at 1 Gbit/s with 1% loss took 1.29 T1, against 1.17.

The last figure was the benchmark's CPU allotment. The others remain, and this analysis changed no product code.

## Profile

`perf record -F 999 -g` around `bench.compare unshaped --size 1GB`, and for the last column `8x1gbit-loss1 --size 500MB`.
One run each on a 32-vCPU AMD EPYC virtual machine at a load average of about 110. Cells are CPU seconds per GB: the
median receiver, and for the fan-out daemon per GB delivered.

| Cost | Sender | Leaf | Head | Fan-out layer | Head, 1% loss, no GRO |
| --- | --- | --- | --- | --- | --- |
| AES-GCM | 0.14 | 0.15 | 0.23 | | 0.35 |
| Multi-buffer SHA-256 of chunks | 0.39 | 0.42 | 0.41 | | 0.43 |
| OpenSSL on the hash thread (signatures, serial SHA-256) | 0.09 | 0.16 | 0.15 | | 0.14 |
| SHA-256 of whole files | 0.73 | | | | |
| Chunk boundaries | 0.24 | | | | |
| `pread` or `pwrite` on tmpfs | 0.34 | 0.76 | 1.43 | | 0.77 |
| `recvmmsg` | | 0.13 | 0.12 | 0.03 | 0.97 |
| `sendmmsg` | 0.34 | 0.02 | 0.12 | 0.20 | 0.41 |
| Packet handling and its copies, in user space | 0.22 | 0.26 | 0.41 | 0.07 | 1.11 |
| Software interrupts (the virtual network) | 0.28 | 0.26 | 0.33 | 0.05 | 2.04 |
| Page faults | 0.11 | 0.86 | 1.35 | 0.02 | 0.03 |
| `epoll_wait`, and entry and exit of all system calls | 0.08 | 0.02 | 0.04 | 0.03 | 0.12 |
| Total, with smaller items | 3.15 | 3.20 | 4.81 | 0.55 | 6.73 |
| Busiest thread: the event loop | 0.99 | 1.64 | 2.55 | | 4.87 |

- The receivers' page faults are nearly all `clear_page_erms`, as the window grows. They and the head's `pwrite` are
  probably inflated here, because this machine returns free pages to its host.
- In the fan-out layer, `futex` takes another 0.15.
- With loss, `RangeSet::find_range_after` is the top function of our own, at 2%.

## Per byte and per packet

Cycles are CPU time at the nominal 2.6 GHz; the machine has no cycle counter. The measured times are from the idle
machine of docs/benchmarks.md, except the fan-out layer's. The floor adds up the profile's cryptography, chunking and
kernel copy routines; the layer's is a bare send (fanout-layer.md). Calls and wake-ups are counts of the
`raw_syscalls:sys_enter` and `sched:sched_switch` tracepoints over all threads, at 700,000 packets per GB.

| Role | Copies per byte | Floor: s/GB, cycles/byte | Measured | System calls per packet | Wake-ups per packet |
| --- | --- | --- | --- | --- | --- |
| Sender | 3: file to frame, to batch, to socket | 1.8, 4.8 | 3.77, 9.8 | 0.043 | 0.007 |
| Leaf | 3: socket to buffer, to window, to file | 0.8, 2.1 | 2.65, 6.9 | 0.021 | 0.003 |
| Head | 3, and 2 for each relayed byte | 1.1, 2.9 | 3.23, 8.4 | 0.037 | 0.004 |
| Fan-out layer | 2 on input, and 1 for each receiver | 0.12, 0.3 | 0.55, 1.4 | 0.029 | 0.008 |

## The remaining distance

- **CPU.** The goals of 0.8 and 1.2 s/GB equal the floor. Only 0.15 of a leaf's 0.76 in `pwrite` is the copy; the rest
  allocates and accounts 4 KiB pages. Page faults and the virtual network follow.
- **The ceiling.** The sender's event loop allows 8 Gbit/s, and its reading and whole-file hash threads (0.8 s/GB each)
  10. A leaf's write thread (0.9) allows 9. So 10 Gbit/s needs four stages to improve, not one.
- **Below the ceiling.** A push takes 1.5 s/GB on the idle machine, so no sender thread is saturated on average. The
  simulator, where CPU is free, takes 4.9 s by multicast and 4.0 s by relay for 2 GB to 4 receivers on 10 Gbit/s links
  (T1 = 1.6 s, queues of 1 MiB). Start-up overshoots, loss cuts the rate to 1.1 or 2.4 Gbit/s, and recovery takes over
  2 s. The rate controller is therefore the first thing to change. The real rate was not traced.

## Tried

An idle machine, three alternating runs each. With 32 CPUs the relay ran first, and with 12 multicast did.

| `unshaped` | Multicast, Gbit/s | Relay, Gbit/s | Leaf, s/GB | Head, s/GB |
| --- | --- | --- | --- | --- |
| 12 CPUs | 4.62 (4.57-4.77) | 3.58 (3.26-3.66) | 2.93 | 3.65 |
| 32 CPUs | 5.21 (3.86-5.31) | 3.94 (3.71-4.09) | 2.60 | 3.36 |
| 32 CPUs, tmpfs with `huge=always` | 4.87 (4.55-5.47) | 3.99 (3.98-4.14) | 2.21 | 2.99 |

- **More CPUs, kept.** 1 GB by relay in `8x1gbit-loss1` took 1.37 T1 (1.33-1.68) on 7 CPUs and 1.16 (1.14-1.17) on 12,
  with 8.9 busy. The 1 Gbit/s cases now have 10 CPUs, the 100 Mbit/s cases 8, and `unshaped` 16.
- **Huge tmpfs pages, not kept.** They save 0.4 s/GB and no time, so the write thread is not the limit.
- **The order of tools.** With the memory filled once beforehand, multicast led by about 30% in either position.
- **A wrong guess.** `imb_aes_gmac_update_256_avx_gen4` in the hash thread's profile looked like AES without VAES.
  treecast never calls GMAC. The library is stripped, and that is the nearest exported symbol, 21 kB earlier. The
  sampled instructions are `vprord` and `vpternlogd` on `zmm` registers: the AVX-512 SHA-256.

## io_uring

It was not built. It could remove `epoll_wait` and the system calls' entry and exit, but not the work inside the socket
calls. That bounds its gain at 2.6% of the sender's CPU time, 0.7% of a leaf's, 0.8% of a head's (1.8% with loss and no
GRO), and 6% of the fan-out layer's.

## Stripe count (simulated)

    treecast-sim run --receivers 32 --data-path relay --link-rate 100mbit --loss 1% --size 250MB --stripes K --seed S

| Stripes | Time / T1, seeds 1 to 3 | Busiest head's bytes / data | Control messages |
| --- | --- | --- | --- |
| 1 | 4.12 (3.23-4.34) | 4.31 | 273,000 |
| 4 | 1.10 (1.10-1.11) | 1.08 | 174,000 |
| 8 | 1.13 (1.13-1.14) | 1.08 | 216,000 |
| 16 | 1.16 (1.15-1.18) | 1.09 | 304,000 |

One tree is limited by its busiest head's link. Four stripes already balance the load, and are the fastest at this size.
The default stays 8: the stripe count also bounds a head's children, so 4 deepens a large fleet's trees, and that cost
was not measured.
