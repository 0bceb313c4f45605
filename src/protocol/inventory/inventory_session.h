#pragma once

#include <functional>

#include "protocol/polling/fleet_poller.h"
#include "wire/inventory.h"

namespace treecast {

/// Fetches every member's inventory.
class InventorySession {
 public:
  struct Inputs {
    uint64_t query_id = 0;
    std::string name;  ///< See InventoryRequest.
    size_t member_count = 0;
    size_t key_count = 1;  ///< A member's first request is retransmitted under each key in turn.
    NeighbourBudget neighbour_budget;
    std::function<void(const InventoryMessage&, size_t key_index)> send_request;
  };

  struct Result {
    std::optional<std::string> software_version;  ///< Set by any reply.
    Inventory inventory{.error = "no reply"};
  };

  explicit InventorySession(Inputs inputs);

  void handle_message(const InventoryMessage& message, size_t key_index, TimePoint now);
  /// Returns the next deadline, or nullopt when every result is final.
  std::optional<TimePoint> poll(TimePoint now);
  const Result& get_result(MemberIndex member) const { return downloads_[member].result; }

 private:
  struct Download {
    Result result;
    std::optional<size_t> key_index;
    bool needs_small_parts = false;
    uint64_t snapshot_id = 0;
    Bytes bytes;

    /// Returns true if the result is final.
    bool add_reply(const InventoryReply& reply);
  };

  Inputs inputs_;
  FleetPoller poller_;
  std::vector<Download> downloads_;
};

}  // namespace treecast
