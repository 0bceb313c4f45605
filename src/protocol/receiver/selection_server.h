#pragma once

#include "protocol/pull/pull_server.h"

namespace treecast {

/// Serves a delivered version under another announcement or roster than the one that its transfer runs under. A member
/// index has a meaning only within one roster, so each needs its own server. Neither fetches nor offers the version.
class SelectionServer {
 public:
  /// `replica` may be replaced between calls.
  SelectionServer(TransferContext context, const std::unique_ptr<Replica>& replica, TimePoint now);
  SelectionServer(const SelectionServer&) = delete;
  SelectionServer& operator=(const SelectionServer&) = delete;

  void handle_query(const HoldingsQuery& query, MemberIndex origin, TimePoint now);
  /// Returns false once no member uses the server.
  bool poll(PollTimer& timer);

  SessionKey get_key() const { return context_.get_key(); }

 private:
  const TransferContext context_;
  const std::unique_ptr<Replica>& replica_;
  PullServer server_;
  TimePoint request_time_;
};

}  // namespace treecast
