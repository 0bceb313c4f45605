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

/// True if a roster of `record` has a member of `roster`, at the same address.
bool shares_member(const StoredSenderRecord& record, const Roster& roster) {
  return std::ranges::any_of(record.encoded_rosters, [&](const Bytes& bytes) {
    return std::ranges::any_of(decode_roster(bytes).value_or(Roster{}).members, [&](const Member& member) {
      const auto index = roster.find_member(member.name);
      return index && roster.members[*index].address == member.address;
    });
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

bool RetirementRenewal::run_quorum(const StoredSenderRecord& record, const std::function<bool(TimePoint)>& is_done,
                                   TimePoint deadline, const StopEvent& stop_event) {
  quorum_.emplace(runtime_.get_environment(), RosterQuorum::Inputs{record,
                                                                   configuration_.whole_topology,
                                                                   signer_,
                                                                   {},
                                                                   /*is_forced=*/false,
                                                                   configuration_.announcement.dscp,
                                                                   find_neighbour_budget});
  quorum_->start_vote("", nullptr);
  bool has_succeeded = false;
  runtime_.run_until(stop_event, [&](TimePoint now) {
    PollTimer timer(now);
    quorum_->poll(timer);
    has_succeeded = is_done(now);
    return has_succeeded || timer.is_due(deadline) ? std::nullopt : std::optional(timer.get_next_deadline());
  });
  return has_succeeded;
}

void RetirementRenewal::renew_dataset(const std::string& name, TimePoint deadline, const StopEvent& stop_event) {
  SendArchive archive(configuration_.state_directory, TransferKind::kDataset, name);
  const Signed<Decision>* retirement = archive.get_record().state.find_retirement();
  if (retirement == nullptr) return;
  // Only a member that holds the retirement proves that it was not of another fleet with the same names and addresses.
  const auto holds_retirement = [&](const Vote& vote) {
    const DesiredState* record = quorum_->get_record().find_merged_record(vote.state);
    const Signed<Decision>* held = record ? record->find_retirement() : nullptr;
    return held && held->signature == retirement->signature;
  };
  const auto has_holder = [&] { return !quorum_->find_voters(holds_retirement).empty(); };
  const auto is_read = [&](TimePoint now) { return has_holder() || quorum_->has_read_majority(now); };
  if (!run_quorum({{TransferKind::kDataset, name}}, is_read, deadline, stop_event))
    throw Error("no majority has answered");
  if (!has_holder()) return;
  const auto is_stored = [&](TimePoint) { return quorum_->is_majority(quorum_->find_voters(&Vote::is_durable)); };
  if (!run_quorum(archive.get_record(), is_stored, deadline, stop_event)) throw Error("no majority has stored it");
  archive.save_desired_state(quorum_->get_record().build_stored_record());
}

}  // namespace treecast
