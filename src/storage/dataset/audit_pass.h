#pragma once

#include "storage/dataset/version_checker.h"

namespace treecast {

/// One re-hash of all published versions beside a running receiver, in short steps. It only marks damaged versions, as
/// `verify` does; replicas and the VersionAuditor repair them. Not thread-safe.
class AuditPass {
 public:
  struct DamagedVersion {
    TransferIdentity transfer;
    Damage damage;  ///< The first that was found.
  };

  AuditPass(FileSystem& file_system, Path data_directory)
      : file_system_(file_system), data_directory_(std::move(data_directory)) {}

  bool is_finished() const { return datasets_ && datasets_->empty() && versions_.empty() && !version_; }
  /// Returns the version that it has marked, if any. If it throws Error, the next call continues with another version.
  std::optional<DamagedVersion> run_step();

 private:
  void list_next_versions();
  std::vector<Damage> check_next_piece();
  /// False if `version` has been cleaned up, replaced or marked since it was listed.
  bool is_still_usable(const PublishedVersion& version) const;

  FileSystem& file_system_;
  Path data_directory_;
  Catalog catalog_{file_system_, data_directory_};
  std::optional<std::vector<std::string>> datasets_;  ///< The remaining ones. Unset before the first step.
  std::vector<PublishedVersion> versions_;            ///< The remaining ones of one dataset; the last is next.
  std::optional<VerifiedStorage> verified_;           ///< Set if that dataset has several versions.
  std::optional<PublishedVersion> version_;           ///< Being checked.
  std::optional<VersionChecker> checker_;
  size_t piece_index_ = 0;
};

}  // namespace treecast
