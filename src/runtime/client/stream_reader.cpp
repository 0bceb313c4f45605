#include "treecast/stream_reader.h"

#include <fmt/format.h>

#include <utility>

#include "runtime/client/directory_watcher.h"
#include "runtime/client/receiver_query.h"
#include "runtime/naming.h"
#include "storage/fs/posix_file_system.h"
#include "storage/source/sender_state.h"
#include "storage/stream/spool_reader.h"

namespace treecast {
namespace {

/// An ejected receiver can catch up from its neighbours and be readmitted. The ejection is final for a reader once the
/// receiver has made no progress for this long.
constexpr Duration kReadmissionTimeout = 5s;
constexpr Duration kStatusInterval = 1s;

}  // namespace

class StreamReader::Implementation {
 public:
  Implementation(const std::filesystem::path& data_directory, const std::string& name, uint64_t offset)
      : data_directory_(data_directory), name_(name), spool_(get_posix_file_system(), data_directory, name, offset) {}

  ByteView read() {
    progress_time_ = TimePoint::clock::now();
    while (true) {
      const SpoolReadResult result = spool_.read();
      if (!result.data.empty() || result.state == SpoolReadState::kEnded) return result.data;
      if (result.state == SpoolReadState::kTrimmed) throw Error(describe_failure("the spool no longer holds the data"));
      if (result.state == SpoolReadState::kReplaced) {
        throw Error(describe_failure("the stream was cancelled or replaced before its end"));
      }
      check_ejection(result.ejection_reason);
      watcher_.wait_for_change(spool_.get_watch_directory(), kStatusInterval);
    }
  }

  uint64_t get_offset() const { return spool_.get_offset(); }

 private:
  std::string describe_failure(std::string_view cause) const {
    return fmt::format("cannot read stream {} at offset {}: {}", name_, get_offset(), cause);
  }

  /// Throws EjectedError if the receiver is ejected and cannot be expected to deliver more bytes.
  void check_ejection(std::optional<EjectionReason> stored_reason) {
    const TimePoint now = TimePoint::clock::now();
    std::optional<std::string> reason = get_reason_name(stored_reason);
    if (stored_reason != EjectionReason::kDataExpired) {
      if (now - progress_time_ < kStatusInterval) return;
      const TransferStatus transfer =
          find_transfer_status(data_directory_, TransferKind::kStream, name_).value_or(TransferStatus{});
      // A receiver whose disk has failed cannot store its notice.
      if (transfer.state == "ejected") reason = transfer.ejection_reason;
      // Re-verification, and catch-up below the reader's offset, are progress that yields no bytes for this reader.
      const bool has_advanced = std::exchange(receiver_offset_, transfer.durable_offset) != transfer.durable_offset;
      if (!reason || has_advanced) progress_time_ = now;
      if (now - progress_time_ < kReadmissionTimeout) return;
    }
    throw EjectedError(describe_failure(fmt::format("this receiver was ejected ({})", *reason)));
  }

  std::filesystem::path data_directory_;
  std::string name_;
  SpoolReader spool_;
  DirectoryWatcher watcher_;
  uint64_t receiver_offset_ = 0;
  TimePoint progress_time_;
};

StreamReader::StreamReader(const std::filesystem::path& data_directory, const std::string& name, uint64_t offset) {
  check_label("stream name", name);
  implementation_ = std::make_unique<Implementation>(data_directory, name, offset);
}

StreamReader::~StreamReader() = default;
std::span<const uint8_t> StreamReader::read() { return implementation_->read(); }
uint64_t StreamReader::get_offset() const { return implementation_->get_offset(); }

}  // namespace treecast
