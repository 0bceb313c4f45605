#include "storage/stream/stream_transfer.h"

#include <fmt/format.h>

#include "protocol/stream/retired_keys.h"
#include "storage/source/notice_journal.h"
#include "storage/stream/spool_source.h"
#include "storage/stream/stream_history.h"
#include "treecast/error.h"

namespace treecast {
namespace {

struct RecoveredSpool {
  std::shared_ptr<Spool> spool;
  uint64_t spooled_offset = 0;
  bool has_ended = false;
  Digest checksum{};
};

SpoolFiles get_spool_files(FileSystem& file_system, const Path& directory, TransferId transfer_id) {
  return {file_system, get_transfer_directory(directory, transfer_id), transfer_id};
}

[[noreturn]] void refuse_resume(const SenderStore& state, uint64_t spooled_offset, std::string_view requirement) {
  throw UsageError(
      fmt::format("stream {:?} is unfinished and spooled up to offset {}: resume it with {}, or remove {:?} "
                  "to start a new stream",
                  state.get_name(), spooled_offset, requirement, state.get_directory().string()));
}

[[noreturn]] void report_damage(const SenderStore& state, uint64_t content_offset) {
  throw Error(
      fmt::format("the spool of stream {:?} is damaged at offset {}; remove {:?} to start a new stream, or to continue "
                  "this one with --take-over",
                  state.get_name(), content_offset, state.get_directory().string()));
}

LogPosition find_last_segment(const SpoolFiles& files) {
  const std::vector<LogPosition> segments = files.list_segments();
  return segments.empty() ? LogPosition{} : segments.back();
}

/// Retires the previous key at the spool's end.
void save_signing_key(const Spool& spool, const PublicKey& key) {
  SpoolCheckpoint checkpoint = spool.get_checkpoint();
  if (checkpoint.signing_key) checkpoint.retired_keys.push_back({*checkpoint.signing_key, spool.get_end()});
  limit_retired_keys(checkpoint, spool.get_end());
  if (checkpoint.dropped_key_end > checkpoint.release_offset) {
    throw UsageError(
        fmt::format("the spool holds unconfirmed frames of {} keys; resume the stream with its previous --key",
                    checkpoint.retired_keys.size() + 1));
  }
  checkpoint.signing_key = key;
  spool.get_files().save_checkpoint(checkpoint);
}

/// Opens the current transfer's spool and verifies its unreleased frames. A frame that is lost or damaged after its
/// sync is an error: it may have been sent, so that writing another in its place would contradict it.
RecoveredSpool recover_spool(const SenderStore& state, const TransferRequest& request, uint64_t buffer_size) {
  const TransferIdentity& identity = state.get_transfer()->identity;
  const SpoolFiles files = get_spool_files(state.get_file_system(), state.get_directory(), identity.id);
  files.require_readable_records();
  const SpoolCheckpoint stored = files.load_checkpoint();
  // Only the checkpoint has the take-overs and the keys.
  if (stored.is_rebuilt) report_damage(state, stored.retained_begin.content_offset);
  const PublicKey signing_key = stored.signing_key.value_or(request.signer.get_public_key());
  const auto spool =
      std::make_shared<Spool>(files, identity.log_begin, Verifier({signing_key}).with_retired_keys(stored.retired_keys),
                              buffer_size, /*has_durable_synced_end=*/true);
  spool->recover();

  bool has_ended = false;
  const auto detect_trailer = [&](const FrameHeader& header, ByteView) {
    has_ended = header.kind == FrameKind::kTrailer;
  };
  const LogPosition end = spool->verify_frames(spool->find_position(stored.dropped_key_end), detect_trailer);
  const std::optional<Digest> checksum = spool->load_checksum(end.log_offset);
  if (end.log_offset != spool->get_end() || !checksum) report_damage(state, end.content_offset);
  if (stored.signing_key == request.signer.get_public_key()) return {spool, end.content_offset, has_ended, *checksum};
  save_signing_key(*spool, request.signer.get_public_key());
  return recover_spool(state, request, buffer_size);
}

/// Returns nullopt if the request starts a new transfer.
std::optional<RecoveredSpool> resume_spool(const SenderStore& state, const TransferRequest& request,
                                           const TransferRecord& requested, const StreamRequest& stream) {
  const std::optional<TransferRecord>& stored = state.get_transfer();
  if (!stored || stored->outcome != TransferOutcome::kUnfinished) return std::nullopt;
  const SpoolFiles files = get_spool_files(state.get_file_system(), state.get_directory(), stored->identity.id);
  // Release 0.1.0 stored only a digest of the key.
  const SpoolCheckpoint checkpoint = files.load_checkpoint();
  if (!checkpoint.is_rebuilt && !checkpoint.signing_key &&
      stored->configuration_digest != requested.configuration_digest) {
    if (files.list_segments().empty() || find_last_segment(files).log_offset < stored->identity.log_begin)
      return std::nullopt;
    refuse_resume(state, checkpoint.synced_end.content_offset, "its original --key");
  }
  stream.check_base_of(stored->identity);
  RecoveredSpool recovered = recover_spool(state, request, stream.buffer_size);
  if (recovered.spooled_offset > 0 && !stream.input_offset && !stream.starts_at_spooled_offset) {
    refuse_resume(state, recovered.spooled_offset, "--input-offset");
  }
  return recovered;
}

/// Outside the stream's directory, which an operator removes to start a new stream.
Path get_sender_history_path(const SenderStore& state) {
  return state.get_directory().parent_path().parent_path() / "stream-history" / (state.get_name() + ".history");
}

void record_stream(const SenderStore& state, const TransferIdentity& transfer, const StreamBranch& branch = {}) {
  StreamHistory::record_transfer(state.get_file_system(), get_sender_history_path(state), transfer, branch);
}

}  // namespace

void StreamRequest::check_base_of(const TransferIdentity& transfer) const {
  if (base.empty() || base == transfer.base) return;
  throw UsageError(
      fmt::format("the unfinished stream {:?} has the base {:?}, not --base {}; --end-previous ends it first",
                  transfer.name, transfer.base, base));
}

SenderTransfer<StreamSource> open_stream_transfer(SenderStore& state, const TransferRequest& request,
                                                  const StreamRequest& stream) {
  if (stream.buffer_size == 0) throw UsageError("--buffer must be greater than 0");
  TransferRecord record = request.build_record(state);
  std::optional<RecoveredSpool> recovered = resume_spool(state, request, record, stream);
  const bool is_resumed = recovered.has_value();
  const uint64_t spooled_offset = is_resumed ? recovered->spooled_offset : 0;
  if (stream.input_offset > spooled_offset) {
    throw UsageError(fmt::format("--input-offset {} leaves a gap: stream {:?} is spooled up to offset {}",
                                 *stream.input_offset, state.get_name(), spooled_offset));
  }
  const auto load_history = [&] {
    return StreamHistory::load(state.get_file_system(), get_sender_history_path(state));
  };
  if (!is_resumed) {
    const std::optional<TransferRecord>& previous = state.get_transfer();
    if (previous && !load_history().find_entry(previous->identity.id)) record_stream(state, previous->identity);
    record.identity.base = stream.base;
    record.identity.name_reuse = stream.name_reuse;
    record.identity.name_reuse = load_history().find_name_reuse(record.identity);
    state.begin_transfer(std::move(record));
    recovered = recover_spool(state, request, stream.buffer_size);
  }
  const EarlierStream& earlier = stream.earlier_stream;
  if (!earlier.take_overs.empty() && !load_history().find_entry(earlier.transfer_id))
    record_stream(state, {.id = earlier.transfer_id});
  record_stream(state, state.get_transfer()->identity,
                {.take_overs = recovered->spool->get_checkpoint().take_overs, .earlier_stream = earlier});
  return {.identity = state.get_transfer()->identity,
          .is_resumed = is_resumed,
          .source = std::make_unique<SpoolSource>(
              recovered->spool, recovered->has_ended, recovered->checksum, request, stream,
              load_history().find_taken_over_stream(state.get_transfer()->identity.id)),
          .journal = std::make_unique<NoticeJournal>(state, request.executors.sync)};
}

uint64_t read_spooled_offset(FileSystem& file_system, const SenderStateSummary& stream) {
  const SpoolFiles files = get_spool_files(file_system, stream.directory, stream.record.identity.id);
  return files.load_checkpoint().synced_end.content_offset;
}

}  // namespace treecast
