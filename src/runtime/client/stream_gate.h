#pragma once

#include "storage/stream/stream_history.h"
#include "treecast/data_directory.h"

namespace treecast {

/// The stream's part of one wait at the job gate.
class StreamGate {
 public:
  /// Throws UsageError for an invalid `query`. With `has_timeout`, a silent sender is left to the caller's timeout.
  StreamGate(Path data_directory, StreamQuery query, bool has_timeout);

  /// Tests the stream with this `base`. Returns kPublished and the stream_offset if the gate is open, and kTimedOut or
  /// kEjected if it may still open. Throws UsageError or Error.
  WaitResult check_stream(const std::string& base);

 private:
  /// The sender's offset, as stated after start_time_.
  struct Statement {
    TransferId transfer_id = 0;
    uint64_t offset = 0;
  };

  std::optional<TransferId> select_transfer(const std::string& base, const TransferIdentity* current) const;
  /// Returns the receiver's status if it runs the transfer, and takes a new statement from it.
  std::optional<TransferStatus> query_receiver(TransferId transfer_id);
  /// Unset until the sender has stated its offset.
  std::optional<uint64_t> find_required_offset(TransferId transfer_id) const;
  /// `is_open` is false for a stream that was replaced or cancelled.
  WaitResult check_transfer(const SpoolFiles& files, bool is_open);
  WaitResult describe_missing_statement(const std::optional<TransferStatus>& status);
  void request_repair(const SpoolFiles& files);

  const Path data_directory_;
  const StreamQuery query_;
  const std::optional<TransferId> requested_id_;
  const bool has_timeout_;
  const TimePoint start_time_ = TimePoint::clock::now();
  TimePoint statement_deadline_ = kInfiniteFuture;
  std::optional<Statement> statement_;
  bool has_requested_repair_ = false;
};

}  // namespace treecast
