# A packet with a wrong UDP checksum makes a receiver drop further packets of the group

- **Status:** fixed
- **Found by:** a check of assumptions about the kernel, by a model
- **Symptom:** With 1% of a 100 MB multicast push corrupted before one receiver, 692 checksum errors caused 598 buffer overflows there.
  With the fix, 717 caused none. Each is one run, in network namespaces at 200 Mbit/s; the push took 4.6 s and 4.7 s.
- **Cause:** `GroupSockets` took every rise of the socket's drop counter for an overflow, and admitted nothing until the queue was empty. The kernel
  also counts wrong checksums and filtered packets there.
- **Fix:** A drop counts as an overflow only if the queue is more than half full. A tighter bound would miss overflows, because the kernel frees the
  memory of read datagrams in steps of up to a quarter of the buffer.
- **Cost:** None
- **Test:** `GroupSocketsTest.DropWithoutAnOverflowLosesNoOtherDatagram`
