#pragma once

#include "protocol/log_store.h"
#include "storage/dataset/catalog.h"
#include "storage/dataset/dataset_layout.h"

namespace treecast {

/// A receiver's durable vote on one label. It outlives the version. Functions block and throw Error. Copyable.
class LabelRegister {
 public:
  LabelRegister(FileSystem& file_system, const Path& data_directory, const std::string& name, const std::string& label);

  /// Returns nullopt if the vote is lost to damage. Needs no write access.
  std::optional<LabelState> load_state() const;
  /// Applies a verified binding, if there is one, and returns a state that would survive a power loss. A proposal
  /// binds only a free label. A final one replaces a binding of lower rank, and withdraws a copy that contradicts it.
  std::optional<LabelState> apply_binding(const std::optional<Signed<LabelBinding>>& binding) const;
  /// Closes the gate of a copy that `binding` revokes or contradicts. Needs no free space.
  void withdraw_contradicted_version(const Signed<LabelBinding>& binding) const;
  /// Throws VersionConflictError if the label is final for other contents than `checksum`, and Error while a job holds
  /// a withdrawn copy with other contents.
  void check_publication(const Digest& checksum) const;
  /// Closes the label's gate. Needs no free space.
  void withdraw_version() const;
  bool is_revoked() const;

 private:
  std::optional<Digest> load_checksum(const Path& record_path) const;

  FileSystem& file_system_;
  Catalog catalog_;
  DatasetLayout layout_;
  std::string name_;
  std::string label_;
  Path record_path_;
  Path binding_path_;
  Path contradicted_path_ = record_path_.parent_path() / "contradicted";  ///< The record of a withdrawn copy.
};

}  // namespace treecast
