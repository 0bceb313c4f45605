#include "treecast/stream_reader.h"

#include <fmt/format.h>

#include <charconv>
#include <utility>

#include "runtime/client/directory_watcher.h"
#include "runtime/client/receiver_query.h"
#include "runtime/control/control_client.h"
#include "runtime/log.h"
#include "runtime/naming.h"
#include "storage/fs/posix_file_system.h"
#include "storage/stream/spool_reader.h"
#include "storage/stream/stream_history.h"

namespace treecast {
namespace {

/// An ejected receiver can catch up from its neighbours and be readmitted. The ejection is final for a reader once the
/// receiver has made no progress for this long.
constexpr Duration kReadmissionTimeout = 5s;
constexpr Duration kStatusInterval = 1s;
/// The same for a damaged frame. Covers the receiver's search for a neighbour that retains it.
constexpr Duration kRepairTimeout = 20s;
/// A reader that keeps up runs out of data after every frame. It loads the transfer's state only this often.
constexpr Duration kStateLoadInterval = 200ms;

/// A consumer stores this text with its offset. The suffix names the latest take-over that the offset accounts for.
std::string format_transfer_id(TransferId transfer_id, uint64_t term) {
  return term == 0 ? fmt::format("{:016x}", transfer_id) : fmt::format("{:016x}.{}", transfer_id, term);
}

uint64_t parse_term(std::string_view transfer_id) {
  uint64_t term = 0;
  const size_t separator = transfer_id.find('.');
  if (separator != std::string_view::npos) std::from_chars(&transfer_id[separator] + 1, &transfer_id.back() + 1, term);
  return term;
}

TransferId find_stored_transfer(const Path& data_directory, const std::string& name, const std::string& transfer_id) {
  require_spool_access(data_directory, name);
  for (const SpoolFiles& files : list_spools(get_posix_file_system(), get_spool_directory(data_directory, name))) {
    if (format_transfer_id(files.get_transfer_id(), parse_term(transfer_id)) == transfer_id)
      return files.get_transfer_id();
  }
  throw UsageError(fmt::format("{:?} holds no transfer {:?} of stream {}", data_directory.string(), transfer_id, name));
}

std::optional<std::string> describe_final_state(const SpoolReadResult& result) {
  switch (result.state) {
    case SpoolReadState::kTrimmed:
      return fmt::format("this receiver does not hold it; the earliest offset after it is {}", result.resume_offset);
    case SpoolReadState::kReplaced:
      return "the stream was cancelled or replaced before its end";
    case SpoolReadState::kAbandoned:
      return fmt::format("a take-over has replaced this receiver's bytes from offset {} on", result.resume_offset);
    case SpoolReadState::kMissedTakeOver:
      return fmt::format(
          "the stream was replaced, and a take-over that this receiver missed may have replaced its bytes from offset "
          "{} on",
          result.resume_offset);
    default:
      return std::nullopt;
  }
}

}  // namespace

class StreamReader::Implementation {
 public:
  Implementation(const std::filesystem::path& data_directory, const std::string& name, const SpoolReadOptions& options)
      : data_directory_(data_directory),
        name_(name),
        base_(options.base),
        spool_(get_posix_file_system(), data_directory, name, options) {}

  ByteView read() {
    try {
      return read_frame();
    } catch (const Error&) {
      require_spool_access(data_directory_, name_);
      throw;
    }
  }

  uint64_t get_offset() const { return spool_.get_offset(); }
  std::string get_transfer_id() const {
    const std::optional<TransferId> transfer_id = spool_.get_transfer_id();
    return transfer_id ? format_transfer_id(*transfer_id, get_latest_term(spool_.get_take_overs())) : "";
  }

 private:
  ByteView read_frame() {
    progress_time_ = TimePoint::clock::now();
    for (TimePoint now = progress_time_; now < next_state_load_time_; now = TimePoint::clock::now()) {
      if (const auto result = spool_.read_appended()) {
        if (const std::optional<std::string> cause = describe_final_state(*result))
          throw Error(describe_failure(*cause));
        return result->data;
      }
      watcher_.wait_for_change(spool_.get_watch_directory(), next_state_load_time_ - now);
    }
    next_state_load_time_ = TimePoint::clock::now() + kStateLoadInterval;
    while (true) {
      const SpoolReadResult result = spool_.read();
      if (result.state == SpoolReadState::kUnknownBranch) throw_missed_take_over(result.resume_offset);
      if (!result.data.empty() || result.state == SpoolReadState::kEnded) return result.data;
      if (const std::optional<std::string> cause = describe_final_state(result)) throw Error(describe_failure(*cause));
      if (result.state == SpoolReadState::kDamaged) request_repair();
      check_progress(result);
      watcher_.wait_for_change(spool_.get_watch_directory(), kStatusInterval);
    }
  }

  [[noreturn]] void throw_missed_take_over(uint64_t offset) const {
    throw Error(describe_failure(
        fmt::format("a take-over may have replaced the bytes that the consumer read from offset {} on. Roll the "
                    "consumer back to that offset or, if it read them after the take-over, pass --transfer {}",
                    offset, get_transfer_id())));
  }

