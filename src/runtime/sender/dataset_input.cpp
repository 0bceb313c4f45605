#include <fmt/core.h>

#include <utility>

#include "runtime/log.h"
#include "runtime/naming.h"
#include "runtime/sender/send_input.h"
#include "storage/source/rollback_transfer.h"

namespace treecast {
namespace {

/// Added to --eject-after, so that an unreachable member is ejected before a rollback counts as stalled.
constexpr Duration kStallMargin = 10s;

DatasetRequest create_dataset_request(const DatasetInput& input) {
  // A colon in a directory name would break search paths such as PATH.
  std::string timestamp = format_timestamp(std::chrono::system_clock::now());
  std::erase_if(timestamp, [](char character) { return character == ':' || character == '-'; });
  return {.source_path = input.path,
          .version = input.version.empty() ? std::nullopt : std::optional(input.version),
          .default_version = timestamp,
          .source_options = {input.exclude_patterns, input.copies_links},
          .allows_shrink = input.allows_shrink,
          .log_warning = [](const std::string& message) { write_log(LogSeverity::kWarning, message); }};
}

class DatasetSendInput : public SendInput {
 public:
  explicit DatasetSendInput(SenderTransfer<DatasetSource> transfer) : source_(adopt_transfer(std::move(transfer))) {}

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

/// The sender has no data, so the rollback can complete only while some member makes progress.
class RollbackSendInput final : public DatasetSendInput {
 public:
  RollbackSendInput(const std::string& version, const InputContext& context)
      : DatasetSendInput(open_rollback_transfer(context.store, context.request, version)),
        stall_timeout_(context.eject_after + kStallMargin) {}

  void check_progress(std::span<const MemberRecord> members, TimePoint now) override {
    uint64_t progress = 0;
    for (const MemberRecord& member : members) {
      progress += member.confirmed_end + member.is_ejected();
      has_holder_ = has_holder_ || member.published_time;
    }
    if (std::exchange(progress_, progress) != progress) stall_deadline_ = now + stall_timeout_;
    if (now >= stall_deadline_) throw Error(fmt::format("no progress for {:g} s", to_seconds(stall_timeout_)));
  }

  std::string describe_failure(const std::string& cause) const override {
    if (has_holder_) return cause;
    return fmt::format("no receiver has confirmed an intact copy of version {}: {}", get_transfer().identity.version,
                       cause);
  }

 private:
  const Duration stall_timeout_;
  std::optional<uint64_t> progress_;
  TimePoint stall_deadline_;
  bool has_holder_ = false;
};

}  // namespace

std::unique_ptr<SendInput> open_dataset_input(const DatasetInput& input, const InputContext& context) {
  return std::make_unique<DatasetSendInput>(
      open_dataset_transfer(context.store, context.request, create_dataset_request(input)));
}

std::unique_ptr<SendInput> open_rollback_input(const std::string& version, const InputContext& context) {
  return std::make_unique<RollbackSendInput>(version, context);
}

}  // namespace treecast
