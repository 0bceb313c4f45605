#pragma once

#include <map>

#include "protocol/timing.h"
#include "topology/roster.h"

namespace treecast {

/// A node's failure detector for one peer. Its binding and its searches feed it and share its state.
class PeerMonitor {
 public:
  void record_request(TimePoint now) { silence_.update(true, now); }
  void record_reply(TimePoint now) {
    silence_ = {};
    reply_time_ = now;
  }
  bool has_recent_reply(TimePoint now) const { return now - reply_time_ < 2 * kDormantInterval; }
  /// Time since the oldest request or probe that no reply has followed.
  Duration get_silence(TimePoint now) const { return silence_.get_duration(now); }

  /// Returns true, and records the probe, if one may be sent. The interval grows with the silence, because overload
  /// makes every node search, and their probes would sustain it.
  bool allow_probe(TimePoint now) {
    if (now - probe_time_ < std::min(get_silence(now) - kHeartbeatInterval, kDormantInterval)) return false;
    probe_time_ = now;
    record_request(now);
    return true;
  }

 private:
  ConditionTimer silence_;
  TimePoint reply_time_ = kInfinitePast;
  TimePoint probe_time_ = kInfinitePast;
};

using PeerMonitors = std::map<MemberIndex, PeerMonitor>;

}  // namespace treecast
