"""Usage: mpirun ... python3 -m bench.mpi_broadcast TRIGGER_FIFO SOURCE COPY...

Rank 0 broadcasts SOURCE, and rank N writes the Nth COPY. A thread reads or writes blocks while others are in transit.
Rank 0 prints "ready", waits until TRIGGER_FIFO is opened and closed, and ends with "complete" and each rank's CPU time.
"""

import collections
import os
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from mpi4py import MPI

BLOCK_BYTES = 4 << 20
BUFFER_COUNT = 4


def broadcast_file(descriptor: int, size_bytes: int, is_source: bool) -> None:
    buffers = [memoryview(bytearray(BLOCK_BYTES)) for _ in range(BUFFER_COUNT)]
    blocks = [
        (buffers[index % BUFFER_COUNT][:size_bytes - offset], offset)
        for index, offset in enumerate(range(0, size_bytes, BLOCK_BYTES))
    ]
    pending: collections.deque[Future[int]] = collections.deque()
    with ThreadPoolExecutor(1) as file_thread:
        if is_source:
            reads = (file_thread.submit(os.preadv, descriptor, [block], offset) for block, offset in blocks)
            pending.extend(next(reads) for _ in blocks[:BUFFER_COUNT])
        for block, offset in blocks:
            if is_source or len(pending) == BUFFER_COUNT:
                pending.popleft().result()
            MPI.COMM_WORLD.Bcast(block)
            if not is_source:
                pending.append(file_thread.submit(os.pwrite, descriptor, block, offset))
            elif read := next(reads, None):
                pending.append(read)
    for future in pending:
        future.result()


def main() -> None:
    trigger_path, *paths = map(Path, sys.argv[1:])
    rank = MPI.COMM_WORLD.Get_rank()
    descriptor = os.open(paths[rank], os.O_WRONLY | os.O_CREAT if rank else os.O_RDONLY, 0o644)
    MPI.COMM_WORLD.Barrier()
    if rank == 0:
        print("ready", flush=True)
        trigger_path.read_bytes()
    size_bytes = MPI.COMM_WORLD.bcast(os.fstat(descriptor).st_size)
    start_cpu_seconds = time.process_time()
    broadcast_file(descriptor, size_bytes, is_source=rank == 0)
    os.fsync(descriptor)
    if cpu_seconds := MPI.COMM_WORLD.gather(time.process_time() - start_cpu_seconds):
        print("complete", *cpu_seconds, flush=True)


if __name__ == "__main__":
    main()
