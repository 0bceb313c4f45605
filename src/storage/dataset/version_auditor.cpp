#include "storage/dataset/version_auditor.h"

#include <fmt/core.h>

#include <utility>

#include <bit>
#include "storage/dataset/boot_id.h"
#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/tree_seeder.h"
#include "storage/dataset/tree_snapshot.h"
#include "storage/dataset/version_checker.h"
#include "storage/dataset/version_rebuilder.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

/// In calls of retry_audits().
constexpr uint64_t kMaxRetryInterval = 128;
constexpr size_t kMaxReportedDatasetCount = 1024;

}  // namespace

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
  bool is_damaged() const { return is_damaged_; }
  bool has_stored_mark() const { return has_stored_mark_; }
  /// Leaves the restoration of the tree to the version's replica.
  void disable_restoration() { may_restore_ = false; }
  /// True if the next step changes the disk.
  bool is_writing() const { return step_ == Step::kRestoreTree || step_ == Step::kSaveResult; }

  void run_step() {
    if (is_writing() && !is_still_published()) step_ = Step::kFinished;
    switch (step_) {
      case Step::kLoadMetadata:
        step_ = load_metadata();
        break;
      case Step::kRestoreTree:
        is_damaged_ = may_restore_ && !restore_tree();
        step_ = Step::kCheckContent;
        break;
      case Step::kCheckContent:
        if (is_damaged_ || piece_index_ == checker_->get_piece_count()) {
          step_ =
              !is_damaged_ && std::exchange(is_restoration_deferred_, false) ? Step::kRestoreTree : Step::kSaveResult;
          piece_index_ = 0;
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

  std::optional<FileStatus> get_mark_status() const {
    return file_system_.get_status(get_layout().get_damage_mark_path(get_transfer().version));
  }

  /// The version may have been cleaned up, replaced or marked during the audit.
  bool is_still_published() const {
    const Catalog catalog(file_system_, data_directory_);
    const std::optional<PublishedVersion> version = catalog.find_version(get_transfer().name, get_transfer().version);
    // A failed audit is repeated.
    if (!version && catalog.has_record_file(get_transfer().name, get_transfer().version))
      throw Error(fmt::format("cannot read the record of version {}", get_transfer().version));
    return version && get_mark_status() == mark_status_ && version->record.transfer == get_transfer();
  }

  /// Returns the next step.
  Step load_metadata() {
    mark_status_ = get_mark_status();
    if (mark_status_ && scope_ < Scope::kMarkedVersions) return Step::kFinished;
    // If the entries have inherited an ACL, so has the root.
    const bool is_changed =
        file_system_.has_acl(version_.directory) || needs_new_snapshot(file_system_, data_directory_, version_);
    if (!is_changed && !mark_status_ && scope_ < Scope::kAllVersions &&
        is_verified_since_boot(file_system_, get_layout(), get_transfer().id)) {
      return Step::kFinished;
    }
    is_damaged_ = !checker_.emplace(file_system_, data_directory_, version_).get_tree();
    // Damage is likely in this scope, and then the tree is left as it is.
    is_restoration_deferred_ = is_changed && scope_ >= Scope::kVerifiedVersions;
    return is_changed && !is_damaged_ && !is_restoration_deferred_ ? Step::kRestoreTree : Step::kCheckContent;
  }

  /// Restores all that the manifest determines. Returns false if content is lost.
  bool restore_tree() {
    const ContentTree tree = create_published_tree(file_system_, get_layout(), get_transfer().id, version_.directory,
                                                   checker_->get_tree()->get_manifest());
    const auto remove_differences = [&] {
      tree.prepare_repair();
      tree.remove_differences(tree.find_differences());
    };
    try {
      remove_differences();
    } catch (const IoError& error) {
      // Another user's directory can be neither emptied nor moved out of the tree.
      if (error.error_number != EACCES && error.error_number != EPERM) throw;
      if (!rebuild_version_directory(tree, data_directory_, get_transfer())) return false;
      remove_differences();
    }
    if (find_seeded_ranges(tree).all.count_values() < tree.get_manifest().get_content_size()) return false;
    if (mark_status_) tree.rewrite_file_sizes();  // A repair may have failed.
    tree.create_entries();
    // Recorded before the files are read, so that a change during the audit closes the gate.
    snapshot_.emplace(tree);
    for (size_t index = 0; index < tree.get_manifest().entries.size(); ++index) snapshot_->finish_entry(index);
    tree.apply_root_access(/*is_movable=*/false);
    snapshot_->require_unchanged_tree();
    std::vector<Path> paths = tree.list_sync_paths({{0, tree.get_manifest().entries.size()}});
    paths.push_back(tree.get_root());
    file_system_.create_sync_group(tree.get_root())->sync(paths);
    return true;
  }

  void save_result() {
    if (is_damaged_) {
      if (mark_status_) return;
      Catalog(file_system_, data_directory_)
          .mark_damaged(get_transfer().name, get_transfer().version,
                        /*raises_count=*/scope_ == Scope::kReportedVersions);
      has_stored_mark_ = true;
      return;
    }
    if (!may_restore_) return;
    const Path frame_file_path = DatasetLayout::get_frame_file_path(get_layout().get_log_directory(get_transfer().id));
    if (snapshot_) {
      file_system_.remove_acl(frame_file_path);
      snapshot_->save(get_layout().get_snapshot_path(get_transfer().id));
    }
    if (mark_status_) {
      const Path mark_path = get_layout().get_damage_mark_path(get_transfer().version);
      file_system_.sync_paths(std::array{frame_file_path});
      if (get_mark_status() == mark_status_) file_system_.remove(mark_path);
      file_system_.sync_directory(mark_path.parent_path());
    }
    save_verification_boot_id(file_system_, get_layout(), get_transfer().id);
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
  std::optional<FileStatus> mark_status_;  ///< Of the damage mark, when the audit began.
  bool has_stored_mark_ = false;
  bool may_restore_ = true;
  bool is_restoration_deferred_ = false;
};

VersionAuditor::VersionAuditor(FileSystem& file_system, Path data_directory, const Executors& executors,
                               ReplicaQuery get_replica_state, std::function<void()> handle_damage)
    : file_system_(file_system),
      data_directory_(std::move(data_directory)),
      executors_(executors),
      get_replica_state_(std::move(get_replica_state)),
      handle_damage_(std::move(handle_damage)),
      jobs_([this](const std::exception_ptr& error) {
        if (error && audits_.empty()) has_failed_pass_ = true;
        if (error && !audits_.empty()) {
          failed_datasets_.insert(audits_.back()->get_transfer().name);
          audits_.pop_back();
        }
        is_job_pending_ = false;
        start_next_job();
      }) {}

void VersionAuditor::request_pass(Scope scope) {
  requested_scope_ = std::max(requested_scope_.value_or(scope), scope);
  if (!is_job_pending_) start_next_job();
}

void VersionAuditor::request_dataset_audit(const std::string& name) {
  suspect_datasets_.insert(name);
  retry_call_count_ = 0;
  request_pass(Scope::kChangedVersions);
}

void VersionAuditor::handle_damage_report(const std::string& name) {
  if (!is_valid_label(name) || report_counts_.size() >= kMaxReportedDatasetCount) return;
  if (++report_counts_[name] > 1) return;
  reported_datasets_.insert(name);
  request_dataset_audit(name);
}

void VersionAuditor::retry_audits() {
  for (const auto& [name, count] : std::exchange(report_counts_, {})) {
    if (count > 1) handle_damage_report(name);
  }
  if (std::exchange(has_failed_pass_, false)) request_pass(Scope::kVerifiedVersions);
  if (is_job_pending_) return;
  if (!has_marked_version_ && failed_datasets_.empty()) {
    retry_call_count_ = 0;
    return;
  }
  if (!std::has_single_bit(++retry_call_count_) && retry_call_count_ % kMaxRetryInterval != 0) return;
  suspect_datasets_.merge(std::exchange(failed_datasets_, {}));
  has_marked_version_ = false;
  request_pass(Scope::kMarkedVersions);
}

void VersionAuditor::resume_deferred_audits() {
  if (is_job_pending_) return;
  std::erase_if(deferred_audits_, [&](const auto& entry) {
    const ReplicaState state = get_replica_state_(entry.second->get_transfer());
    if (state == ReplicaState::kVerifying) return false;
    // The replica may have read the suspect storage before it was damaged.
    if (state == ReplicaState::kAbsent || entry.second->get_scope() >= Scope::kVerifiedVersions)
      audits_.push_back(entry.second);
    return true;
  });
  start_next_job();
}

void VersionAuditor::start_next_job() {
  for (; !audits_.empty(); audits_.pop_back()) {
    Audit& audit = *audits_.back();
    const ReplicaState state = get_replica_state_(audit.get_transfer());
    if (state == ReplicaState::kAbsent) break;
    if (state == ReplicaState::kVerified && audit.get_scope() >= Scope::kVerifiedVersions) {
      audit.disable_restoration();
      break;
    }
    // Passes of the smallest scope are repeated by each `wait`.
    if (audit.get_scope() == Scope::kChangedVersions) continue;
    std::shared_ptr<Audit>& deferred = deferred_audits_[audit.get_transfer().id];
    if (!deferred || deferred->get_scope() < audit.get_scope()) deferred = audit.create_restarted();
  }
  if (audits_.empty() && !requested_scope_) return;
  is_job_pending_ = true;
  if (audits_.empty()) return start_pass(*std::exchange(requested_scope_, std::nullopt));
  const std::shared_ptr<Audit> audit = audits_.back();
  // The sync executor orders changes with publication, clean-up and the opening of a replica.
  jobs_.submit(
      audit->is_writing() ? executors_.sync : executors_.background, [audit] { audit->run_step(); },
      [this, audit] {
        if (audit->is_finished()) finish_audit(*audit);
      });
}

void VersionAuditor::finish_audit(const Audit& audit) {
  audits_.pop_back();
  has_marked_version_ |= audit.is_damaged();
  if (!audit.has_stored_mark()) return;
  // A version that shares the storage may have been audited or published since this pass began.
  request_dataset_audit(audit.get_transfer().name);
  handle_damage_();
}

void VersionAuditor::start_pass(Scope scope) {
  const auto list_audits = [&file_system = file_system_, data_directory = data_directory_, scope,
                            suspect_datasets = std::exchange(suspect_datasets_, {}),
                            reported_datasets = std::exchange(reported_datasets_, {})] {
    const Catalog catalog(file_system, data_directory);
    std::vector<std::shared_ptr<Audit>> audits;
    std::set<std::string> failed_datasets;
    bool has_unreadable_record = false;
    for (const std::string& name : catalog.list_datasets()) {
      Scope dataset_scope = suspect_datasets.contains(name) ? Scope::kVerifiedVersions : scope;
      if (reported_datasets.contains(name)) dataset_scope = Scope::kReportedVersions;
      try {
        const std::vector<PublishedVersion> versions = catalog.list_versions(name);
        for (const PublishedVersion& version : versions) {
          audits.push_back(std::make_shared<Audit>(file_system, data_directory, version, dataset_scope));
        }
        const auto has_record = [&](const std::string& label) {
          return is_valid_label(label) && catalog.has_record_file(name, label);
        };
        const Path versions_directory = DatasetLayout(data_directory, name).get_versions_directory();
        has_unreadable_record |=
            std::ranges::count_if(file_system.list_directory(versions_directory), has_record) > std::ssize(versions);
      } catch (const Error&) {
        failed_datasets.insert(name);
      }
    }
    return std::tuple(audits, failed_datasets, has_unreadable_record);
  };
  jobs_.submit(executors_.background, list_audits, [this](auto result) {
    auto& [audits, failed_datasets, has_unreadable_record] = result;
    audits_ = std::move(audits);
    failed_datasets_.merge(failed_datasets);
    has_marked_version_ |= has_unreadable_record;  // The pass has skipped that version, which may have a mark.
  });
}

}  // namespace treecast
