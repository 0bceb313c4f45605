#include "sim/fuzz/dataset_workload.h"

#include "sim/fuzz/disk_receiver.h"
#include "sim/fuzz/violation.h"
#include "storage/dataset/dataset_sink.h"
#include "storage/dataset/tree_snapshot.h"
#include "storage/fs/file_operations.h"
#include "storage/source/dataset_transfer.h"

namespace treecast::sim {
namespace {

Path get_source_directory(size_t version_index) { return Path("/source") / std::to_string(version_index); }

std::string draw_path(Random& random) {
  const char* directory = random.draw_element({"", "", "a/", "a/b/"});
  return fmt::format("{}{:x}", directory, random.draw_bits());
}

Files generate_files(Random& random, uint64_t total_size) {
  Files files;
  for (uint64_t remaining_count = random.draw_integer(1, 5); remaining_count > 0; --remaining_count) {
    const uint64_t random_size = random.draw_integer(0, total_size) >> random.draw_element({0, 0, 4, 10, 32});
    const uint64_t size = remaining_count == 1 ? total_size : random_size;
    files[draw_path(random)] = random.draw_bytes(size);
    total_size -= size;
  }
  return files;
}

/// Replaces a random range of one file with new bytes of another length, and may rename the file.
void edit_random_file(Random& random, Files& files) {
  auto file = files.extract(std::next(files.begin(), random.draw_integer(0, files.size() - 1)));
  Bytes& bytes = file.mapped();
  const uint64_t begin = random.draw_integer(0, bytes.size());
  const uint64_t removed_size = random.draw_integer(0, bytes.size() - begin) / 4;
  const Bytes inserted = random.draw_bytes(random.draw_boolean(0.5) ? removed_size : random.draw_integer(0, 10'000));
  bytes.insert(bytes.erase(bytes.begin() + begin, bytes.begin() + begin + removed_size), inserted.begin(),
               inserted.end());
  if (random.draw_boolean(0.3)) file.key() = draw_path(random);
  files.insert(std::move(file));
}

}  // namespace

DatasetWorkload::DatasetWorkload(const WorkloadContext& context)
    : Workload(context, TransferKind::kDataset, "dataset", 0) {
  FileSystem& file_system = get_sender_machine().file_system;
  Files files = generate_files(context.random, context.options.dataset_size);
  for (Machine& machine : context.receivers) {
    machine.file_system.set_storage_sharing(context.random.draw_element(
        {StorageSharing::kNone, StorageSharing::kHardLinks, StorageSharing::kHardLinks, StorageSharing::kReflinks}));
  }
  // With constant times, a receiver also links files whose contents have changed.
  const bool has_constant_times = context.random.draw_boolean(0.3);
  for (size_t index = 0; index < context.options.version_count; ++index) {
    for (const auto& [relative_path, bytes] : versions_.emplace_back(files)) {
      const Path path = get_source_directory(index) / relative_path;
      create_directories(file_system, path.parent_path());
      replace_file(file_system, path, bytes);
      file_system.set_modification_time(
          path, has_constant_times ? 1 : static_cast<uint32_t>(std::hash<std::string_view>()(as_text(bytes))));
      file_system.sync_paths({&path, 1});  // A lost modification time would count as a changed source.
    }
    for (uint64_t count = context.random.draw_integer(0, 4); count > 0; --count)
      edit_random_file(context.random, files);
  }
}

std::string DatasetWorkload::describe_pending_work() {
  if (has_data_to_send()) return describe_sender();
  // Without --version, the sender may keep the label of an abandoned version.
  const std::string label = context_.options.has_generated_labels ? sent_label_ : format_label(versions_.size() - 1);
  std::optional<MemberIndex> incomplete_member;
  bool has_intact_copy = false;
  bool has_roster = false;
  for (MemberIndex member = 0; member < context_.receivers.size(); ++member) {
    if (is_omitted(get_deliveries().back()[member])) continue;
    const std::optional<TransferSnapshot> snapshot = find_snapshot(member);
    Machine& machine = context_.receivers[member];
    if (machine.get_data_loss_count() > 0 && has_open_gate_with_wrong_contents(machine.file_system)) {
      return "the gate of a damaged version is open at " + describe_receiver(member);
    }
    if (machine.get_data_loss_count() == 0 && machine.has_failed_link_journal_read() &&
        machine.can_run_applications() && check_kept_versions(machine)) {
      return "the gate of an intact version stays closed at " + describe_receiver(member);
    }
    const bool is_complete = snapshot && snapshot->replica.published_digest &&
                             snapshot->announcement.transfer.version == label &&
                             check_current_version(machine.file_system) == label;
    if (is_complete && versions_[published_source_indexes_.at(label)] != versions_.back()) {
      throw Violation("copy: the delivered version {} differs from the last source", label);
    }
    if (!is_complete) incomplete_member = member;
    const bool is_undamaged_holder =
        machine.get_data_loss_count() == 0 && !get_deliveries().back()[member].is_ejected();
    has_intact_copy |= is_complete || is_undamaged_holder;
    has_roster |= (snapshot && snapshot->topology) || is_undamaged_holder;
  }
  // If every confirmed copy of the data, or of the roster, was destroyed later, there is nobody to catch up from.
  if (!incomplete_member || !has_intact_copy || !has_roster) return "";
  return "the dataset is delivered, but missing at " + describe_receiver(*incomplete_member);
}

std::unique_ptr<FrameSink> DatasetWorkload::create_sink(FileSystem& disk, const TransferIdentity& transfer) const {
  return std::make_unique<DatasetSink>(disk, kDataDirectory, transfer, context_.cluster.get_verifier(),
                                       versions_.size());
}

bool DatasetWorkload::is_published(MemoryFileSystem& disk, const TransferIdentity& transfer) const {
  return check_current_version(disk) == transfer.version;
}

SenderTransfer<SenderSource> DatasetWorkload::open_transfer(SenderStore& state, const TransferRequest& request) {
  const size_t index = get_version_index();
  const std::string label = format_label(index);
  const auto version = context_.options.has_generated_labels ? std::nullopt : std::optional(label);
  auto transfer = open_dataset_transfer(state, request, {get_source_directory(index), version, label});
  sent_label_ = transfer.identity.version;
  source_indexes_.try_emplace(transfer.identity.id, index);
  transfer.source->start_production(state.get_transfer()->list_base_ids());
  return upcast_transfer(std::move(transfer));
}

void DatasetWorkload::run_applications() {
  if (get_version_index() == 0 && context_.cluster.get_time() >= context_.options.abandonment_time) {
    is_first_version_abandoned_ = !context_.options.cancels_abandoned_version || cancel_send();
    if (!context_.options.cancels_abandoned_version) get_sender_machine().get_node().kill();
  }
  // A job starts on a random receiver. Damage to a published copy stays visible until the receiver has re-verified it.
  Machine& machine = context_.receivers[context_.random.draw_integer(0, context_.receivers.size() - 1)];
  if (context_.random.draw_boolean(0.05) && machine.can_run_applications() && machine.get_data_loss_count() == 0) {
    check_kept_versions(machine);
  }
}

std::optional<std::string> DatasetWorkload::check_current_version(MemoryFileSystem& disk) const {
  const std::optional<PublishedVersion> version =
      Catalog(disk, kDataDirectory).find_usable_version(name_, std::nullopt);
  if (!version) return std::nullopt;
  const std::string& label = version->record.transfer.version;
  if (!has_source_contents(disk, *version))
    throw Violation("copy: published version {} differs from its source", label);
  return label;
}

bool DatasetWorkload::has_source_contents(MemoryFileSystem& disk, const PublishedVersion& version) const {
  Files files;
  for (const Path& path : disk.list_files_recursively(version.directory)) {
    files[path.lexically_relative(version.directory)] = read_file(disk, path).value();
  }
  const TransferIdentity& transfer = version.record.transfer;
  const size_t index = source_indexes_.at(transfer.id);
  const size_t label_index = published_source_indexes_.try_emplace(transfer.version, index).first->second;
  return files == versions_[index] && files == versions_[label_index];
}

bool DatasetWorkload::check_kept_versions(Machine& machine) const {
  MemoryFileSystem& disk = machine.file_system;
  bool needs_rehash = false;
  for (const PublishedVersion& version : Catalog(disk, kDataDirectory).list_versions(name_)) {
    if (version.is_damaged) continue;
    const std::string& label = version.record.transfer.version;
    if (!has_source_contents(disk, version))
      throw Violation("copy: published version {} differs from its source", label);
    // A version's own directory is writable while it is being installed or retired.
    const std::optional<Path> path = TreeSnapshot::find_changed_path(disk, kDataDirectory, version);
    if (!path || path == version.directory) continue;
    if (!machine.has_failed_link_journal_read()) throw Violation("gate: {} closes version {}", path->string(), label);
    needs_rehash = true;
  }
  if (Node& node = machine.get_node(); needs_rehash) {
    node.schedule(node.get_virtual_time(),
                  [&node] { node.get_process<DiskReceiver>()->get_storage().get_store().check_files(); });
  }
  return needs_rehash;
}

bool DatasetWorkload::has_open_gate_with_wrong_contents(MemoryFileSystem& disk) const {
  return std::ranges::any_of(Catalog(disk, kDataDirectory).list_versions(name_), [&](const PublishedVersion& version) {
    return !version.is_damaged && !TreeSnapshot::find_changed_path(disk, kDataDirectory, version) &&
           !has_source_contents(disk, version);
  });
}

}  // namespace treecast::sim
