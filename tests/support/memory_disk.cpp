#include "support/memory_disk.h"

#include <algorithm>
#include <deque>
#include <set>
#include <utility>

#include "storage/fs/io_error.h"

namespace treecast {
namespace {

constexpr int kMaxFollowedLinkCount = 40;

void apply_change(const EntryChange& change, MemoryInode::Version& directory) {
  if (change.inode == kNoInode) {
    directory.entries.erase(change.name);
  } else {
    directory.entries[change.name] = change.inode;
  }
}

/// Returns a random, non-empty part of `write`.
MemoryInode::Write tear_write(const MemoryInode::Write& write, std::mt19937_64& random) {
  const size_t begin = random() % write.bytes.size();
  const size_t end = begin + 1 + random() % (write.bytes.size() - begin);
  return {write.offset + begin, Bytes(write.bytes.begin() + begin, write.bytes.begin() + end)};
}

}  // namespace

void MemoryInode::Write::apply_to(Bytes& contents) const {
  if (bytes.empty() || contents.size() < offset + bytes.size()) contents.resize(offset + bytes.size());
  std::copy(bytes.begin(), bytes.end(), contents.begin() + offset);
}

MemoryDisk::MemoryDisk() { create_inode(FileType::kDirectory); }

InodeNumber MemoryDisk::create_inode(FileType type, ByteView contents) {
  const MemoryInode::Version version{.contents = Bytes(contents.begin(), contents.end()),
                                     .mode = type == FileType::kRegular ? 0644U : 0755U,
                                     .modification_time_ns = ++clock_ns};
  const InodeNumber number = inodes.size() + 1;
  inodes[number] = {.type = type, .visible = version, .durable = version, .change_time_ns = clock_ns};
  return number;
}

InodeNumber MemoryDisk::resolve_path(const Path& path, bool follows_final_link) const {
  std::deque<std::string> components(path.begin(), path.end());
  std::vector<InodeNumber> ancestors{kRootInode};
  for (int link_count = 0; !components.empty();) {
    const std::string name = std::move(components.front());
    components.pop_front();
    if (name == "/") ancestors.resize(1);
    if (name == ".." && ancestors.size() > 1) ancestors.pop_back();
    if (name.empty() || name == "/" || name == "." || name == "..") continue;

    const auto& entries = inodes.at(ancestors.back()).visible.entries;
    const auto entry = entries.find(name);
    if (entry == entries.end()) return kNoInode;
    const MemoryInode& inode = inodes.at(entry->second);
    if (inode.type == FileType::kSymlink && (follows_final_link || !components.empty())) {
      if (++link_count > kMaxFollowedLinkCount) return kNoInode;
      const Path target(as_text(inode.visible.contents));
      components.insert(components.begin(), target.begin(), target.end());
    } else {
      ancestors.push_back(entry->second);
    }
  }
  return ancestors.back();
}

FileStatus MemoryDisk::get_status(InodeNumber number) const {
  const MemoryInode& inode = inodes.at(number);
  return {.type = inode.type,
          .size = inode.visible.contents.size(),
          .mode = inode.visible.mode,
          .modification_time_ns = inode.visible.modification_time_ns,
          .change_time_ns = inode.change_time_ns,
          .inode = number,
          .group_id = inode.visible.group_id,
          .link_count = inode.link_count};
}

uint64_t MemoryDisk::get_free_space() const {
  if (!capacity) return std::numeric_limits<uint64_t>::max();
  return *capacity - std::min(*capacity, count_used_bytes(kRootInode));
}

uint64_t MemoryDisk::count_used_bytes(InodeNumber number) const {
  const MemoryInode::Version& version = inodes.at(number).visible;
  uint64_t byte_count = version.contents.size() / std::max(inodes.at(number).link_count, 1U);
  for (const auto& entry : version.entries) byte_count += count_used_bytes(entry.second);
  return byte_count;
}

void MemoryDisk::inject_fault(FileOperation operation, const Path& path) const {
  constexpr std::array kActions{"read", "write", "sync"};
  if (fault_injector && fault_injector(operation, path)) {
    throw_io_error(kActions.at(static_cast<size_t>(operation)), path, EIO);
  }
}

void MemoryDisk::apply_operation(DirectoryOperation operation) {
  for (const EntryChange& change : operation) {
    MemoryInode& directory = inodes.at(change.directory);
    const auto add_links = [&](InodeNumber number, int count) {
      inodes.at(number).link_count += count;
      inodes.at(number).change_time_ns = ++clock_ns;
    };
    if (directory.visible.entries.contains(change.name)) add_links(directory.visible.entries.at(change.name), -1);
    if (change.inode != kNoInode) add_links(change.inode, 1);
    apply_change(change, directory.visible);
    directory.change_time_ns = directory.visible.modification_time_ns = ++clock_ns;
  }
  unsynced_operations.push_back(std::move(operation));
}

void MemoryDisk::sync_contents(InodeNumber number, const Path& path) {
  MemoryInode& inode = inodes.at(number);
  try {
    inject_fault(FileOperation::kSync, path);
  } catch (const Error&) {
    // The kernel marks the failed pages clean. Size changes are metadata, which a later sync still commits.
    std::erase_if(inode.unsynced_writes, [](const MemoryInode::Write& write) { return !write.bytes.empty(); });
    inode.has_lost_writes = true;
    throw;
  }
  for (const MemoryInode::Write& write : std::exchange(inode.unsynced_writes, {})) {
    write.apply_to(inode.durable.contents);
  }
}

void MemoryDisk::sync_attributes(InodeNumber number) {
  MemoryInode& inode = inodes.at(number);
  inode.durable.mode = inode.visible.mode;
  inode.durable.group_id = inode.visible.group_id;
  inode.durable.modification_time_ns = inode.visible.modification_time_ns;
}

void MemoryDisk::sync_entries(InodeNumber directory) {
  sync_operations([&](const EntryChange& change) { return change.directory == directory; });
  // A symbolic link cannot be opened, so syncing its directory is the only way to sync it.
  for (const auto& entry : inodes.at(directory).visible.entries) {
    if (inodes.at(entry.second).type == FileType::kSymlink) sync_attributes(entry.second);
  }
}

void MemoryDisk::sync_operations(const std::function<bool(const EntryChange&)>& is_selected) {
  std::set<std::pair<InodeNumber, std::string>> synced_entries;
  const auto is_required = [&](const EntryChange& change) {
    return is_selected(change) || synced_entries.contains({change.directory, change.name});
  };
  // In reverse order, so that the first change seen for an entry is its final value.
  for (auto operation = unsynced_operations.rbegin(); operation != unsynced_operations.rend(); ++operation) {
    if (std::none_of(operation->begin(), operation->end(), is_required)) continue;
    for (const EntryChange& change : std::exchange(*operation, {})) {
      if (synced_entries.emplace(change.directory, change.name).second) {
        apply_change(change, inodes.at(change.directory).durable);
      }
    }
  }
  std::erase_if(unsynced_operations, [](const DirectoryOperation& operation) { return operation.empty(); });
}

void MemoryDisk::sync_randomly(std::mt19937_64& random) {
  const uint64_t kept_quarters = random() % 5;
  const auto is_kept = [&] { return random() % 4 < kept_quarters; };
  sync_operations([&](const EntryChange&) { return is_kept(); });
  for (auto& [number, inode] : inodes) {
    if (is_kept()) sync_attributes(number);
    for (const MemoryInode::Write& write : inode.unsynced_writes) {
      if (is_kept()) {
        write.apply_to(inode.durable.contents);
      } else if (!write.bytes.empty() && is_kept()) {
        tear_write(write, random).apply_to(inode.durable.contents);
      }
    }
  }
}

void MemoryDisk::discard_unsynced_state() {
  unsynced_operations.clear();
  for (auto& [number, inode] : inodes) {
    inode.visible = inode.durable;
    inode.unsynced_writes.clear();
    inode.has_lost_writes = false;
    inode.link_count = 0;
  }
  count_links(kRootInode);
}

void MemoryDisk::count_links(InodeNumber directory) {
  for (const auto& entry : inodes.at(directory).visible.entries) {
    if (++inodes.at(entry.second).link_count == 1) count_links(entry.second);
  }
}

}  // namespace treecast
