#include "harness.h"

#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"

namespace treecast::fuzz {

std::vector<Bytes> convert_to_seeds(const std::vector<std::string>& texts) {
  std::vector<Bytes> seeds;
  seeds.reserve(texts.size());
  for (const std::string& text : texts) seeds.emplace_back(text.begin(), text.end());
  return seeds;
}

// NOLINTBEGIN(readability-identifier-naming): libFuzzer's entry points.
extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  const char* directory = std::getenv("TREECAST_FUZZ_SEED_DIRECTORY");
  if (directory == nullptr) return 0;
  size_t index = 0;
  for (const Bytes& seed : generate_seeds()) {
    replace_file(get_posix_file_system(), Path(directory) / ("seed-" + std::to_string(index++)), seed);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  check_input({data, size});
  return 0;
}
// NOLINTEND(readability-identifier-naming)

}  // namespace treecast::fuzz
