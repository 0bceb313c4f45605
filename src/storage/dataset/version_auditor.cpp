#include "storage/dataset/version_auditor.h"

#include <fmt/core.h>

#include <atomic>
#include <bit>
#include <utility>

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
/// The pieces that are hashed at once, which keeps the disk's queue filled.
constexpr size_t kMaxPieceJobCount = 16;

}  // namespace

/// The audit of one version, in steps that are short enough to share an executor.
class VersionAuditor::Audit {
 public:
  /// `verified` is common to the audits of one dataset in one pass, and null if there is only one.
  Audit(FileSystem& file_system, Path data_directory, PublishedVersion version, Scope scope,
        std::shared_ptr<VerifiedStorage> verified)
      : file_system_(file_system),
        data_directory_(std::move(data_directory)),
        version_(std::move(version)),
        scope_(scope),
        verified_(std::move(verified)) {}

  const TransferIdentity& get_transfer() const { return version_.record.transfer; }
  Scope get_scope() const { return scope_; }
  std::shared_ptr<Audit> create_restarted() const {
    return std::make_shared<Audit>(file_system_, data_directory_, version_, scope_, verified_);
  }
  bool is_current() const { return version_.is_current; }
  bool is_finished() const { return step_ == Step::kFinished; }
  bool is_damaged() const { return is_damaged_; }
  bool has_stored_mark() const { return has_stored_mark_; }
  /// Leaves the restoration of the tree to the version's replica.
  void disable_restoration() { may_restore_ = false; }
  /// Makes the audit only tell the others which storage the version's replica has verified.
  void adopt_replica_result() {
    step_ = verified_ && step_ == Step::kLoadMetadata ? Step::kListVerifiedStorage : Step::kFinished;
  }
  /// Returns the indexes for the next calls of check_piece(), which may be concurrent and precede the next step.
  Range take_piece_indexes() {
    if (step_ != Step::kCheckContent || is_damaged_) return {};
    const Range indexes{piece_index_, std::min(piece_index_ + kMaxPieceJobCount, checker_->get_piece_count())};
    piece_index_ = indexes.end;
    return indexes;
  }
  void check_piece(size_t piece_index) {
    if (!checker_->check_piece(piece_index).empty()) is_damaged_ = true;
  }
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
      case Step::kListVerifiedStorage:
        list_verified_storage();
        step_ = Step::kFinished;
        break;
      case Step::kCheckContent:
        if (!is_damaged_ && verified_) verified_->add_segments(checker_->get_shared_segments());
        step_ = !is_damaged_ && std::exchange(is_restoration_deferred_, false) ? Step::kRestoreTree : Step::kSaveResult;
        piece_index_ = 0;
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
  enum class Step : uint8_t {
    kLoadMetadata,
    kListVerifiedStorage,
    kRestoreTree,
    kCheckContent,
    kSaveResult,
    kFinished
  };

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
    // Restoring a changed tree may replace its files.
    const VerifiedStorage* verified = is_changed ? nullptr : verified_.get();
    is_damaged_ = !checker_.emplace(file_system_, data_directory_, version_, verified).get_tree();
    // Damage is likely in this scope, and then the tree is left as it is.
    is_restoration_deferred_ = is_changed && scope_ >= Scope::kVerifiedVersions;
    return is_changed && !is_damaged_ && !is_restoration_deferred_ ? Step::kRestoreTree : Step::kCheckContent;
  }

  // Only an unchanged snapshot shows that the segments are those that the replica has read.
  void list_verified_storage() {
    const VersionChecker checker(file_system_, data_directory_, version_, verified_.get());
    bool needs_rehash = false;
    if (!TreeSnapshot::find_changed_path(file_system_, data_directory_, version_, &needs_rehash) && !needs_rehash &&
        !get_mark_status()) {
      verified_->add_segments(checker.get_shared_segments());
    }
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
  std::shared_ptr<VerifiedStorage> verified_;
  Step step_ = Step::kLoadMetadata;
  std::optional<VersionChecker> checker_;
  std::optional<TreeSnapshot> snapshot_;  ///< Set if the tree was restored.
  size_t piece_index_ = 0;
  std::atomic<bool> is_damaged_ = false;
  std::optional<FileStatus> mark_status_;  ///< Of the damage mark, when the audit began.
  bool has_stored_mark_ = false;
  bool may_restore_ = true;
  bool is_restoration_deferred_ = false;
};

VersionAuditor::VersionAuditor(FileSystem& file_system, Path data_directory, const Executors& executors,
                               ReplicaQuery get_replica_progress, std::function<void()> handle_damage)
    : file_system_(file_system),
      data_directory_(std::move(data_directory)),
      executors_(executors),
      get_replica_progress_(std::move(get_replica_progress)),
      handle_damage_(std::move(handle_damage)),
      jobs_(std::bind_front(&VersionAuditor::finish_job, this)) {}

