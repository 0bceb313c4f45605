#include "storage/log/manifest.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace treecast {
namespace {

ManifestEntry make_directory(std::string path) { return {.path = std::move(path), .type = EntryType::kDirectory}; }

ManifestEntry make_link(std::string path, std::string target) {
  return {.path = std::move(path), .type = EntryType::kSymlink, .link_target = std::move(target)};
}

bool is_accepted(std::vector<ManifestEntry> entries) {
  const Manifest manifest{std::move(entries)};
  const std::optional<Manifest> decoded = decode_manifest(encode_manifest(manifest));
  EXPECT_TRUE(decoded.value_or(manifest) == manifest);
  return decoded.has_value();
}

const Manifest kSample{{make_directory("a"),
                        {"a/\xff\n x", EntryType::kFile, 0755, -5, uint64_t{1} << 41},
                        {"a-b", EntryType::kFile, 0400, INT64_MAX, 0, uint64_t{1} << 41},
                        {"b", EntryType::kFile, 0644, INT64_MIN, 1, uint64_t{1} << 41},
                        {"c", EntryType::kSymlink, 0777, 7, 0, (uint64_t{1} << 41) + 1, "a/../b"}}};

TEST(ManifestTest, RoundTripsEveryAttribute) {
  EXPECT_TRUE(is_accepted(kSample.entries));
  EXPECT_TRUE(is_accepted({}));
}

TEST(ManifestTest, FindsEntriesByOffsetAndPath) {
  EXPECT_EQ(kSample.find_entry_index(0), 1u);
  EXPECT_EQ(kSample.find_entry_index(uint64_t{1} << 41), 3u);
  for (const ManifestEntry& entry : kSample.entries) EXPECT_EQ(kSample.find_entry(entry.path), &entry);
  EXPECT_EQ(kSample.find_entry("a/b"), nullptr);
}

TEST(ManifestTest, RejectsUnsafePaths) {
  for (const std::string& path : std::vector<std::string>{"",
                                                          "/b",
                                                          "..",
                                                          "a/..",
                                                          "a/.",
                                                          "a/../../b",
                                                          "a//b",
                                                          "a/",
                                                          "b/c",
                                                          "a/b/c",
                                                          "a",
                                                          {"b\0c", 3},
                                                          std::string(256, 'b')}) {
    EXPECT_FALSE(is_accepted({make_directory("a"), {path}})) << path;
  }
  EXPECT_FALSE(is_accepted({{".."}}));
  EXPECT_FALSE(is_accepted({{"/a"}}));
  EXPECT_FALSE(is_accepted({{"b"}, {"a"}}));
  EXPECT_FALSE(is_accepted({{"a"}, {"a/b"}}));
  EXPECT_FALSE(is_accepted({make_link("a", "."), {"a/b"}}));
  EXPECT_FALSE(is_accepted({{.path = "a", .mode = 04755}}));
  EXPECT_FALSE(is_accepted({{.path = "a", .size = kMaxContentSize + 1}}));
}

TEST(ManifestTest, RejectsEscapingLinks) {
  for (const char* target : {"/etc", "..", "../x", "missing/../..", "./..", ""}) {
    EXPECT_FALSE(is_accepted({make_link("a", target)})) << target;
  }
  // Both targets look harmless as text, but "d/up" is the root.
  EXPECT_FALSE(is_accepted({make_link("a", "d/up/.."), make_directory("d"), make_link("d/up", "..")}));
  EXPECT_FALSE(is_accepted({make_link("a", "."), make_link("b", "a/a/a/..")}));
}

TEST(ManifestTest, AcceptsLinksThatStayInside) {
  EXPECT_TRUE(is_accepted({make_link("a", "missing"), make_directory("d"), make_link("d/up", "../a")}));
  EXPECT_TRUE(is_accepted({make_link("a", "b"), make_link("b", "a")}));
  EXPECT_TRUE(
      is_accepted({make_link("a", "d/e"), make_link("b", "a/../.."), make_directory("d"), make_directory("d/e")}));
}

TEST(ManifestTest, ResolvesALongChainOfLinksThatEachUseTheNextTwice) {
  std::vector<ManifestEntry> entries;
  entries.reserve(50'000);
  for (int index = 0; index < 50'000; ++index) {
    entries.push_back(make_link(fmt::format("{:06}", index), fmt::format("{0:06}/{0:06}", index + 1)));
  }
  entries.back().link_target = ".";
  EXPECT_TRUE(is_accepted(entries));
  entries.front().link_target += "/..";
  EXPECT_FALSE(is_accepted(entries));
}

TEST(ManifestTest, HoldsAMillionFilesCompactly) {
  Manifest manifest;
  for (uint64_t index = 0; index < 1'000'000; ++index) {
    manifest.entries.push_back(
        {.path = fmt::format("sample{:07}", index), .size = kMiB, .content_offset = index * kMiB});
  }
  const Bytes encoded = encode_manifest(manifest);
  EXPECT_LT(encoded.size(), 12'000'000u);
  EXPECT_TRUE(decode_manifest(encoded) == manifest);
}

TEST(ManifestTest, MutatedInputIsRejectedOrSafe) {
  EXPECT_TRUE(rc::check([] {
    Bytes bytes = encode_manifest(kSample);
    bytes[*rc::gen::resize(100, rc::gen::inRange<size_t>(0, bytes.size()))] =
        *rc::gen::element<uint8_t>(0, 1, 2, '.', '/', 255);
    const Manifest manifest = decode_manifest(bytes).value_or(Manifest{});
    for (const ManifestEntry& entry : manifest.entries) {
      RC_ASSERT(manifest.find_entry(entry.path) == &entry);
      const size_t separator = entry.path.rfind('/');
      if (separator == std::string::npos) continue;
      const ManifestEntry* parent = manifest.find_entry(entry.path.substr(0, separator));
      RC_ASSERT((parent && parent->type == EntryType::kDirectory));
    }
  }));
}

}  // namespace
}  // namespace treecast
