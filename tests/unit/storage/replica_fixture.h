#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "storage/dataset/catalog.h"
#include "storage/dataset/version_checker.h"
#include "storage/replica/disk_replica_store.h"
#include "support/memory_file_system.h"

namespace treecast::replica_test {

Bytes generate_bytes(size_t size, uint64_t seed);

/// A dataset in RAM. Entries must be added in manifest order.
struct Dataset {
  Manifest manifest;
  Bytes content;

  Dataset& add_file(const std::string& path, const Bytes& bytes, uint16_t mode = 0644);
  Dataset& add_directory(const std::string& path, uint16_t mode = 0755);
  Dataset& add_symlink(const std::string& path, const std::string& target);

 private:
  Dataset& add_entry(ManifestEntry entry);
};

/// About 12 kB, with every type of entry.
Dataset build_sample_dataset(uint64_t seed = 1);

/// A dataset's complete, signed log. Frames hold up to four chunks.
struct Transfer {
  explicit Transfer(Dataset source, TransferId id = 1, const std::string& version = "v1", uint32_t chunk_size = 250);

  Range get_range() const { return {0, log.size()}; }
  /// The start of the content frame with `index` > 0.
  Offset get_frame_begin(size_t index) const { return content_ranges.get_ranges().at(index - 1).end; }
  Signed<Announcement> sign_announcement(TransferPhase phase = TransferPhase::kActive) const;

  Dataset dataset;
  TransferIdentity identity;
  BindingState binding_state = BindingState::kCommitted;
  Bytes log;
  RangeSet content_ranges;
  Digest checksum{};

 private:
  void append_frames(FrameKind kind, ByteView payload, std::vector<Chunk> chunks);
};

/// Executors whose work and completions interleave in a seeded order.
class ShuffledExecutors {
 public:
  explicit ShuffledExecutors(uint64_t seed) : random_(seed) {}

  Executors get_executors() { return {queues_[0], queues_[1], queues_[2], queues_[3], queues_[4], queues_[5], pool_}; }
  /// Runs one work function or completion. Returns false if there is none.
  bool run_step();

 private:
  struct Queue : Executor {
    void submit(std::function<void()> work, std::function<void()> completion) override;

    std::deque<std::function<void()>> pending_work;
    std::deque<std::function<void()>> pending_completions;
  };

  /// Gives each job to a random one of the last three queues.
  struct Pool : Executor {
    explicit Pool(ShuffledExecutors& executors) : owner(executors) {}
    void submit(std::function<void()> work, std::function<void()> completion) override {
      owner.queues_[6 + owner.random_() % 3].submit(std::move(work), std::move(completion));
    }

    ShuffledExecutors& owner;
  };

  std::mt19937_64 random_;
  std::array<Queue, 9> queues_;
  Pool pool_{*this};
};

/// A receiver's storage and a stand-in for the protocol. Destroying it kills the process.
class Process {
 public:
  explicit Process(FileSystem& file_system, uint64_t seed = 1, const Path& data_directory = "/data");

  DiskReplicaStore& get_store() { return store_; }
  Replica& get_replica() { return *replica_; }
  const ReplicaStatus& get_status() const { return replica_->get_status(); }

  /// Runs until the replica is open. `transfer` must outlive its use.
  void open_transfer(const Transfer& transfer);
  /// Polls the store and runs one job step. Returns false if no job is pending.
  bool run_step();
  /// Runs all jobs, without advancing the time.
  void run_jobs();
  /// Runs all jobs, including those that wait for a timer.
  void run_until_idle();
  void deliver(Range range);
  /// Delivers what is missing, in shuffled packets, until the replica publishes or fails. Passes the bytes in
  /// `skipped` to Replica::skip() first. Returns the number of bytes delivered.
  uint64_t fetch_missing(const RangeSet& skipped = {});
  /// open_transfer() and fetch_missing().
  uint64_t receive(const Transfer& transfer, const RangeSet& skipped = {});
  /// Delivers the manifest and the first content frame, and then `range` at a live cursor.
  void receive_live_range(Range range, const RangeSet& skipped = {});
  /// Reads an available range as a repair head does.
  Bytes read(Range range);

  std::function<void()> step_observer;  ///< Called after each step.

 private:
  void deliver_packets(Range gap, const RangeSet& skipped);

  std::mt19937_64 random_;
  ShuffledExecutors executors_;
  DiskReplicaStore store_;
  std::unique_ptr<Replica> replica_;
  const Transfer* transfer_ = nullptr;
  TimePoint now_;
  uint64_t delivered_size_ = 0;
};

/// Expects the version to be usable and to equal the transfer's dataset, attributes included.
void expect_published(FileSystem& file_system, const Transfer& transfer, const Path& data_directory = "/data");
/// Runs all checks of a VersionChecker, and returns the distinct damaged paths, sorted.
std::vector<std::string> find_damaged_paths(FileSystem& file_system, const std::string& label,
                                            const Path& data_directory = "/data");

class ReplicaFixture : public testing::Test {
 protected:
  bool is_gate_open(const std::optional<std::string>& label = "v1") const {
    return catalog_.find_usable_version("genome", label).has_value();
  }

  const Path kVersionDirectory = "/data/datasets/genome/versions/v1";
  const Path kFrameFile = "/data/datasets/genome/logs/0000000000000001/frames";
  MemoryFileSystem file_system_;
  Catalog catalog_{file_system_, "/data"};
  Transfer transfer_{build_sample_dataset()};
};

}  // namespace treecast::replica_test
