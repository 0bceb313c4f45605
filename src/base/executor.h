#pragma once

#include <functional>

namespace treecast {

/// A queue for blocking work: worker threads in production, virtual time in the simulator.
class Executor {
 public:
  virtual ~Executor() = default;

  /// Runs `work` off the event loop, after all earlier work of this executor, and then `completion` on the event
  /// loop, in the same order. The event loop polls the protocol after each batch of completions.
  /// Call on the event loop only. Neither function may throw. At shutdown, pending functions are destroyed unrun.
  virtual void submit(std::function<void()> work, std::function<void()> completion) = 0;
};

/// The worker queues of one process, shared by all its transfers. A job should take milliseconds, not seconds.
struct Executors {
  Executor& hash;        ///< Chunk digests and signatures.
  Executor& write;       ///< Writes at a receiver; whole-file digests at a dataset's sender.
  Executor& sync;        ///< fsync and checkpoints.
  Executor& read;        ///< Reads for sending.
  Executor& background;  ///< Re-verification, clean-up and status files.
  Executor& stream;      ///< Stream verification and writes, which must not queue behind a dataset's.
  /// Unlike the others, runs jobs concurrently and completes them in any order. Adds threads only while jobs wait.
  Executor& pool;
};

}  // namespace treecast
