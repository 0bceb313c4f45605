#pragma once

#include <gtest/gtest.h>

#include "pull_traffic.h"
#include "sim/core/roster_subset.h"
#include "sim/fuzz/command_process.h"
#include "sim/fuzz/fleet_operator.h"
#include "storage/dataset/state_file.h"

namespace treecast::sim {

class Operator : public testing::Test {
 protected:
  static constexpr NodeSet kAllNodes = 0b111;

  static Command create_send(uint32_t number, std::optional<NodeSet> selection = std::nullopt) {
    return {CommandKind::kSend, fmt::format("v{}", number), true, number, kAllNodes, selection};
  }
  static Command create_rollback(std::string label, std::optional<NodeSet> selection = std::nullopt) {
    return {.kind = CommandKind::kRollback, .label = std::move(label), .roster = kAllNodes, .selection = selection};
  }
  void deliver_command(const Command& command, size_t host = 0) {
    fleet.start_command(host, command);
    fleet.run_until_exit(host);
    ASSERT_TRUE(fleet.get_result(host).is_delivered) << fleet.get_result(host).failure;
  }
  /// Until `end_time`, the log of the transfer that was offered last reaches only member 0.
  void restrict_data_to_first_member(TimePoint end_time) {
    fleet.get_world().add_send_filter(
        [this, end_time, id = TransferId{0}, tag = uint32_t{0}](const Transmission& transmission) mutable {
          const auto* offer = std::get_if<Message>(&transmission.content)
                                  ? std::get_if<Offer>(&std::get<Message>(transmission.content).body)
                                  : nullptr;
          if (offer) {
            id = offer->announcement.value.transfer.id;
            tag = offer->announcement.value.get_data_tag();
          }
          const auto* data = std::get_if<DataRun>(&transmission.content);
          const bool is_restricted =
              data ? data->header.transfer_tag == tag : is_pull_reply(transmission) && transmission.channel_id == id;
          return !is_restricted || fleet.get_world().get_time() > end_time ||
                 (transmission.scope == Destination::Scope::kUnicast && transmission.destination == 0);
        });
  }
  /// Delivers `command` to member 0 alone. The others vote but get no data and no retirement, and then stop.
  /// A retirement therefore fails, although it takes effect.
  void deliver_to_first_member(const Command& command, size_t host = 0) {
    const TimePoint end_time = fleet.get_world().get_time() + 4s;  // After the others have stopped.
    restrict_data_to_first_member(end_time);
    drop_messages([this, command, end_time](const Message& message, const Transmission& transmission) {
      return !command.is_publication() && std::holds_alternative<StateOffer>(message.body) &&
             transmission.destination != 0 && fleet.get_world().get_time() <= end_time &&
             (has_stored_proposal(1) || has_stored_proposal(2));
    });
    fleet.start_command(host, command);
    fleet.run_for(3s);
    fleet.set_running_nodes(0b001);
    fleet.run_until_exit(host);
    const CommandResult& result = fleet.get_result(host);
    ASSERT_TRUE(command.is_publication() ? result.is_delivered
                                         : result.failure.starts_with("too few members have stored the entry"))
        << result.failure;
    ASSERT_EQ(fleet.get_result(host).confirmed_nodes, NodeSet(0b001));
  }
  /// `retire` writes its entry only after a majority has stored its proposal.
  bool has_stored_proposal(NodeIndex node) {
    const auto record = load_state_file(fleet.get_world().get_receiver(node).file_system, kDataDirectory,
                                        TransferIdentity{.name = kDatasetName}.get_slot_name());
    return record && !record->revocation_proposals.empty();
  }
  /// Drops the messages that satisfy `predicate`, until the test ends.
  void drop_messages(std::function<bool(const Message&, const Transmission&)> predicate) {
    fleet.get_world().add_send_filter([predicate = std::move(predicate)](const Transmission& transmission) {
      const auto* message = std::get_if<Message>(&transmission.content);
      return message == nullptr || !predicate(*message, transmission);
    });
  }
  /// Keeps verdicts and other members' records from `node` while `drops_verdicts` is set.
  void drop_verdicts_to(NodeIndex node) {
    drop_messages([this, node](const Message& message, const Transmission& transmission) {
      const auto* offer = std::get_if<Offer>(&message.body);
      return drops_verdicts && transmission.destination == node &&
             (offer ? offer->announcement.value.phase == TransferPhase::kConcluded
                    : std::holds_alternative<StateOffer>(message.body));
    });
  }
  Digest compute_roster_digest(const RangeSet& omitted_nodes) {
    return ObjectReference::compute(
               build_subset_topology(fleet.get_world().get_cluster(), omitted_nodes)->encoded_roster)
        .digest;
  }

  bool drops_verdicts = true;
  FleetOperator fleet{{.cluster = {.receiver_count = 3}, .policy = {.eject_after = 20s}, .dataset_size = 10'000}};
};

}  // namespace treecast::sim
