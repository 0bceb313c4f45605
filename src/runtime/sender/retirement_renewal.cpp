#include "runtime/sender/retirement_renewal.h"

#include <fmt/format.h>

#include "runtime/log.h"
#include "runtime/sender/send_archive.h"
#include "runtime/sender/stored_roster.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// For all datasets together.
constexpr Duration kRenewalTimeout = 10s;

}  // namespace

void RetirementRenewal::renew_all(const Path& own_directory) {
  const TimePoint deadline = TimePoint::clock::now() + kRenewalTimeout;
  const Path parent_directory = configuration_.state_directory / "datasets";
  for (const std::string& name : get_posix_file_system().list_directory(parent_directory)) {
    try {
      if (parent_directory / name == own_directory) continue;
      const std::optional<StoredSenderRecord> record = load_sender_record(parent_directory / name);
      if (record && record->key != signer_.get_public_key() && record->state.find_retirement() &&
          record->state.announcements.empty() && shares_member(*record, configuration_.whole_topology->roster)) {
        renew_dataset(name, deadline);
      }
    } catch (const Error& error) {
      write_log(LogSeverity::kWarning,
                fmt::format("{}: cannot sign a retirement with the current key: {}", name, error.what()));
    }
  }
}

void RetirementRenewal::renew_dataset(const std::string& name, TimePoint deadline) {
  SendArchive archive(configuration_.state_directory, TransferKind::kDataset, name);
  const Signed<Decision>* retirement = archive.get_record().state.find_retirement();
  if (retirement == nullptr) return;
  // Only a member that holds the retirement proves that it was not of another fleet with the same names and addresses.
  const auto holds_retirement = [&](const Vote& vote) {
    const DesiredState* record = runner_.get_quorum().get_record().find_merged_record(vote.state);
    const Signed<Decision>* held = record ? record->find_retirement() : nullptr;
    return held && held->signature == retirement->signature;
  };
  const auto has_holder = [&] { return !runner_.get_quorum().find_voters(holds_retirement).empty(); };
  const auto is_read = [&](TimePoint now) { return has_holder() || runner_.get_quorum().has_read_majority(now); };
  if (!runner_.run_quorum({{TransferKind::kDataset, name}}, /*is_forced=*/false, deadline, is_read))
    throw Error("no majority has answered");
  if (!has_holder()) return;
  const auto is_stored = [&](TimePoint) {
    return runner_.get_quorum().is_majority(runner_.get_quorum().find_voters(&Vote::is_durable));
  };
  if (!runner_.run_quorum(archive.get_record(), /*is_forced=*/false, deadline, is_stored))
    throw Error("no majority has stored it");
  archive.save_desired_state(runner_.get_quorum().get_record().build_stored_record());
}

}  // namespace treecast