void VersionAuditor::finish_job(const std::exception_ptr& error) {
  has_job_error_ |= error != nullptr;
  if (--pending_job_count_ > 0) return;
  listed_scope_.reset();
  if (std::exchange(has_job_error_, false)) {
    if (audits_.empty()) {
      has_failed_pass_ = true;
    } else {
      failed_datasets_.insert(audits_.back()->get_transfer().name);
      audits_.pop_back();
    }
  }
  start_next_job();
}

void VersionAuditor::request_pass(Scope scope) {
  requested_scope_ = std::max(requested_scope_.value_or(scope), scope);
  if (pending_job_count_ == 0) start_next_job();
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
  Offset verified_size = 0;
  for (const auto& [id, audit] : deferred_audits_)
    verified_size += get_replica_progress_(audit->get_transfer()).verified_end;
  are_replicas_stalled_ = !deferred_audits_.empty() && verified_size_ == verified_size;
  verified_size_ = deferred_audits_.empty() ? std::nullopt : std::optional(verified_size);
  if (std::exchange(has_failed_pass_, false)) request_pass(Scope::kVerifiedVersions);
  if (pending_job_count_ > 0) return;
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
  if (pending_job_count_ > 0) return;
  std::erase_if(deferred_audits_, [&](const auto& entry) {
    const ReplicaState state = get_replica_progress_(entry.second->get_transfer()).state;
    if (state == ReplicaState::kVerifying) return false;
    if (state == ReplicaState::kAbsent || entry.second->get_scope() >= Scope::kAllVersions)
      audits_.push_back(entry.second);
    return true;
  });
  start_next_job();
}

bool VersionAuditor::is_rehashing() const {
  const auto is_complete_audit = [](const auto& audit) { return audit->get_scope() >= Scope::kAllVersions; };
  return std::max(requested_scope_, listed_scope_) >= Scope::kAllVersions || !postponed_audits_.empty() ||
         is_awaiting_replica() || std::ranges::any_of(audits_, is_complete_audit);
}

bool VersionAuditor::select_audit(Audit& audit) {
  const auto is_same_version = [&](const auto& other) { return other->get_transfer() == audit.get_transfer(); };
  if (audit.get_scope() < Scope::kAllVersions && std::ranges::any_of(postponed_audits_, is_same_version)) return false;
  const ReplicaState state = get_replica_progress_(audit.get_transfer()).state;
  if (state == ReplicaState::kAbsent) return true;
  if (state == ReplicaState::kVerified && audit.get_scope() >= Scope::kAllVersions) {
    // In a larger scope, the replica may have read the suspect storage before it was damaged.
    audit.get_scope() == Scope::kAllVersions ? audit.adopt_replica_result() : audit.disable_restoration();
    return !audit.is_finished();
  }
  // Passes of the smallest scope are repeated by each `wait`.
  if (audit.get_scope() == Scope::kChangedVersions) return false;
  std::shared_ptr<Audit>& deferred = deferred_audits_[audit.get_transfer().id];
  if (!deferred || deferred->get_scope() < audit.get_scope()) deferred = audit.create_restarted();
  return false;
}

void VersionAuditor::start_next_job() {
  do {
    if (audits_.empty() && !is_awaiting_replica()) audits_.swap(postponed_audits_);
    while (!audits_.empty() && !select_audit(*audits_.back())) audits_.pop_back();
  } while (audits_.empty() && !postponed_audits_.empty() && !is_awaiting_replica());
  if (!audits_.empty()) return start_audit_step(audits_.back());
  if (requested_scope_) start_pass(*std::exchange(requested_scope_, std::nullopt));
}

void VersionAuditor::start_audit_step(const std::shared_ptr<Audit>& audit) {
  const Range indexes = audit->take_piece_indexes();
  pending_job_count_ = std::max<size_t>(indexes.size(), 1);
  for (size_t index = indexes.begin; index < indexes.end; ++index)
    jobs_.submit(
        executors_.pool, [audit, index] { audit->check_piece(index); }, [] {});
  if (!indexes.empty()) return;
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
  pending_job_count_ = 1;
  listed_scope_ = scope;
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
        const auto verified = versions.size() > 1 ? std::make_shared<VerifiedStorage>() : nullptr;
        for (const PublishedVersion& version : versions) {
          audits.push_back(std::make_shared<Audit>(file_system, data_directory, version, dataset_scope, verified));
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
    std::stable_partition(audits.begin(), audits.end(), std::not_fn(&Audit::is_current));
    for (const std::shared_ptr<Audit>& audit : audits)
      (audit->get_scope() == Scope::kAllVersions && !audit->is_current() ? postponed_audits_ : audits_)
          .push_back(audit);
    failed_datasets_.merge(failed_datasets);
    has_marked_version_ |= has_unreadable_record;  // The pass has skipped that version, which may have a mark.
  });
}

}  // namespace treecast
