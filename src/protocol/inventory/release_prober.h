#pragma once

#include <functional>
#include <map>

#include "protocol/polling/fleet_poller.h"
#include "protocol/sender/sender_status.h"
#include "topology/plan.h"
#include "wire/inventory.h"

namespace treecast {

/// Finds the members that a sender does not hear because their release has another wire version. It asks each silent
/// member through the inventory exchange, which all releases answer.
class ReleaseProber {
 public:
  struct Inputs {
    Duration min_silence{};  ///< Also the least time between two rounds of requests.
    std::function<uint64_t()> generate_random;
    std::function<NeighbourBudget(const Roster&)> find_neighbour_budget;
    std::function<void(const InventoryMessage&, const Address&)> send_request;
    std::function<void(const std::string&)> log_warning;
  };

  explicit ReleaseProber(Inputs inputs) : inputs_(std::move(inputs)) {}

  /// `records` are those of the members of `topology`. Returns the next deadline.
  TimePoint poll(const std::shared_ptr<const Topology>& topology, std::span<const MemberRecord> records, TimePoint now);
  void handle_message(const InventoryMessage& message, TimePoint now);

  std::optional<std::string> find_incompatible_release(const Address& address) const;
  /// Counts the incompatible members of the latest roster and names one. Returns nullopt if there is none.
  std::optional<std::string> describe_incompatible_members() const;

 private:
  struct Answer {
    std::optional<std::string> incompatible_release;
    TimePoint time;
  };
  struct Round {
    uint64_t query_id = 0;
    std::vector<MemberIndex> members;  ///< By the index that `poller` uses.
    FleetPoller poller;
  };

  void start_round(std::span<const MemberRecord> records, TimePoint now);
  NeighbourBudget select_budget(const std::vector<MemberIndex>& members);

  Inputs inputs_;
  std::shared_ptr<const Topology> topology_;
  std::optional<NeighbourBudget> budget_;  ///< Of topology_.
  std::optional<Round> round_;
  TimePoint round_time_;               ///< The earliest start of the next round.
  std::map<Address, Answer> answers_;  ///< Each holds until its member reports.
  std::set<std::string> logged_releases_;
};

}  // namespace treecast
