#include "storage/replica/directive_replica.h"

#include "storage/dataset/label_register.h"
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

constexpr Duration kHoldCheckInterval = 1s;

/// The transfer record normally fences an earlier retirement that neighbours still offer, but it may be lost.
void require_no_newer_version(FileSystem& file_system, const Path& data_directory, const std::string& name,
                              uint64_t generation) {
  for (const PublishedVersion& version : Catalog(file_system, data_directory).list_versions(name)) {
    const std::string& label = version.record.transfer.version;
    const auto binding = LabelRegister(file_system, data_directory, name, label).load_state().binding;
    if (binding && binding->value.generation > generation) {
      throw Error(fmt::format("version {} of generation {} is newer than the retirement of generation {}", label,
                              binding->value.generation, generation));
    }
  }
}

void withdraw_all_versions(FileSystem& file_system, const Path& data_directory, const std::string& name) {
  for (const std::string& label :
       file_system.list_directory(DatasetLayout(data_directory, name).get_versions_directory())) {
    if (is_valid_label(label)) LabelRegister(file_system, data_directory, name, label).withdraw_version();
  }
}

/// Returns false if a job still holds a version.
bool remove_dataset_directory(FileSystem& file_system, const DatasetLayout& layout) {
  if (!file_system.list_directory(layout.get_versions_directory()).empty() ||
      !file_system.list_directory(layout.get_logs_directory()).empty()) {
    return false;
  }
  remove_recursively(file_system, layout.get_root());
  return true;
}

}  // namespace

DirectiveReplica::DirectiveReplica(FileSystem& file_system, const Path& data_directory, const Executors& executors,
                                   TransferRecords records, const Signed<Announcement>& announcement)
    : file_system_(file_system),
      data_directory_(data_directory),
      executors_(executors),
      records_(std::move(records)),
      cleaner_(std::make_shared<VersionCleaner>(file_system, data_directory, announcement.value.transfer)),
      trash_collector_(std::make_shared<TrashCollector>(
          file_system, DatasetLayout(data_directory, announcement.value.transfer.name))) {
  save_announcement(announcement);
  // The jobs of the replica that this one replaces must finish first.
  if (announcement.value.transfer.directive == Directive::kRetire) {
    jobs_.submit(
        executors_.write, [] {}, [this] { start_removal(); });
  }
}

TimePoint DirectiveReplica::poll(TimePoint now) {
  if (!is_removal_due_) return kInfiniteFuture;
  if (now < removal_time_) return removal_time_;
  is_removal_due_ = false;
  removal_time_ = now + kHoldCheckInterval;
  start_removal();
  return kInfiniteFuture;
}

void DirectiveReplica::save_announcement(const Signed<Announcement>& announcement) {
  announcement_ = announcement;
  const TransferIdentity& transfer = announcement.value.transfer;
  if (transfer.directive != Directive::kRetire) {
    const LabelRegister label_register(file_system_, data_directory_, transfer.name, transfer.version);
    jobs_.submit(
        executors_.sync,
        [label_register, binding = announcement.value.binding] { return label_register.apply_binding(binding); },
        [this](LabelState label) { status_.label = std::move(label); });
  } else if (!status_.published_digest) {
    return;  // On a full disk, the record fits only after the removal.
  }
  jobs_.submit(
      executors_.sync,
      [records = records_, announcement] {
        if (announcement.value.transfer.directive != Directive::kVote) records.save_announcement(announcement);
      },
      [this] {
        if (!status_.failure) status_.published_digest = Digest{};
      });
}

void DirectiveReplica::start_removal() {
  jobs_.submit(
      executors_.sync,
      [&file_system = file_system_, directory = data_directory_, name = announcement_.value.transfer.name,
       generation = announcement_.value.generation, cleaner = cleaner_] {
        require_no_newer_version(file_system, directory, name, generation);
        withdraw_all_versions(file_system, directory, name);
        cleaner->retire_versions(0);
        cleaner->retire_logs(0);
      },
      [this] { empty_trash(); });
}

void DirectiveReplica::empty_trash() {
  const auto finish_removal = [this] {
    jobs_.submit(
        executors_.sync,
        [&file_system = file_system_, directory = data_directory_, records = records_, announcement = announcement_,
         is_recorded = status_.published_digest.has_value()] {
          const bool is_removed = remove_dataset_directory(file_system, {directory, announcement.value.transfer.name});
          if (!is_recorded) records.save_announcement(announcement);
          return is_removed;
        },
        [this](bool is_removed) {
          is_removal_due_ = !is_removed;
          status_.published_digest = Digest{};
        });
  };
  jobs_.submit(
      executors_.background, [collector = trash_collector_] { return collector->delete_batch(); },
      [this, finish_removal](bool has_more) { has_more ? empty_trash() : finish_removal(); });
}

void DirectiveReplica::handle_job_error(const std::exception_ptr& error) {
  try {
    if (error && !status_.failure) std::rethrow_exception(error);
  } catch (const std::exception& exception) {
    status_.failure = {EjectionReason::kStorageError, exception.what()};
  }
}

}  // namespace treecast
