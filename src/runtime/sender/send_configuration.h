#pragma once

#include "crypto/keys.h"
#include "net/endpoint.h"
#include "protocol/sender/sender_policy.h"
#include "treecast/sender.h"

namespace treecast {

struct LeaderRun;

/// SenderOptions after validation, with files read and defaults resolved.
struct SendConfiguration {
  /// These precede the name lookups, so that commands are ordered by their start.
  TimePoint start_time;
  std::chrono::system_clock::time_point start_wall_time;
  bool is_input_reopened = false;  ///< See SendInput::needs_reopening().
  SenderKey key;
  std::vector<ScopedKey> scoped_earlier_keys;  ///< Those of the key file's other lines.
  std::vector<PublicKey> earlier_keys;         ///< Of those, the valid ones for the run's name. See apply_key_scopes().
  std::shared_ptr<const Topology> topology;    ///< Of the selected members.
  std::shared_ptr<const Topology> whole_topology;  ///< The same without --only.
  std::vector<std::optional<Rate>> ingress_rates;  ///< By the site of whole_topology.
  EndpointOptions endpoint;
  std::optional<Address> metrics_address;
  Announcement announcement;  ///< Lacks the transfer, the generation and the port of sender_address.
  SenderPolicy policy;        ///< Lacks absent_member_names.
  bool ejects_absent_members_early = false;
  bool is_address_from_route = false;  ///< --listen does not fix the IP address.
  std::filesystem::path state_directory;
  std::filesystem::path report_file;  ///< Empty for none.
  LeaderRun* leader_run = nullptr;    ///< Set with --standby.
};

/// Blocks, and changes nothing. Throws UsageError, or Error if there is no route to the roster.
SendConfiguration resolve_send_configuration(const SenderOptions& options);
/// Returns `configuration` with today's topologies, policy and rates. Blocks, and throws UsageError.
SendConfiguration reload_send_roster(const SenderOptions& options, SendConfiguration configuration);
/// True if a reload from `previous` to `next` changes a rate that the announcement carries.
bool has_other_rates(const SendConfiguration& previous, const SendConfiguration& next);
/// Sets the rates of `announcement`, for a run with the members of `topology`.
void announce_rates(const SendConfiguration& configuration, const Topology& topology, Announcement& announcement);

/// Returns the address that replaces `address`, with the same port, once this host has lost it and has another.
std::optional<Address> find_new_sender_address(const SendConfiguration& configuration, const Address& address);
/// Sets the topologies and the policy. Requires configuration.announcement.
void apply_roster(const SenderOptions& options, Roster roster, SendConfiguration& configuration);

}  // namespace treecast
