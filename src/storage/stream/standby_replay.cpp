#include "storage/stream/standby_replay.h"

#include "storage/stream/segment_cursor.h"

namespace treecast {
namespace {

constexpr uint64_t kMaxOverlapSize = kMiB;

bool has_unfinished_stream(const SenderStore& state) {
  return state.get_transfer() && state.get_transfer()->outcome == TransferOutcome::kUnfinished;
}

}  // namespace

void abandon_replaced_stream(SenderStore& state, const StandbyDecision& decision) {
  if (!decision.latest || !has_unfinished_stream(state)) return;
  if (decision.action == StandbyAction::kStart || state.get_transfer()->identity.id != decision.latest->transfer.id)
    state.record_outcome(TransferOutcome::kCancelled);
}

std::optional<uint64_t> find_replay_offset(const SenderStore& state) {
  if (!has_unfinished_stream(state)) return 0;
  const TransferId id = state.get_transfer()->identity.id;
  const SpoolFiles files{state.get_file_system(), get_transfer_directory(state.get_directory(), id), id};
  const SpoolCheckpoint checkpoint = files.load_checkpoint();
  const std::optional<FrameHeader> last_header = find_header_before(files, checkpoint.synced_end.log_offset);
  if (last_header && last_header->kind == FrameKind::kTrailer) return std::nullopt;
  const uint64_t end = checkpoint.synced_end.content_offset;
  return std::max(checkpoint.retained_begin.content_offset, end - std::min(end, kMaxOverlapSize));
}

}  // namespace treecast