  std::string describe_failure(std::string_view cause) const {
    return fmt::format("cannot read stream {} at offset {}: {}", name_, get_offset(), cause);
  }

  /// The receiver's periodic check for damage marks may come after kRepairTimeout. The request is repeated, because it
  /// is lost if the receiver does not answer.
  void request_repair() {
    const TimePoint now = TimePoint::clock::now();
    if (now < next_repair_request_time_) return;
    next_repair_request_time_ = now + kStatusInterval;
    query_control_socket(data_directory_, {"check_damage"});
  }

  /// Throws if the receiver is ejected or the next frame is damaged, and no more bytes can be expected.
  void check_progress(const SpoolReadResult& result) {
    const TimePoint now = TimePoint::clock::now();
    std::optional<std::string> reason = get_reason_name(result.ejection_reason);
    if (now - progress_time_ < kStatusInterval) return;
    if (result.state == SpoolReadState::kNotBegun && !std::exchange(has_logged_wait_, true)) {
      write_log(LogSeverity::kInfo,
                fmt::format("waiting for stream {}: {}", name_,
                            spool_.load_current_transfer()
                                ? "the current one has another --base"
                                : describe_missing_transfer(data_directory_, TransferKind::kStream)));
    }
    const TransferStatus transfer =
        find_transfer_status(data_directory_, TransferKind::kStream, name_).value_or(TransferStatus{});
    if (result.state == SpoolReadState::kNotBegun && !base_.empty() && transfer.base != base_) {
      progress_time_ = now;  // The status is that of another stream.
      return;
    }
    // A receiver whose disk has failed cannot store its notice.
    if (transfer.state == "ejected") reason = transfer.ejection_reason;
    // Re-verification, and catch-up below the reader's offset, are progress that yields no bytes for this reader.
    const bool has_advanced = std::exchange(receiver_offset_, transfer.durable_offset) != transfer.durable_offset;
    if (has_advanced || (!reason && result.state != SpoolReadState::kDamaged)) progress_time_ = now;
    if (now - progress_time_ < (reason ? kReadmissionTimeout : kRepairTimeout)) return;
    if (!reason) throw Error(describe_failure("the stored data is damaged, and no running receiver has repaired it"));
    throw EjectedError(describe_failure(fmt::format("this receiver was ejected ({})", *reason)));
  }

  std::filesystem::path data_directory_;
  std::string name_;
  std::string base_;
  SpoolReader spool_;
  bool has_logged_wait_ = false;
  DirectoryWatcher watcher_;
  uint64_t receiver_offset_ = 0;
  TimePoint progress_time_;
  TimePoint next_state_load_time_ = kInfinitePast;
  TimePoint next_repair_request_time_ = kInfinitePast;
};

std::vector<StoredStream> list_stored_streams(const std::filesystem::path& data_directory, const std::string& name) {
  check_label("stream name", name);
  require_spool_access(data_directory, name);
  FileSystem& file_system = get_posix_file_system();
  const auto current = SpoolReader(file_system, data_directory, name, {}).load_current_transfer();
  const auto history = StreamHistory::load(file_system, get_history_path(get_spool_directory(data_directory, name)));
  std::vector<StoredStream> streams;
  for (const SpoolFiles& files : list_spools(file_system, get_spool_directory(data_directory, name))) {
    const SpoolCheckpoint checkpoint = files.load_checkpoint();
    const StreamHistory::Entry* entry = history.find_entry(files.get_transfer_id());
    // If the transfer record is unreadable, the history shows which stream began last.
    const bool is_current = current ? current->announcement.value.transfer.id == files.get_transfer_id()
                                    : entry && !entry->is_lost && entry == &history.entries.back();
    uint64_t term = entry ? get_latest_term(entry->take_overs) : 0;
    if (is_current && current) term = get_latest_term(current->announcement.value.take_overs);
    streams.push_back({format_transfer_id(files.get_transfer_id(), term), find_earliest_offset(files, 0),
                       checkpoint.synced_end.content_offset, is_current});
  }
  return streams;
}

StreamReader::StreamReader(const std::filesystem::path& data_directory, const std::string& name, uint64_t offset,
                           const StreamReaderOptions& options) {
  check_label("stream name", name);
  check_stream_base(options.base);
  SpoolReadOptions spool_options{.offset = offset,
                                 .marks_skipped_as_read = options.marks_skipped_as_read,
                                 .start = static_cast<SpoolStart>(options.start),
                                 .base = options.base,
                                 .consumer_term = parse_term(options.transfer_id),
                                 .wait_until_consumed = options.wait_until_consumed};
  if (!options.transfer_id.empty()) {
    spool_options.transfer_id = find_stored_transfer(data_directory, name, options.transfer_id);
  }
  implementation_ = std::make_unique<Implementation>(data_directory, name, spool_options);
}

StreamReader::~StreamReader() = default;
std::span<const uint8_t> StreamReader::read() { return implementation_->read(); }
uint64_t StreamReader::get_offset() const { return implementation_->get_offset(); }

std::string StreamReader::get_transfer_id() const { return implementation_->get_transfer_id(); }

}  // namespace treecast
