#include "runtime/naming.h"
#include "runtime/sender/send_input.h"
#include "storage/source/dataset_transfer.h"

namespace treecast {
namespace {

DatasetRequest create_dataset_request(const DatasetInput& input) {
  // A colon in a directory name would break search paths such as PATH.
  std::string timestamp = format_timestamp(std::chrono::system_clock::now());
  std::erase_if(timestamp, [](char character) { return character == ':' || character == '-'; });
  return {input.path, input.version.empty() ? std::nullopt : std::optional(input.version), timestamp};
}

class DatasetSendInput final : public SendInput {
 public:
  DatasetSendInput(const DatasetInput& input, const InputContext& context)
      : source_(adopt_transfer(open_dataset_transfer(context.store, context.request, create_dataset_request(input)))) {}

  TimePoint poll(TimePoint) override { return kInfiniteFuture; }
  uint64_t get_content_size() const override { return source_.get_manifest().get_content_size(); }

  std::vector<ReportedFile> list_files() const override {
    const std::vector<Digest>& digests = source_.get_file_digests();
    std::vector<ReportedFile> files;
    for (const ManifestEntry& entry : source_.get_manifest().entries) {
      if (entry.type != EntryType::kFile) continue;
      files.push_back({entry.path, entry.size});
      if (!digests.empty()) files.back().sha256 = format_digest(digests.at(files.size() - 1));
    }
    return files;
  }

 private:
  DatasetSource& source_;
};

}  // namespace

std::unique_ptr<SendInput> open_dataset_input(const DatasetInput& input, const InputContext& context) {
  return std::make_unique<DatasetSendInput>(input, context);
}

}  // namespace treecast
