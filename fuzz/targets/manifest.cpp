#include "storage/log/manifest.h"
#include "../harness.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  return {encode_manifest({{{.path = "a", .type = EntryType::kDirectory, .mode = 0755},
                            {.path = "a/file", .mode = 0644, .size = 9},
                            {.path = "a/link", .type = EntryType::kSymlink, .link_target = "../b/file"},
                            {.path = "b", .type = EntryType::kSymlink, .link_target = "a"}}})};
}

void check_input(ByteView input) {
  const std::optional<Manifest> manifest = decode_manifest(input);
  if (!manifest) return;
  TREECAST_CHECK(decode_manifest(encode_manifest(*manifest)) == manifest);
  for (const ManifestEntry& entry : manifest->entries) {
    TREECAST_CHECK(manifest->find_entry(entry.path) == &entry);
    TREECAST_CHECK(!entry.path.starts_with('/') && !entry.link_target.starts_with('/'));
    TREECAST_CHECK(("/" + entry.path + "/").find("/../") == std::string::npos);
  }
}

}  // namespace treecast::fuzz
