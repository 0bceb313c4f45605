#include "storage/replica/roster_cache.h"

#include <fmt/format.h>

#include <set>

#include "storage/fs/file_operations.h"
#include "storage/migration/version1_roster.h"
#include "treecast/error.h"

namespace treecast {

Path get_roster_path(const Path& data_directory, const ObjectReference& roster) {
  return data_directory / "rosters" / fmt::format("{:02x}", fmt::join(roster.digest, ""));
}

Bytes RosterCache::Files::read_roster(const Announcement& announcement) const {
  try {
    if (announcement.roster.size > 0) return read_file(file_system, get_path(announcement.roster)).value_or(Bytes());
    return version1::read_replica_roster(file_system, data_directory, announcement.transfer,
                                         verifier.with_name(announcement.transfer.name));
  } catch (const Error&) {
    return {};
  }
}

void RosterCache::Files::write_roster(const ObjectReference& roster, ByteView bytes) const {
  create_directories(file_system, get_path(roster).parent_path());
  replace_file(file_system, get_path(roster), bytes, 0600);
}

void RosterCache::Files::save_roster(const ObjectReference& roster, ByteView bytes,
                                     std::vector<ObjectReference> used_rosters) const {
  const Path directory = get_path(roster).parent_path();
  write_roster(roster, bytes);
  std::ranges::copy(TransferRecords(file_system, data_directory).list_rosters(), std::back_inserter(used_rosters));
  std::set<Path> used_paths;
  for (const ObjectReference& used : used_rosters) used_paths.insert(get_path(used));
  for (const std::string& name : file_system.list_directory(directory)) {
    if (!used_paths.contains(directory / name)) file_system.remove(directory / name);
  }
}

RosterCache::RosterCache(FileSystem& file_system, Path data_directory, const Executors& executors, Verifier verifier)
    : files_{file_system, std::move(data_directory), std::move(verifier)}, executors_(executors) {}

std::shared_ptr<const TopologyLoad> RosterCache::load_topology(const Announcement& announcement,
                                                               std::optional<Bytes> fetched_roster) {
  const ObjectReference& roster = announcement.roster;
  const bool is_fetched = fetched_roster.has_value();
  std::erase_if(entries_, [](const Entry& entry) { return entry.load.expired(); });
  for (const Entry& entry : entries_) {
    std::shared_ptr<const TopologyLoad> load = entry.load.lock();
    const bool is_usable = load->topology || (load->is_pending && !is_fetched);
    if (is_usable && entry.roster == roster && entry.plan == announcement.plan) return load;
  }

  const auto load = std::make_shared<TopologyLoad>();
  if (roster.size > 0) entries_.push_back({roster, announcement.plan, load});
  jobs_.submit(
      executors_.read,
      [files = files_, announcement, fetched = std::move(fetched_roster)]() mutable {
        Bytes bytes = fetched ? std::move(*fetched) : files.read_roster(announcement);
        const bool is_authentic =
            announcement.roster.size > 0 ? ObjectReference::compute(bytes) == announcement.roster : !fetched;
        return is_authentic ? decode_topology(std::move(bytes), announcement.plan) : nullptr;
      },
      [this, load, roster, is_fetched](const std::shared_ptr<const Topology>& topology) {
        *load = {.is_pending = false, .topology = topology};
        if (!topology || !is_fetched) return;
        // Each roster that a desired-state record names stays loaded, even before that record is stored.
        std::vector<ObjectReference> used_rosters;
        for (const Entry& entry : entries_) used_rosters.push_back(entry.roster);
        // This executor also publishes, so a member that has published can supply the roster after a power loss.
        jobs_.submit(
            executors_.sync,
            [files = files_, roster, topology, used_rosters] {
              files.save_roster(roster, topology->encoded_roster, used_rosters);
            },
            [] {});
      });
  return load;
}

std::function<void()> RosterCache::create_save_job(const DesiredState& state) const {
  std::map<ObjectReference, std::shared_ptr<const Topology>> topologies;
  for (const Entry& entry : entries_) {
    const auto names_roster = [&](const auto& signed_entry) { return signed_entry.value.roster == entry.roster; };
    const std::shared_ptr<const TopologyLoad> load = entry.load.lock();
    if (load && load->topology &&
        (std::ranges::any_of(state.decisions, names_roster) || std::ranges::any_of(state.announcements, names_roster)))
      topologies[entry.roster] = load->topology;
  }
  return [files = files_, topologies] {
    for (const auto& [roster, topology] : topologies) {
      if (files.read_roster({.roster = roster}) != topology->encoded_roster)
        files.write_roster(roster, topology->encoded_roster);
    }
  };
}

}  // namespace treecast
