#include "storage/replica/frame_writer.h"

#include <fmt/core.h>

#include <utility>

#include "storage/log/trailer.h"

namespace treecast {

FrameWriter::Result FrameWriter::write_batch(const std::vector<Frame>& frames, Offset release_offset) {
  if (std::exchange(has_incomplete_batch_, true)) throw Error("an earlier batch of frames could not be written");
  Result result;
  std::vector<Payload> unflushed;
  for (const Frame& frame : frames) {
    const Pieces pieces = list_pieces(unflushed.emplace_back(join_small_pieces(frame.bytes)));
    if (frame.changed) {
      sink_->write_header(frame.header, pieces, *frame.changed);
    } else if (!frame.is_stored) {
      const FrameSink::WriteResult written = sink_->write(frame.header, pieces, release_offset);
      if (!written.trimmed.empty()) result.trimmed = written.trimmed;
      if (!written.is_written) {
        result.is_spool_unread = written.is_unread;
        break;
      }
    }
    ++result.frame_count;
  }
  sink_->flush();
  uint64_t header_size = 0;
  const auto commit_earlier_frames = [&] {
    for (std::vector<FrameHeader> headers; header_size < UncommittedFrames::kMaxSpanHeaderSize &&
                                           !(headers = uncommitted_.take_span(committed_end_, *sink_)).empty();) {
      for (const FrameHeader& header : headers) {
        commit_frame(header, {}, result);
        header_size += header.get_header_size();
      }
    }
  };
  commit_earlier_frames();
  for (const Frame& frame : std::span(frames).first(result.frame_count)) {
    if (!frame.is_verified) continue;
    const Pieces pieces = list_pieces(frame.bytes);
    if (frame.header.log_offset == committed_end_) {
      commit_frame(frame.header, pieces, result);
      commit_earlier_frames();
    } else {
      uncommitted_.add_frame(frame.header, slice_pieces(pieces, {0, frame.header.get_header_size()}));
    }
  }
  result.seeded_content = sink_->get_seeded_content();
  result.spool_window = sink_->get_spool_window();
  has_incomplete_batch_ = false;
  return result;
}

void FrameWriter::commit_frame(const FrameHeader& header, const Pieces& pieces, Result& result) {
  committed_end_ = header.get_log_end();
  result.last_committed = header;
  if (header.kind != FrameKind::kContent) {
    append_pieces(slice_pieces(pieces, {header.get_header_size(), kMaxFrameSize}), section_);
  }
  if (!header.is_section_end) return sink_->commit(header, {});

  const Bytes section = std::exchange(section_, {});
  if (header.kind == FrameKind::kTrailer) {
    const std::optional<Trailer> trailer = decode<Trailer>(section);
    if (!trailer) throw Error(fmt::format("the signed trailer of {} bytes is malformed", section.size()));
    result.checksum = trailer->checksum;
  }
  sink_->commit(header, section);
}

}  // namespace treecast
