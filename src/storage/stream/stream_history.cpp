#include "storage/stream/stream_history.h"

#include "storage/fs/file_operations.h"
#include "storage/stream/spool_files.h"

namespace treecast {

StreamHistory StreamHistory::load(FileSystem& file_system, const Path& path) {
  const LoadedRecord<StreamHistory> record = read_record_if_readable<StreamHistory>(file_system, path);
  StreamHistory history = record.value.value_or(StreamHistory{});
  if (!record.is_damaged) return history;
  const std::vector<SpoolFiles> spools = list_spools(file_system, path.parent_path());
  const NameReuse reuse = spools.size() > 1 ? NameReuse::kSameBase : NameReuse::kNone;
  for (const SpoolFiles& files : spools)
    history.entries.push_back({.transfer_id = files.get_transfer_id(), .name_reuse = reuse, .is_lost = true});
  return history;
}

void StreamHistory::record_transfer(FileSystem& file_system, const Path& path, const TransferIdentity& transfer,
                                    std::vector<TakeOver> take_overs) {
  StreamHistory history = load(file_system, path);
  auto entry = std::ranges::find(history.entries, transfer.id, &Entry::transfer_id);
  if (entry == history.entries.end()) entry = history.entries.emplace(entry);
  if (entry->has_all_take_overs && entry->take_overs == take_overs) return;
  const bool was_lost = entry->is_lost;
  *entry = {transfer.id, transfer.base, std::max(entry->name_reuse, transfer.name_reuse), std::move(take_overs), true};
  if (was_lost) std::rotate(entry, std::next(entry), history.entries.end());
  create_directories(file_system, path.parent_path());
  save_record(file_system, path, history);
}

void StreamHistory::record_take_overs(FileSystem& file_system, const Path& path, const EarlierStream& stream) {
  StreamHistory history = load(file_system, path);
  const auto entry = std::ranges::find(history.entries, stream.transfer_id, &Entry::transfer_id);
  if (entry == history.entries.end() ||
      get_fence_generation(stream.take_overs) <= get_fence_generation(entry->take_overs)) {
    return;
  }
  entry->take_overs = stream.take_overs;
  entry->has_all_take_overs = !entry->is_lost;
  save_record(file_system, path, history);
}

EarlierStream StreamHistory::find_taken_over_stream(TransferId transfer_id) const {
  const auto entry = std::find_if(entries.rbegin(), entries.rend(), [&](const Entry& other) {
    return other.transfer_id != transfer_id && !other.take_overs.empty();
  });
  return entry == entries.rend() ? EarlierStream{} : EarlierStream{entry->transfer_id, entry->take_overs};
}

const StreamHistory::Entry* StreamHistory::find_entry(TransferId transfer_id) const {
  const auto entry = std::ranges::find(entries, transfer_id, &Entry::transfer_id);
  return entry == entries.end() ? nullptr : &*entry;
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
