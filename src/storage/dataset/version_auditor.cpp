#include "storage/dataset/version_auditor.h"

#include <utility>

#include "storage/dataset/dataset_layout.h"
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
  bool is_finished() const { return is_finished_; }

  void run_step() {
    if (checker_) {
      is_damaged_ = !checker_->check_piece(piece_index_++).empty();
    } else if (scope_ == Scope::kAllVersions ||
               TreeSnapshot::find_changed_path(file_system_, data_directory_, version_)) {
      is_damaged_ = !checker_.emplace(file_system_, data_directory_, version_).check_structure().empty();
      // Recorded before the files are read, so that a change during the audit closes the gate.
      if (!is_damaged_) snapshot_.emplace(checker_->get_tree()).record_all_entries();
    }
    is_finished_ = !checker_ || is_damaged_ || piece_index_ == checker_->get_piece_count();
  }

  void save_result() const {
    const TransferIdentity& transfer = get_transfer();
    const Catalog catalog(file_system_, data_directory_);
    // The version may have been cleaned up or replaced during the audit.
    const std::optional<PublishedVersion> version =
        catalog.find_usable_version(transfer.name, transfer.version, version_.record.checksum);
    if (!version || version->record.transfer != transfer) return;
    if (is_damaged_) {
      catalog.mark_damaged(transfer.name, transfer.version);
    } else if (snapshot_) {
      snapshot_->save(file_system_, DatasetLayout(data_directory_, transfer.name).get_snapshot_path(transfer.id));
    }
  }

 private:
  FileSystem& file_system_;
  Path data_directory_;
  PublishedVersion version_;
  Scope scope_;
  std::optional<VersionChecker> checker_;
  std::optional<TreeSnapshot> snapshot_;
  size_t piece_index_ = 0;
  bool is_damaged_ = false;
  bool is_finished_ = false;
};

VersionAuditor::VersionAuditor(FileSystem& file_system, Path data_directory, const Executors& executors,
                               ReplicaPredicate has_replica)
    : file_system_(file_system),
      data_directory_(std::move(data_directory)),
      executors_(executors),
      has_replica_(std::move(has_replica)),
      jobs_([this](const std::exception_ptr& error) {
        if (error && !audits_.empty()) audits_.pop_back();
        is_job_pending_ = false;
        start_next_job();
      }) {}

void VersionAuditor::request_pass(Scope scope) {
  requested_scope_ = std::max(requested_scope_.value_or(scope), scope);
  if (!is_job_pending_) start_next_job();
}

void VersionAuditor::start_next_job() {
  while (!audits_.empty() && has_replica_(audits_.back()->get_transfer())) audits_.pop_back();
  if (audits_.empty() && !requested_scope_) return;
  is_job_pending_ = true;
  if (audits_.empty()) return start_pass(*std::exchange(requested_scope_, std::nullopt));
  const std::shared_ptr<Audit> audit = audits_.back();
  if (audit->is_finished()) {
    // The sync executor orders the result with publication and clean-up.
    const auto save_result = [audit] { audit->save_result(); };
    jobs_.submit(executors_.sync, save_result, [this] { audits_.pop_back(); });
  } else {
    const auto run_step = [audit] { audit->run_step(); };
    jobs_.submit(executors_.background, run_step, [] {});
  }
}

void VersionAuditor::start_pass(Scope scope) {
  const auto list_audits = [&file_system = file_system_, data_directory = data_directory_, scope] {
    const Catalog catalog(file_system, data_directory);
    std::vector<std::shared_ptr<Audit>> audits;
    for (const std::string& name : catalog.list_datasets()) {
      for (const PublishedVersion& version : catalog.list_versions(name)) {
        if (!version.is_damaged) audits.push_back(std::make_shared<Audit>(file_system, data_directory, version, scope));
      }
    }
    return audits;
  };
  jobs_.submit(executors_.background, list_audits, [this](auto audits) { audits_ = std::move(audits); });
}

}  // namespace treecast
