#pragma once

#include "protocol/pull/credit.h"
#include "protocol/pull/missing_bytes.h"
#include "protocol/rate/pacer.h"
#include "protocol/receiver/receive_window.h"
#include "wire/pull_records.h"

namespace treecast {

/// Requests a replica's missing bytes on one connection, whose other end is a PullClient.
class LogFetcher {
 public:
  /// Extends the reuse map of `context`.
  LogFetcher(TransferContext& context, Replica& replica)
      : context_(context),
        replica_(replica),
        missing_(context, replica),
        window_(replica, context.reuse_map, context.get_announcement().run_size) {}

  /// Voids the requests on the previous connection. `connection` may be null.
  void replace_connection(std::unique_ptr<Connection> connection);
  /// Drops a connection that has closed or delivered an invalid record.
  void poll(PollTimer& timer);

  bool is_connected() const { return connection_ != nullptr; }
  Offset get_needed_offset() const { return missing_.find_first({0, kMaxOffset}).begin; }
  bool is_requested(Offset offset) const { return requested_.contains_value(offset); }
  Rate get_rate() const { return rate_; }

 private:
  /// Returns false for an invalid record.
  bool handle_record(const Record& record, TimePoint now);
  void add_requests(Range window, PullRequest& request, PollTimer& timer);
  void sample_rate(TimePoint now);

  TransferContext& context_;
  Replica& replica_;
  MissingBytes missing_;
  ReceiveWindow window_;
  std::unique_ptr<Connection> connection_;
  RangeSet requested_;
  Credit credit_;
  Pacer pacer_;
  TimePoint request_time_ = kInfinitePast;
  Rate rate_;
  uint64_t sample_size_ = 0;
  std::optional<TimePoint> sample_time_;
};

}  // namespace treecast
