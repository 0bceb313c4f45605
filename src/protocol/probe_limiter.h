#pragma once

#include <map>

#include "protocol/timing.h"
#include "topology/roster.h"

namespace treecast {

/// Backs off a node's probes to each peer, over all stripes, while they stay unanswered or are answered late.
/// Without it, overload makes every stripe of every node search, and the probes sustain the overload.
class ProbeLimiter {
 public:
  /// Returns true, and records the probe, if one may be sent.
  bool allow_probe(MemberIndex node, TimePoint now) {
    Peer& peer = peers_[node];
    if (now - peer.probe_time > kMemoryTime) peer.unanswered_count = 0;
    const Duration backoff = peer.unanswered_count < 2 ? 0s : 30ms * (1 << std::min(peer.unanswered_count - 1, 5U));
    if (now - peer.probe_time < backoff && now - peer.prompt_reply_time > kPromptReplyTime) return false;
    if (peer.unanswered_count++ == 0) peer.first_probe_time = now;
    peer.probe_time = now;
    return true;
  }

  void record_reply(MemberIndex node, TimePoint now) {
    const auto peer = peers_.find(node);
    if (peer == peers_.end()) return;
    peer->second.unanswered_count = 0;
    if (now - peer->second.first_probe_time < kPromptReplyTime) peer->second.prompt_reply_time = now;
  }

 private:
  static constexpr Duration kPromptReplyTime = 250ms;
  static constexpr Duration kMemoryTime = 5s;

  struct Peer {
    uint32_t unanswered_count = 0;
    TimePoint first_probe_time = kInfinitePast;
    TimePoint probe_time = kInfinitePast;
    TimePoint prompt_reply_time = kInfinitePast;
  };

  std::map<MemberIndex, Peer> peers_;
};

}  // namespace treecast
