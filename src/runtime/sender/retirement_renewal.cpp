#include "runtime/sender/retirement_renewal.h"

#include <fmt/format.h>

#include "protocol/state/retirement_survey.h"
#include "runtime/log.h"
#include "runtime/sender/send_archive.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr Duration kSurveyTimeout = 2s;
/// For all datasets together.
constexpr Duration kRenewalTimeout = 10s;

std::string extract_dataset_name(const Decision& retirement) {
  return retirement.slot_name.substr(retirement.slot_name.find('-') + 1);
}

void log_failure(const std::string& name, const Error& error) {
  write_log(LogSeverity::kWarning,
            fmt::format("{}: cannot sign a retirement with the current key: {}", name, error.what()));
}

}  // namespace

void RetirementRenewal::renew_all(const Path& own_directory) {
  const std::map<Signature, std::string> stored_names = list_stored_retirements(own_directory);
  if (stored_names.empty() && configuration_.scoped_earlier_keys.empty()) return;
  deadline_ = TimePoint::clock::now() + kRenewalTimeout;
  RetirementSurvey survey(exchange_.get_environment(), configuration_.whole_topology->roster, signer_.get_public_key(),
                          configuration_.announcement.dscp);
  if (!exchange_.run_session(survey, TimePoint::clock::now() + kSurveyTimeout)) return;
  const Verifier earlier_verifier = Verifier::create_scoped(configuration_.scoped_earlier_keys);
  for (const auto& [signature, entry] : survey.get_entries()) {
    const Signed<Decision>& retirement = entry.retirement;
    const std::string name = extract_dataset_name(retirement.value);
    if (!configuration_.key.scope.contains(name)) continue;
    // The versions of release 0.2.0 have no generation, so a member that missed a later push must not decide alone.
    const bool is_latest = retirement.format == SignedFormat::kTagged || survey.is_majority(entry.holder_count);
    try {
      if (stored_names.contains(signature)) {
        renew_stored_retirement(stored_names.at(signature));
      } else if (is_latest && retirement.value.kind == DecisionKind::kRetirement &&
                 retirement.verify(earlier_verifier.with_name(name))) {
        renew_reported_retirement(retirement.value);
      }
    } catch (const Error& error) {
      log_failure(retirement.value.slot_name, error);
    }
  }
}

std::map<Signature, std::string> RetirementRenewal::list_stored_retirements(const Path& own_directory) const {
  std::map<Signature, std::string> names;
  const Path parent_directory = configuration_.state_directory / "datasets";
  for (const std::string& name : get_posix_file_system().list_directory(parent_directory)) {
    try {
      if (parent_directory / name == own_directory || !configuration_.key.scope.contains(name)) continue;
      const std::optional<StoredSenderRecord> record = load_sender_record(parent_directory / name);
      if (!record || record->key == signer_.get_public_key() || !record->state.announcements.empty()) continue;
      if (const Signed<Decision>* retirement = record->state.find_retirement()) names[retirement->signature] = name;
    } catch (const Error& error) {
      log_failure(name, error);
    }
  }
  return names;
}

void RetirementRenewal::renew_stored_retirement(const std::string& name) {
  SendArchive archive(configuration_.state_directory, TransferKind::kDataset, name);
  write_record(archive.get_record());
  archive.save_desired_state(runner_.get_quorum().get_record().build_stored_record());
}

// The next generation makes members replace the earlier copy.
void RetirementRenewal::renew_reported_retirement(Decision retirement) {
  ++retirement.generation;
  const std::string name = extract_dataset_name(retirement);
  write_record({.state = {.name = name, .decisions = {Signed<Decision>::create(retirement, signer_)}},
                .key = signer_.get_public_key()});
}

void RetirementRenewal::write_record(const StoredSenderRecord& record) {
  const auto is_stored = [this](TimePoint) {
    const RosterQuorum& quorum = runner_.get_quorum();
    return quorum.is_majority(quorum.find_voters(&Vote::is_durable));
  };
  if (!runner_.run_quorum(record, QuorumRunner::Mode::kWrite, deadline_, is_stored))
    throw Error("no majority has stored it");
}

}  // namespace treecast
