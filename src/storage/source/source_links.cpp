#include "storage/source/source_links.h"

#include <fmt/format.h>

#include <deque>
#include <utility>

#include "storage/fs/io_error.h"

namespace treecast {
namespace {

/// The kernel's limit on the links that it follows for one path.
constexpr int kMaxLinkDepth = 40;

std::optional<std::string> find_inner_target(FileSystem& file_system, const Path& canonical_root,
                                             const ManifestEntry& link) {
  const Path link_path = canonical_root / link.path;
  const std::optional<Path> referent = canonicalize_path(file_system, link_path);
  if (!referent || *referent->lexically_relative(canonical_root).begin() == "..") return std::nullopt;
  const std::string target = referent->lexically_relative(link_path.parent_path());
  return target.size() <= kMaxEntryPathSize ? std::optional(target) : std::nullopt;
}

}  // namespace

std::optional<Path> canonicalize_path(FileSystem& file_system, const Path& path) try {
  const Path absolute_path = std::filesystem::absolute(path);
  std::deque<Path> components(absolute_path.begin(), absolute_path.end());
  Path resolved;
  for (int link_count = 0; !components.empty();) {
    const Path name = std::move(components.front());
    components.pop_front();
    if (name.empty() || name == ".") continue;
    resolved = name == ".." ? resolved.parent_path() : resolved / name;
    const std::optional<FileStatus> status = file_system.get_status(resolved);
    if (!status || status->type != FileType::kSymlink) continue;
    if (++link_count > kMaxLinkDepth) return std::nullopt;
    const Path target = file_system.read_symlink(resolved);
    components.insert(components.begin(), target.begin(), target.end());
    resolved = resolved.parent_path();
  }
  return resolved;
} catch (const IoError& error) {
  if (!is_path_error(error.error_number)) throw;
  return std::nullopt;
}

std::optional<LinkReferent> find_link_referent(FileSystem& file_system, Path path) {
  for (int depth = 0; depth <= kMaxLinkDepth; ++depth) {
    const std::optional<FileStatus> status = file_system.get_status(path);
    if (!status) break;
    if (status->type != FileType::kSymlink) return LinkReferent{path, *status};
    path = path.parent_path() / file_system.read_symlink(path);
  }
  return std::nullopt;
}

std::map<size_t, std::string> relocate_links(FileSystem& file_system, const Path& root, Manifest& manifest) {
  std::map<size_t, std::string> replaced_targets;
  if (manifest.list_escaping_links().empty()) return replaced_targets;
  if (const std::optional<Path> canonical_root = canonicalize_path(file_system, root)) {
    const auto relocate_link = [&](size_t index) {
      ManifestEntry& link = manifest.entries[index];
      if (const std::optional<std::string> target = find_inner_target(file_system, *canonical_root, link))
        replaced_targets.emplace(index, std::exchange(link.link_target, *target));
    };
    // Absolute links first, so that relative links that lead through them keep their targets.
    for (size_t index = 0; index < manifest.entries.size(); ++index) {
      if (manifest.entries[index].link_target.starts_with('/')) relocate_link(index);
    }
    for (const size_t index : manifest.list_escaping_links()) relocate_link(index);
  }
  std::vector<std::string> descriptions;
  for (const size_t index : manifest.list_escaping_links()) {
    const ManifestEntry& link = manifest.entries[index];
    descriptions.push_back(fmt::format("{:?} -> {:?}", (root / link.path).string(), link.link_target));
  }
  if (descriptions.empty()) return replaced_targets;
  throw UsageError(
      fmt::format("cannot send a symbolic link that leaves the dataset; use --copy-links to send the files that links "
                  "refer to, or --exclude. Found {}: {}",
                  descriptions.size(), fmt::join(descriptions, ", ")));
}

}  // namespace treecast
