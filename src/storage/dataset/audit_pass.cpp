#include "storage/dataset/audit_pass.h"

#include <algorithm>
#include <utility>

#include "treecast/error.h"

namespace treecast {

std::optional<AuditPass::DamagedVersion> AuditPass::run_step() try {
  if (!version_ && versions_.empty()) {
    list_next_versions();
    return std::nullopt;
  }
  const std::vector<Damage> damages = check_next_piece();
  if (damages.empty()) return std::nullopt;
  const PublishedVersion version = *std::exchange(version_, std::nullopt);
  if (!is_still_usable(version)) return std::nullopt;
  catalog_.mark_damaged(version.record.transfer.name, version.record.transfer.version);
  return DamagedVersion{version.record.transfer, damages.front()};
} catch (const Error&) {
  version_.reset();
  throw;
}

void AuditPass::list_next_versions() {
  if (!datasets_) {
    datasets_.emplace();
    datasets_ = catalog_.list_datasets();
    return;
  }
  const std::string name = std::move(datasets_->back());
  datasets_->pop_back();
  versions_ = catalog_.list_versions(name);
  std::stable_partition(versions_.begin(), versions_.end(), std::not_fn(&PublishedVersion::is_current));
  verified_ = versions_.size() > 1 ? std::optional(VerifiedStorage()) : std::nullopt;
}

std::vector<Damage> AuditPass::check_next_piece() {
  if (!version_) {
    PublishedVersion version = std::move(versions_.back());
    versions_.pop_back();
    if (!is_still_usable(version)) return {};
    version_ = std::move(version);
    piece_index_ = 0;
    checker_.emplace(file_system_, data_directory_, *version_, verified_ ? &*verified_ : nullptr);
    return checker_->get_tree() ? std::vector<Damage>() : checker_->check_structure();
  }
  if (piece_index_ < checker_->get_piece_count()) return checker_->check_piece(piece_index_++);
  if (verified_) verified_->add_segments(checker_->get_shared_segments());
  version_.reset();
  checker_.reset();
  return {};
}

bool AuditPass::is_still_usable(const PublishedVersion& version) const {
  const TransferIdentity& transfer = version.record.transfer;
  const auto latest = catalog_.find_usable_version(transfer.name, transfer.version, version.record.checksum);
  return latest && latest->record.transfer == transfer;
}

}  // namespace treecast
