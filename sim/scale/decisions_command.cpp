#include "sim/scale/decisions_command.h"

#include <CLI/CLI.hpp>
#include <iostream>

#include "protocol/sender/withdrawal_session.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

/// `revoke` from a sender without state.
struct RevokingSender final : Process {
  RevokingSender(Node& node, Cluster& cluster, const SenderPolicy& policy)
      : quorum(node.get_environment(), {{{.name = "simulated"}}, cluster.get_topology(), cluster.get_signer()}),
        session(node.get_environment(), {"0", 1, policy, cluster.get_topology(), cluster.get_signer(), quorum, true},
                node.get_local_time()) {}

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override {
    session.handle_message(message, source_address, now);
  }
  TimePoint poll(TimePoint now) override { return session.poll(now); }

  RosterQuorum quorum;
  WithdrawalSession session;
};

/// Runs `operation` to its verdict, and returns how many members confirmed it and when the last one did.
Json time_operation(Cluster& cluster, const SenderOperation& operation, Duration time_limit) {
  const TimePoint start_time = cluster.get_sender().get_local_time();
  while (!operation.is_finished() && cluster.get_time() < TimePoint(time_limit)) {
    cluster.get_scheduler().run_until(cluster.get_time() + 10ms);
  }
  size_t confirmed_count = 0;
  TimePoint last_time = start_time;
  for (const MemberRecord& member : operation.get_members()) {
    confirmed_count += member.published_time.has_value();
    last_time = std::max(last_time, member.published_time.value_or(start_time));
  }
  return {{"is_delivered", operation.get_verdict() && operation.get_verdict()->is_delivered},
          {"confirmed_members", confirmed_count},
          {"last_confirmation_s", to_seconds(last_time - start_time)}};
}

}  // namespace

void add_decisions_command(CLI::App& application, int& exit_code) {
  CLI::App& command =
      *application.add_subcommand("decisions", "Simulate a push, a rollback and a revocation; print JSON");
  const auto scenario = std::make_shared<Scenario>();
  add_scenario_options(command, *scenario);
  command.callback([&exit_code, scenario] {
    VirtualTransfer transfer(scenario->transfer);
    run_scenario(*scenario, transfer);
    Node& node = transfer.cluster.get_sender();
    Json result;
    node.kill();
    transfer.options.sender.announcement.is_label_reused = true;
    transfer.start_node(node.get_index());
    result["rollback"] = time_operation(transfer.cluster, transfer.get_sender()->get_session(), scenario->time_limit);
    node.kill();
    const auto& sender = node.start<RevokingSender>(transfer.cluster, transfer.options.sender.policy);
    result["revocation"] = time_operation(transfer.cluster, sender.session, scenario->time_limit);
    std::cout << result.dump(2) + "\n";
    exit_code = result["rollback"]["is_delivered"] == true && result["revocation"]["is_delivered"] == true ? 0 : 1;
  });
}

}  // namespace treecast::sim
