#include "cli/demo/files.h"

#include <fmt/format.h>

#include <cstring>
#include <fstream>
#include <set>

#include "cli/demo/interruption.h"
#include "crypto/random.h"
#include "treecast/error.h"

namespace treecast {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kBlockSize = 256 * kKiB;
constexpr int kGeneratedFileCount = 20;

std::string read_block(std::ifstream& file) {
  std::string block(kBlockSize, '\0');
  block.resize(file.read(block.data(), kBlockSize).gcount());
  return block;
}

bool have_equal_contents(const fs::path& first_path, const fs::path& second_path) {
  std::ifstream first(first_path, std::ios::binary);
  std::ifstream second(second_path, std::ios::binary);
  while (first && second) {
    check_interruption();
    if (read_block(first) != read_block(second)) return false;
  }
  return first.eof() && second.eof();
}

}  // namespace

void append_to_file(const fs::path& path, std::string_view contents) {
  std::ofstream file(path, std::ios::binary | std::ios::app);
  if (!(file << contents << std::flush)) throw Error(fmt::format("cannot write {}: {}", path.c_str(), strerror(errno)));
}

void generate_random_file(const fs::path& path, uint64_t byte_count) {
  do {
    check_interruption();
    Bytes block(std::min(byte_count, kBlockSize));
    fill_random(block);
    append_to_file(path, as_text(block));
    byte_count -= block.size();
  } while (byte_count > 0);
}

void generate_random_dataset(const fs::path& directory, uint64_t byte_count) {
  fs::create_directory(directory);
  for (int index = 1; index <= kGeneratedFileCount; ++index) {
    const uint64_t file_size = index == kGeneratedFileCount ? byte_count : byte_count / 2;
    generate_random_file(directory / fmt::format("file{:02}.bin", index), file_size);
    byte_count -= file_size;
  }
}

uint64_t count_file_bytes(const fs::path& path) {
  check_interruption();
  const fs::file_status status = fs::symlink_status(path);
  if (!fs::is_directory(status)) return fs::is_regular_file(status) ? fs::file_size(path) : 0;
  uint64_t byte_count = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) byte_count += count_file_bytes(entry);
  return byte_count;
}

std::optional<fs::path> find_difference(const fs::path& source, const fs::path& copy) {
  const fs::file_status status = fs::symlink_status(source);
  if (status.type() != fs::symlink_status(copy).type()) return copy;
  if (fs::is_symlink(status) && fs::read_symlink(source) != fs::read_symlink(copy)) return copy;
  if (fs::is_regular_file(status) && !have_equal_contents(source, copy)) return copy;
  if (!fs::is_directory(status)) return std::nullopt;

  std::set<fs::path> names;
  for (const fs::path& directory : {source, copy}) {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) names.insert(entry.path().filename());
  }
  for (const fs::path& name : names) {
    if (auto difference = find_difference(source / name, copy / name)) return difference;
  }
  return std::nullopt;
}

}  // namespace treecast
