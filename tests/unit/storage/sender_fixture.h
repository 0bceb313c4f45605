#pragma once

#include <gmock/gmock.h>

#include "replica_fixture.h"
#include "storage/source/dataset_transfer.h"
#include "storage/stream/stream_transfer.h"
#include "treecast/error.h"

namespace treecast::sender_test {

using replica_test::generate_bytes;
using testing::HasSubstr;
using testing::Optional;
using testing::ThrowsMessage;

const Signer& get_signer();
/// Replaces the file's contents in place, creating it and its directories if necessary.
void write_file(FileSystem& file_system, const Path& path, ByteView contents);
/// Splits a log into its frames, expecting each to be valid.
std::vector<FrameHeader> verify_log(ByteView log, TransferId transfer_id);
Bytes extract_section(ByteView log, FrameKind kind);
/// The known digests of the source's files, in manifest order.
std::vector<Digest> list_file_digests(const DatasetSource& source);

/// A sender's storage and a stand-in for its event loop. Destroying it kills the process.
class SenderProcess {
 public:
  SenderProcess(FileSystem& file_system, TransferKind kind, uint64_t seed = 1);

  /// Sends "/source" by default.
  DatasetSource& open_dataset(std::optional<std::string> version = "v1", const Path& path = "/source");
  StreamSource& open_stream(std::optional<uint64_t> input_offset = std::nullopt, uint64_t buffer_size = 100'000);

  /// Advances the time by one millisecond, polls, and runs one job step. Returns false if no job is pending.
  bool run_step();
  void run_until_idle();
  /// Returns the number of bytes that the stream took before it blocked.
  size_t feed(ByteView input);
  /// Stops early if the source fails.
  Bytes read(Range range);
  /// Produces and returns the whole log.
  Bytes read_log();
  const SourceStatus& get_status() const { return source->get_status(); }

  replica_test::ShuffledExecutors executors;
  SenderStore store;
  TimePoint now;
  TransferIdentity identity;
  bool omits_file_digests = false;  ///< For open_dataset().
  bool is_resumed = false;
  std::unique_ptr<SenderSource> source;
  std::unique_ptr<MembershipJournal> journal;

 private:
  TransferRequest build_request();
  template <typename Source>
  Source& adopt_transfer(SenderTransfer<Source> transfer);

  StreamSource* stream_ = nullptr;
};

/// A receiver's storage in "/data", fed directly from a sender's source.
class ReceiverProcess {
 public:
  ReceiverProcess(FileSystem& file_system, SenderProcess& sender, uint64_t spool_size = 1'000'000);

  void run_until_idle();
  /// Copies the missing bytes of the sender's log, skipping the reusable ones first. Returns the bytes copied.
  uint64_t fetch_missing();

  replica_test::ShuffledExecutors executors{1};
  DiskReplicaStore store;
  std::unique_ptr<Replica> replica;

 private:
  SenderProcess& sender_;
  TimePoint now_;
};

}  // namespace treecast::sender_test
