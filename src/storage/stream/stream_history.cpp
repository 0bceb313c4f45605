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
                                    const StreamBranch& branch) {
  const StreamHistory stored = load(file_system, path);
  StreamHistory history = stored;
  history.update_replaced_entries(transfer.id, branch);
  auto entry = std::ranges::find(history.entries, transfer.id, &Entry::transfer_id);
  if (entry == history.entries.end()) entry = history.entries.emplace(entry);
  const bool was_lost = entry->is_lost;
  *entry = {.transfer_id = transfer.id,
            .base = transfer.base,
            .name_reuse = std::max(entry->name_reuse, transfer.name_reuse),
            .take_overs = branch.take_overs,
            .has_all_take_overs = true,
            .term = branch.term};
  if (was_lost) std::rotate(entry, std::next(entry), history.entries.end());
  if (history.entries == stored.entries) return;
  create_directories(file_system, path.parent_path());
  save_record(file_system, path, history);
}

void StreamHistory::update_replaced_entries(TransferId transfer_id, const StreamBranch& branch) {
  const EarlierStream& earlier = branch.earlier_stream;
  const auto entry = std::ranges::find(entries, earlier.transfer_id, &Entry::transfer_id);
  if (entry != entries.end() && get_fence_generation(earlier.take_overs) > get_fence_generation(entry->take_overs)) {
    entry->take_overs = earlier.take_overs;
    entry->has_all_take_overs = !entry->is_lost;
  }
  // Once a known stream has been fenced, the new terms are its own.
  const auto current = std::ranges::find(entries, transfer_id, &Entry::transfer_id);
  if (current != entries.end() && (branch.is_fenced || !branch.take_overs.empty())) return;
  const auto previous = std::find_if(std::make_reverse_iterator(current), entries.rend(),
                                     [](const Entry& other) { return other.term.has_value(); });
  if (previous == entries.rend()) return;
  const auto is_announced = [&](uint64_t term) {
    return std::ranges::count(branch.take_overs, term, &TakeOver::get_term) > 0 ||
           std::ranges::count(earlier.take_overs, term, &TakeOver::get_term) > 0;
  };
  uint64_t term = branch.term.value_or(0);
  while (term > 0 && is_announced(term)) --term;
  if (term > previous->term) previous->missed_term = std::max(previous->missed_term, term);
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
