#pragma once

#include "protocol/head/repair_head.h"
#include "protocol/pull/pull_server.h"

namespace treecast {

/// Serves a delivered version under another announcement or roster than the one that its transfer runs under. A member
/// index has a meaning only within one roster, so each needs its own bindings. Neither fetches nor offers the version.
class SelectionServer {
 public:
  /// `replica` may be replaced between calls.
  SelectionServer(TransferContext context, const std::unique_ptr<Replica>& replica, TimePoint now);
  SelectionServer(const SelectionServer&) = delete;
  SelectionServer& operator=(const SelectionServer&) = delete;

  /// Takes a Probe, Request, HoldingsQuery or Unbind.
  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// Returns false once no member uses the server.
  bool poll(PollTimer& timer);

  SessionKey get_key() const { return context_.get_key(); }

 private:
  std::optional<HeadState> get_head_state(const Probe& probe, TimePoint now) const;

  const TransferContext context_;
  const std::unique_ptr<Replica>& replica_;
  RepairHead head_;
  std::optional<PullServer> server_;
  TimePoint request_time_;
};

}  // namespace treecast
