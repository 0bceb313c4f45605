#pragma once

#include <deque>

#include "protocol/rate/pacer.h"

namespace treecast {

/// Holds the sum of the sender's connections just below what its own uplink carries, while that uplink is the limit.
///
/// Connections that compete for a link share it unevenly. A stripe that gets less than its share idles its heads, and
/// where all uploads are full, that time is lost. Below the link's rate, each connection carries what it is given.
/// This holds back no member, since none can be faster than the sender.
class UplinkPacer {
 public:
  struct Sample {
    uint64_t delivered_size = 0;
    /// Most connections still had bytes of a record to deliver whenever they were given the next.
    bool is_congested = false;
  };

  /// True if add_sample() should be called.
  bool is_sample_due(TimePoint now) const;
  /// `sample` covers the time since the previous call.
  void add_sample(const Sample& sample, TimePoint now);

  TimePoint get_ready_time() const { return state_ == State::kUnlimited ? kInfinitePast : pacer_.get_ready_time(); }
  uint64_t get_record_size() const;
  void record_transmission(uint64_t size, TimePoint now);
  void record_idle() { pacer_.record_idle(); }

 private:
  enum class State : uint8_t {
    kUnlimited,
    kDraining,  ///< Well below capacity_, until the congestion has ended.
    kProbing,   ///< Starts just below capacity_, and then leaves it.
  };

  Rate estimate_capacity() const;
  void enter_state(State state, TimePoint now);

  State state_ = State::kUnlimited;
  TimePoint state_time_ = kInfinitePast;
  TimePoint retry_time_ = kInfinitePast;
  uint32_t failure_count_ = 0;  ///< Of consecutive drains that did not end the congestion.
  uint32_t congested_count_ = 0;
  TimePoint sample_time_ = kInfinitePast;
  uint64_t sent_size_ = 0;  ///< Since sample_time_.
  std::deque<Rate> rates_;  ///< Of the latest samples.
  Rate capacity_;
  Rate rate_;
  Pacer pacer_;
};

}  // namespace treecast
