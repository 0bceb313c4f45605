// Waits until this server holds a version of a dataset, and lists its files.

#include <treecast/data_directory.h>

#include <iostream>

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    std::cerr << "usage: wait_for_dataset DATA_DIRECTORY DATASET VERSION\n";
    return 2;
  }
  try {
    const treecast::WaitResult result = treecast::wait_for_dataset(
        {.data_directory = arguments[1], .name = arguments[2], .version = arguments[3]}, std::chrono::minutes(15));
    if (result.outcome != treecast::WaitOutcome::kPublished) {
      std::cerr << result.message << "\n";
      return 1;
    }
    // The receiver's clean-up leaves this version until `result` is destroyed.
    for (const auto& entry : std::filesystem::recursive_directory_iterator(result.directory)) {
      if (entry.is_regular_file()) std::cout << entry.path().string() << "\n";
    }
    return 0;
  } catch (const std::exception& error) {
    std::cerr << error.what() << "\n";
    return 1;
  }
}
