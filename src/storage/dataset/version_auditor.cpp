#include "storage/dataset/version_auditor.h"

#include <utility>

#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/tree_seeder.h"
#include "storage/dataset/tree_snapshot.h"
#include "storage/dataset/version_checker.h"

namespace treecast {

/// The audit of one version, in steps that are short enough to share an executor.
class VersionAuditor::Audit {
 public:
  Audit(FileSystem& file_system, Path data_directory, PublishedVersion version, Scope scope)
      : file_system_(file_system),
        data_directory_(std::move(data_directory)),
        version_(std::move(version)),
        scope_(scope) {}

  const TransferIdentity& get_transfer() const { return version_.record.transfer; }
  Scope get_scope() const { return scope_; }
  std::shared_ptr<Audit> create_restarted() const {
    return std::make_shared<Audit>(file_system_, data_directory_, version_, scope_);
  }
  bool is_finished() const { return step_ == Step::kFinished; }
  /// True if the next step changes the disk.
  bool is_writing() const { return step_ == Step::kRestoreTree || step_ == Step::kSaveResult; }

  void run_step() {
    if (is_writing() && !is_still_published()) step_ = Step::kFinished;
    switch (step_) {
      case Step::kLoadMetadata:
        step_ = load_metadata();
        break;
      case Step::kRestoreTree:
        is_damaged_ = !restore_tree();
        step_ = Step::kCheckContent;
        break;
      case Step::kCheckContent:
        if (is_damaged_ || piece_index_ == checker_->get_piece_count()) {
          step_ = Step::kSaveResult;
        } else {
          is_damaged_ = !checker_->check_piece(piece_index_++).empty();
        }
        break;
      case Step::kSaveResult:
        save_result();
        step_ = Step::kFinished;
        break;
      case Step::kFinished:
        break;
    }
  }

 private:
  enum class Step : uint8_t { kLoadMetadata, kRestoreTree, kCheckContent, kSaveResult, kFinished };

  DatasetLayout get_layout() const { return {data_directory_, get_transfer().name}; }

  /// The version may have been cleaned up or replaced during the audit.
  bool is_still_published() const {
    const std::optional<PublishedVersion> version =
        Catalog(file_system_, data_directory_).find_version(get_transfer().name, get_transfer().version);
    return version && !version->is_damaged && version->record.transfer == get_transfer();
  }

  /// Returns the next step.
  Step load_metadata() {
    // If the entries have inherited an ACL, so has the root.
    const bool is_changed = file_system_.has_acl(version_.directory) ||
                            TreeSnapshot::find_changed_path(file_system_, data_directory_, version_).has_value();
    if (!is_changed && scope_ != Scope::kAllVersions) return Step::kFinished;
    is_damaged_ = !checker_.emplace(file_system_, data_directory_, version_).get_tree();
    return is_changed && !is_damaged_ ? Step::kRestoreTree : Step::kCheckContent;
  }

  /// Restores all that the manifest determines. Returns false if content is lost.
  bool restore_tree() {
    const ContentTree tree = create_published_tree(file_system_, get_layout(), get_transfer().id, version_.directory,
                                                   checker_->get_tree()->get_manifest());
    tree.prepare_repair();
    tree.remove_differences(tree.find_differences());
    if (find_seeded_ranges(tree).all.count_values() < tree.get_manifest().get_content_size()) return false;
    tree.create_entries();
    // Recorded before the files are read, so that a change during the audit closes the gate.
    snapshot_.emplace(tree);
    for (size_t index = 0; index < tree.get_manifest().entries.size(); ++index) snapshot_->finish_entry(index);
    tree.apply_root_access(/*is_movable=*/false);
    snapshot_->require_unchanged_tree();
    return true;
  }

  void save_result() const {
    if (is_damaged_) {
      Catalog(file_system_, data_directory_).mark_damaged(get_transfer().name, get_transfer().version);
    } else if (snapshot_) {
      file_system_.remove_acl(DatasetLayout::get_frame_file_path(get_layout().get_log_directory(get_transfer().id)));
      snapshot_->save(get_layout().get_snapshot_path(get_transfer().id));
    }
  }

  FileSystem& file_system_;
  Path data_directory_;
  PublishedVersion version_;
  Scope scope_;
  Step step_ = Step::kLoadMetadata;
  std::optional<VersionChecker> checker_;
  std::optional<TreeSnapshot> snapshot_;  ///< Set if the tree was restored.
  size_t piece_index_ = 0;
  bool is_damaged_ = false;
};

VersionAuditor::VersionAuditor(FileSystem& file_system, Path data_directory, const Executors& executors,
                               ReplicaQuery get_replica_state)
    : file_system_(file_system),
      data_directory_(std::move(data_directory)),
      executors_(executors),
      get_replica_state_(std::move(get_replica_state)),
      jobs_([this](const std::exception_ptr& error) {
        if (error && !audits_.empty()) audits_.pop_back();
        is_job_pending_ = false;
        start_next_job();
      }) {}

void VersionAuditor::request_pass(Scope scope) {
  requested_scope_ = std::max(requested_scope_.value_or(scope), scope);
  if (!is_job_pending_) start_next_job();
}

void VersionAuditor::request_dataset_audit(const std::string& name) {
  suspect_datasets_.insert(name);
  request_pass(Scope::kChangedVersions);
}

void VersionAuditor::resume_deferred_audits() {
  if (is_job_pending_) return;
  std::erase_if(deferred_audits_, [&](const auto& entry) {
    const ReplicaState state = get_replica_state_(entry.second->get_transfer());
    if (state == ReplicaState::kAbsent) audits_.push_back(entry.second);
    return state != ReplicaState::kVerifying;
  });
  start_next_job();
}

void VersionAuditor::start_next_job() {
  for (; !audits_.empty(); audits_.pop_back()) {
    const Audit& audit = *audits_.back();
    if (get_replica_state_(audit.get_transfer()) == ReplicaState::kAbsent) break;
    // Passes of the other scope are periodic.
    if (audit.get_scope() == Scope::kAllVersions) deferred_audits_[audit.get_transfer().id] = audit.create_restarted();
  }
  if (audits_.empty() && !requested_scope_) return;
  is_job_pending_ = true;
  if (audits_.empty()) return start_pass(*std::exchange(requested_scope_, std::nullopt));
  const std::shared_ptr<Audit> audit = audits_.back();
  // The sync executor orders changes with publication, clean-up and the opening of a replica.
  jobs_.submit(
      audit->is_writing() ? executors_.sync : executors_.background, [audit] { audit->run_step(); },
      [this, audit] {
        if (audit->is_finished()) audits_.pop_back();
      });
}

void VersionAuditor::start_pass(Scope scope) {
  const auto list_audits = [&file_system = file_system_, data_directory = data_directory_, scope,
                            suspect_datasets = std::exchange(suspect_datasets_, {})] {
    const Catalog catalog(file_system, data_directory);
    std::vector<std::shared_ptr<Audit>> audits;
    for (const std::string& name : catalog.list_datasets()) {
      const Scope dataset_scope = suspect_datasets.contains(name) ? Scope::kAllVersions : scope;
      for (const PublishedVersion& version : catalog.list_versions(name)) {
        if (!version.is_damaged)
          audits.push_back(std::make_shared<Audit>(file_system, data_directory, version, dataset_scope));
      }
    }
    return audits;
  };
  jobs_.submit(executors_.background, list_audits, [this](auto audits) { audits_ = std::move(audits); });
}

}  // namespace treecast
