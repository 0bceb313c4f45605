#pragma once

#include <nlohmann/json.hpp>

#include "sim/core/stall_meter.h"
#include "sim/scale/virtual_transfer.h"

namespace treecast::sim {

using Json = nlohmann::ordered_json;

/// One line for each top-level key.
std::string format_result(const Json& result);

/// Samples a transfer while it runs, and builds the result that docs/simulator.md describes.
class Metrics {
 public:
  static constexpr Duration kSampleInterval = 100ms;

  explicit Metrics(VirtualTransfer& transfer);

  /// Call every kSampleInterval.
  void add_sample();
  /// One row of the time series.
  Json describe_progress() const;
  Json build_result() const;

 private:
  struct MemberStalls {
    StallMeter durable;
    StallMeter confirmed;
    Duration longest{};
    TimePoint longest_end_time;
  };

  struct LinkFlood {
    uint64_t offered_size = 0;  ///< At the previous sample.
    Duration duration{};
  };

  struct SiteInput {
    uint64_t offered_size = 0;       ///< At the previous sample.
    std::vector<double> rates_mbit;  ///< One per sample.
  };

  void sample_floods();
  /// Requires that `member` is started.
  Json describe_member(MemberIndex member) const;
  Json describe_verdict() const;
  Json describe_ejections() const;
  Json describe_completion(const RangeSet& excluded_nodes) const;
  Json describe_longest_stall(const RangeSet& excluded_nodes) const;
  Json describe_sender() const;
  Json describe_busiest_head() const;
  Json describe_links() const;
  Json describe_receiver_cpu() const;
  Json describe_totals() const;
  Json model_direct_feedback() const;
  double get_t1() const;
  /// Seconds until the verdict, or until now if there is none.
  double get_duration() const;
  double divide_by_content_size(uint64_t byte_count) const;

  VirtualTransfer& transfer_;
  Cluster& cluster_;
  std::vector<MemberStalls> stalls_;
  std::map<const Link*, LinkFlood> floods_;
  Duration longest_flood_{};
  std::vector<SiteInput> site_inputs_;
  uint64_t sender_packet_count_ = 0;
  std::vector<double> sender_packet_rates_;  ///< One per sample.
  uint64_t sender_message_count_ = 0;  ///< Omits the packets of connections, which come from a few direct children.
  std::vector<double> sender_message_rates_;
};

}  // namespace treecast::sim
