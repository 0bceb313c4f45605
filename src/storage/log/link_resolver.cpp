// Manifest::list_escaping_links: resolves symbolic links inside a manifest as the kernel would after publication.

#include <unordered_map>
#include <unordered_set>

#include "storage/log/manifest.h"

namespace treecast {
namespace {

/// Resolves each link once, with an explicit stack, so that time is linear and long chains need no recursion.
/// A component that is missing or not a directory is treated as an empty directory, so a dangling link is accepted
/// only if it would stay inside the root.
class LinkResolver {
 public:
  explicit LinkResolver(const Manifest& manifest) : manifest_(manifest) {}

  bool is_escaping(const ManifestEntry& link) {
    if (!destinations_.contains(&link)) push_link(link);
    while (!stack_.empty()) {
      Resolution& resolution = stack_.back();
      if (resolution.link->link_target.starts_with('/')) {
        mark_stack_as_escaping();
        break;
      }
      if (resolution.remaining_target.empty()) {
        pop_link();
        continue;
      }
      const std::string_view name = take_component(resolution.remaining_target);
      if (name == ".." && resolution.path.empty()) {
        mark_stack_as_escaping();
      } else if (name == "..") {
        resolution.path = get_parent_path(resolution.path);
      } else if (!name.empty() && name != ".") {
        enter_child(name);
      }
    }
    return escaping_links_.contains(&link);
  }

 private:
  struct Resolution {
    const ManifestEntry* link;
    std::string path;  ///< The location reached so far, free of links. Empty for the root.
    std::string_view remaining_target;
  };

  static std::string get_parent_path(const std::string& path) {
    const size_t separator = path.rfind('/');
    return path.substr(0, separator == std::string::npos ? 0 : separator);
  }

  static std::string_view take_component(std::string_view& path) {
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(name.size() + 1, path.size()));
    return name;
  }

  void push_link(const ManifestEntry& link) {
    destinations_.emplace(&link, std::nullopt);
    stack_.push_back({&link, get_parent_path(link.path), link.link_target});
  }

  void pop_link() {
    const Resolution resolved = std::move(stack_.back());
    stack_.pop_back();
    destinations_[resolved.link] = resolved.path;
    if (!stack_.empty()) stack_.back().path = resolved.path;
  }

  void mark_stack_as_escaping() {
    for (const Resolution& resolution : stack_) escaping_links_.insert(resolution.link);
    stack_.clear();
  }

  void enter_child(std::string_view name) {
    std::string& path = stack_.back().path;
    path.append(path.empty() ? "" : "/").append(name);
    const ManifestEntry* entry = manifest_.find_entry(path);
    if (path.size() > kMaxEntryPathSize) {
      stack_.clear();  // No entry has such a path, so the kernel fails with ENOENT.
    } else if (entry && entry->type == EntryType::kSymlink) {
      follow_link(*entry);
    }
  }

  void follow_link(const ManifestEntry& link) {
    const auto destination = destinations_.find(&link);
    if (destination == destinations_.end()) {
      push_link(link);
    } else if (escaping_links_.contains(&link)) {
      mark_stack_as_escaping();
    } else if (destination->second) {
      stack_.back().path = *destination->second;
    } else {
      stack_.clear();  // A cycle, or a link without a destination: the kernel fails for every link on the stack.
    }
  }

  const Manifest& manifest_;
  std::vector<Resolution> stack_;
  /// nullopt for a link that is being resolved or cannot be resolved.
  std::unordered_map<const ManifestEntry*, std::optional<std::string>> destinations_;
  std::unordered_set<const ManifestEntry*> escaping_links_;
};

}  // namespace

std::vector<size_t> Manifest::list_escaping_links() const {
  LinkResolver resolver(*this);
  std::vector<size_t> indexes;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (entries[index].type == EntryType::kSymlink && resolver.is_escaping(entries[index])) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace treecast
