#include "runtime/sender/retirement_renewal.h"

#include <fmt/format.h>

#include "runtime/log.h"
#include "runtime/node/neighbour_budget.h"
#include "runtime/sender/send_archive.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// For all datasets together.
constexpr Duration kRenewalTimeout = 10s;

/// False if the state directory has sent the dataset to another fleet.
bool shares_member(const StoredSenderRecord& record, const Roster& roster) {
  return std::ranges::any_of(record.encoded_rosters, [&](const Bytes& bytes) {
    return std::ranges::any_of(decode_roster(bytes).value_or(Roster{}).members,
                               [&](const Member& member) { return roster.find_member(member.name).has_value(); });
  });
}

}  // namespace

void RetirementRenewal::renew_all(const Path& own_directory, const StopEvent& stop_event) {
  const TimePoint deadline = TimePoint::clock::now() + kRenewalTimeout;
  const Path parent_directory = configuration_.state_directory / "datasets";
  for (const std::string& name : get_posix_file_system().list_directory(parent_directory)) {
    try {
      if (parent_directory / name == own_directory) continue;
      const std::optional<StoredSenderRecord> record = load_sender_record(parent_directory / name);
      if (record && record->key != signer_.get_public_key() && record->state.find_retirement() &&
          record->state.announcements.empty() && shares_member(*record, configuration_.whole_topology->roster)) {
        renew_dataset(name, deadline, stop_event);
      }
    } catch (const Error& error) {
      write_log(LogSeverity::kWarning,
                fmt::format("{}: cannot sign a retirement with the current key: {}", name, error.what()));
    }
    quorum_.reset();
  }
}

bool RetirementRenewal::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (quorum_) quorum_->handle_message(message, source_address, now);
  return quorum_.has_value();
}

void RetirementRenewal::renew_dataset(const std::string& name, TimePoint deadline, const StopEvent& stop_event) {
  SendArchive archive(configuration_.state_directory, TransferKind::kDataset, name);
  quorum_.emplace(
      runtime_.get_environment(),
      RosterQuorum::Inputs{archive.get_record(), configuration_.whole_topology, signer_, configuration_.earlier_keys,
                           /*is_forced=*/false, configuration_.announcement.dscp, find_neighbour_budget});
  quorum_->start_vote("", nullptr);
  bool is_stored = false;
  runtime_.run_until(stop_event, [&](TimePoint now) {
    PollTimer timer(now);
    quorum_->poll(timer);
    is_stored = quorum_->is_majority(quorum_->find_voters(&Vote::is_durable));
    return is_stored || timer.is_due(deadline) ? std::nullopt : std::optional(timer.get_next_deadline());
  });
  if (!is_stored)
    throw Error(quorum_->describe_shortfall(quorum_->find_voters(&Vote::is_durable), "the new signature"));
  archive.save_desired_state(quorum_->get_record().build_stored_record());
}

}  // namespace treecast
