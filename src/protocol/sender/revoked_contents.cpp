#include "protocol/sender/revoked_contents.h"

#include "protocol/state/late_proposals.h"

namespace treecast {
namespace {

/// The authentic bindings of any label that have a checksum. A member's vote has bindings that the record has dropped.
std::vector<LabelBinding> list_bindings(const RosterQuorum& quorum) {
  std::vector<LabelBinding> bindings;
  for (const LabelEntry& entry : quorum.get_state().labels) {
    if (entry.value.checksum != Digest{}) bindings.push_back(entry.value);
  }
  const Verifier verifier(quorum.get_record().get_trusted_keys());
  for (const Vote& vote : quorum.get_votes()) {
    if (vote.binding && vote.binding->value.checksum != Digest{} && vote.binding->verify(verifier))
      bindings.push_back(vote.binding->value);
  }
  return bindings;
}

ContentHashes select_content_hashes(const std::vector<LabelBinding>& bindings, const Digest& checksum) {
  for (const LabelBinding& binding : bindings) {
    if (binding.checksum == checksum && binding.content_hashes.data != 0) return binding.content_hashes;
  }
  return {};
}

LabelBinding find_contents(const RosterQuorum& quorum, uint64_t label_hash,
                           const std::vector<LabelBinding>& unsigned_contents) {
  std::vector<LabelBinding> bindings = list_bindings(quorum);
  LabelBinding contents;
  for (const LabelBinding& binding : bindings) {
    if (binding.label_hash == label_hash &&
        std::tie(binding.state, binding.generation) >= std::tie(contents.state, contents.generation)) {
      contents = binding;
    }
  }
  for (const LabelBinding& binding : unsigned_contents) {
    if (contents.checksum == Digest{}) contents = binding;
    bindings.push_back(binding);
  }
  contents.content_hashes = select_content_hashes(bindings, contents.checksum);
  return contents;
}

uint64_t find_highest_generation(const SenderRecord& record) {
  const Announcement* fleet = record.find_fleet_version();
  uint64_t generation = fleet ? fleet->generation : 0;
  for (const auto& entry : record.get_state().announcements) generation = std::max(generation, entry.value.generation);
  for (const auto& entry : record.get_state().labels) generation = std::max(generation, entry.value.generation);
  return generation;
}

}  // namespace

ContentHashes find_content_hashes(const RosterQuorum& quorum, const Digest& checksum) {
  return select_content_hashes(list_bindings(quorum), checksum);
}

void revoke_label(RosterQuorum& quorum, const Signer& signer, const std::string& label,
                  const std::vector<LabelBinding>& unsigned_contents, uint64_t generation) {
  const DesiredState& state = quorum.get_state();
  const uint64_t label_hash = TransferIdentity{.name = state.name, .version = label}.compute_label_hash();
  const LabelBinding contents = find_contents(quorum, label_hash, unsigned_contents);
  for (const LabelEntry& entry : state.labels) {
    if (entry.label != label || !entry.is_revocation()) continue;
    if (entry.value.checksum == contents.checksum && entry.value.content_hashes.data == contents.content_hashes.data)
      return;
    generation = std::max(generation, entry.value.generation + 1);
  }
  // Members withdraw the versions of later generations that have the contents, which must spare the existing ones.
  generation = std::max(generation, find_highest_generation(quorum.get_record()));
  const LabelBinding revocation{label_hash, BindingState::kRevoked, generation, contents.checksum,
                                contents.content_hashes};
  quorum.get_record().add_entries({.labels = {{Signed<LabelBinding>::create(revocation, signer), label}}});
}

bool abandon_fleet_proposals(RosterQuorum& quorum, const Signer& signer) {
  DesiredState entries;
  for (const Signed<RevocationProposal>& entry : quorum.get_state().revocation_proposals) {
    const auto has_refused = [&](const Vote& vote) {
      const DesiredState* record = quorum.get_record().find_merged_record(vote.state);
      return record != nullptr && is_late_proposal(*record, entry.value) &&
             !record->find_missing_entries({.revocation_proposals = {entry}}).empty();
    };
    if (!is_late_proposal(quorum.get_state(), entry.value) || !quorum.is_majority(quorum.find_voters(has_refused)))
      continue;
    RevocationProposal proposal = entry.value;
    proposal.is_abandoned = true;
    entries.revocation_proposals.push_back(Signed<RevocationProposal>::create(proposal, signer));
  }
  if (!entries.empty()) quorum.get_record().add_entries(entries);
  return !entries.empty();
}

bool has_fleet_contents(const SenderRecord& record, const Digest& checksum, const ContentHashes& content_hashes) {
  const Announcement* fleet = record.find_fleet_version();
  if (!fleet || !fleet->binding || !fleet->binding->value.has_contents(checksum, content_hashes)) return false;
  const auto withdraws_fleet_version = [&](const LabelEntry& entry) {
    return entry.is_revocation() && entry.value.has_contents(checksum, content_hashes) &&
           entry.value.generation < fleet->generation && !fleet->allows_revoked;
  };
  return !record.get_state().is_withdrawn(*fleet) &&
         std::ranges::none_of(record.get_state().labels, withdraws_fleet_version);
}

std::string find_fleet_label(const RosterQuorum& quorum) {
  const Announcement* fleet = quorum.get_record().find_fleet_version();
  if (quorum.get_state().find_fleet_announcement()) return fleet->transfer.version;
  for (const Vote& vote : quorum.get_votes()) {
    const DesiredState* record = quorum.get_record().find_merged_record(vote.state);
    const Announcement* reported = record ? record->find_fleet_announcement() : nullptr;
    if (reported && reported->generation > (fleet ? fleet->generation : quorum.get_state().get_min_generation()))
      fleet = reported;
  }
  std::string label = fleet ? fleet->transfer.version : "";
  uint64_t generation = fleet ? fleet->generation : quorum.get_state().get_min_generation();
  for (const VotePoller::Answer& answer : quorum.get_answers()) {
    if (!answer.reply || answer.reply->earlier_fleet_generation <= generation) continue;
    label = answer.reply->earlier_fleet_label;
    generation = answer.reply->earlier_fleet_generation;
  }
  return label;
}

}  // namespace treecast
