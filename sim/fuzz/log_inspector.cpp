#include "sim/fuzz/log_inspector.h"

#include <algorithm>

namespace treecast::sim {
namespace {

/// Returns no bytes if any is unreadable.
Bytes read_bytes(FrameSink& sink, Offset offset, uint64_t size) {
  Bytes bytes(size);
  return sink.read(offset, bytes).empty() ? bytes : Bytes();
}

}  // namespace

Offset LogInspector::find_correct_end(FrameSink& sink, Offset known_end) {
  Offset end = sink.open().trimmed.end;
  Bytes section;
  while (const Frame* frame = find_correct_frame(sink, end)) {
    const FrameHeader& header = frame->header;
    end = header.get_log_end();
    if (header.kind < FrameKind::kContent) {
      // A dataset's sink locates content through the manifest.
      section.insert(section.end(), frame->bytes.begin() + header.get_header_size(), frame->bytes.end());
      sink.commit(header, section);
      if (header.is_section_end) section.clear();
    } else {
      end = std::max(end, known_end);
    }
  }
  return end;
}

bool LogInspector::contains_frame(ByteView bytes, Offset end) const {
  return std::ranges::any_of(verified_frames_, [&](const auto& entry) {
    const Frame& frame = entry.second;
    return frame.header.get_log_end() == end && as_text(bytes).find(as_text(frame.bytes)) != std::string_view::npos;
  });
}

const LogInspector::Frame* LogInspector::find_correct_frame(FrameSink& sink, Offset offset) {
  if (const auto known = verified_frames_.find(offset); known != verified_frames_.end()) {
    const Frame& frame = known->second;
    if (read_bytes(sink, offset, frame.bytes.size()) == frame.bytes) return &frame;
  }
  std::optional<Frame> frame = read_verified_frame(sink, offset);
  return frame ? &(verified_frames_[offset] = std::move(*frame)) : nullptr;
}

std::optional<LogInspector::Frame> LogInspector::read_verified_frame(FrameSink& sink, Offset offset) const {
  const std::optional<size_t> header_size = decode_header_size(read_bytes(sink, offset, kFramePrefixSize));
  if (!header_size) return std::nullopt;
  const auto header = verify_frame_header(read_bytes(sink, offset, *header_size), transfer_id_, offset, verifier_);
  if (!header) return std::nullopt;
  Bytes bytes = read_bytes(sink, offset, header->get_log_end() - offset);
  if (bytes.empty() || !verify_frame_payload(*header, ByteView(bytes).subspan(*header_size))) return std::nullopt;
  return Frame{*header, std::move(bytes)};
}

}  // namespace treecast::sim
