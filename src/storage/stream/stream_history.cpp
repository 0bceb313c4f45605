#include "storage/stream/stream_history.h"

#include "storage/fs/file_operations.h"

namespace treecast {

StreamHistory StreamHistory::load(FileSystem& file_system, const Path& path) {
  return load_record<StreamHistory>(file_system, path).value_or(StreamHistory{});
}

void StreamHistory::record_transfer(FileSystem& file_system, const Path& path, const TransferIdentity& transfer,
                                    std::vector<TakeOver> take_overs) {
  StreamHistory history = load(file_system, path);
  if (std::ranges::count(history.entries, transfer.id, &Entry::transfer_id) > 0) return;
  history.entries.push_back({transfer.id, transfer.base, transfer.name_reuse, std::move(take_overs)});
  create_directories(file_system, path.parent_path());
  save_record(file_system, path, history);
}

NameReuse StreamHistory::find_name_reuse(const TransferIdentity& transfer) const {
  NameReuse reuse = transfer.name_reuse;
  for (const Entry& entry : entries) {
    if (entry.transfer_id == transfer.id) {
      reuse = std::max(reuse, entry.name_reuse);
    } else {
      reuse = std::max(reuse, entry.base == transfer.base ? NameReuse::kSameBase : NameReuse::kOtherBase);
    }
  }
  return reuse;
}

std::optional<TransferId> StreamHistory::find_latest_transfer(const std::string& base) const {
  const auto entry = std::ranges::find(entries.rbegin(), entries.rend(), base, &Entry::base);
  return entry == entries.rend() ? std::nullopt : std::optional(entry->transfer_id);
}

}  // namespace treecast
