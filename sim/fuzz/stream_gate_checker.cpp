#include "sim/fuzz/stream_gate_checker.h"

#include <utility>

#include "sim/fuzz/violation.h"
#include "storage/stream/segment_cursor.h"
#include "storage/stream/stream_receipt.h"

namespace treecast::sim {
namespace {

/// Returns the end of the consecutive, intact frames from the trim point on that agree with `content` below `end`.
uint64_t find_correct_end(const SpoolFiles& files, const Bytes* content, uint64_t end) {
  LogPosition position = files.load_checkpoint().retained_begin;
  Bytes frame;
  for (const LogPosition segment : files.list_segments()) {
    if (segment != position) continue;
    SegmentCursor cursor = SegmentCursor::open(files, segment, segment).value();
    while (const std::optional<FrameHeader> header =
               position.content_offset < end ? cursor.read_header() : std::nullopt) {
      if (!cursor.read_frame(*header, frame)) return position.content_offset;
      const ByteView bytes = ByteView(frame).last(header->get_content_end() - header->content_offset);
      if (content && !std::ranges::equal(bytes, ByteView(*content).subspan(header->content_offset, bytes.size())))
        return position.content_offset;
      cursor.advance_past(*header);
      position = cursor.get_position();
    }
  }
  return position.content_offset;
}

}  // namespace

void StreamGateChecker::check_member(MemberIndex member, Machine& machine, const TransferIdentity& transfer,
                                     const Bytes* content) {
  if (!machine.can_run_applications() || machine.get_data_loss_count() > 0 || machine.has_failed_segment_read()) return;
  const Path directory = get_spool_directory(kDataDirectory, transfer.name);
  const SpoolFiles files(machine.file_system, directory, transfer.id);
  const StreamReceipt receipt = load_stream_receipt(files, std::nullopt);
  const uint64_t end = std::min(receipt.released_offset, receipt.gap.empty() ? kMaxOffset : receipt.gap.begin);
  const std::tuple state(end, machine.get_power_cut_count(), content ? content->data() : nullptr);
  if (std::exchange(checked_states_[member], state) == state) return;
  if (end > released_offset_)
    throw Violation("gate: member {} opens through offset {}, but only {} is released", member, end, released_offset_);
  const uint64_t first_offset = files.load_checkpoint().first_offset;
  if (first_offset > 0 && end >= first_offset)
    throw Violation("gate: member {} opens through offset {}, but has joined at {}", member, end, first_offset);
  MemoryFileSystem durable_disk = machine.file_system.copy_durable_state();
  if (const uint64_t correct_end = find_correct_end({durable_disk, directory, transfer.id}, content, end);
      correct_end < end)
    throw Violation("gate: member {} opens through offset {}, but durably holds the stream only to {}", member, end,
                    correct_end);
}

}  // namespace treecast::sim
