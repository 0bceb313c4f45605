#include "storage/replica/uncommitted_frames.h"

#include <fmt/core.h>

namespace treecast {
namespace {

/// Returns no bytes if the header is unreadable.
Bytes read_encoded_header(FrameSink& sink, Offset offset) {
  Bytes bytes(kFramePrefixSize);
  if (!sink.read(offset, bytes).empty()) return {};
  bytes.resize(decode_header_size(bytes).value_or(0));
  return sink.read(offset, bytes).empty() ? bytes : Bytes();
}

}  // namespace

void UncommittedFrames::add_frame(const FrameHeader& header, std::span<const ByteView> encoded_header) {
  const auto next = spans_.lower_bound(header.log_offset);
  Span* span = next == spans_.begin() ? nullptr : &std::prev(next)->second;
  if (!span || span->end != header.log_offset || span->header_size >= kMaxSpanHeaderSize) {
    span = &spans_[header.log_offset];
  }
  span->end = header.get_log_end();
  span->header_size += header.get_header_size();
  for (const ByteView piece : encoded_header) span->hasher.update(piece);
}

std::vector<FrameHeader> UncommittedFrames::take_span(Offset begin, FrameSink& sink) {
  auto node = spans_.extract(begin);
  if (!node) return {};
  Span& span = node.mapped();
  std::vector<FrameHeader> headers;
  Sha256 hasher;
  for (Offset offset = begin; offset < span.end; offset = headers.back().get_log_end()) {
    const Bytes bytes = read_encoded_header(sink, offset);
    std::optional<FrameHeader> header = decode_frame_header(bytes);
    if (!header || header->log_offset != offset) break;
    hasher.update(bytes);
    headers.push_back(std::move(*header));
  }
  if (hasher.finish() != span.hasher.finish()) {
    throw StoredDataChangedError(fmt::format("a frame header between log offsets {} and {}", begin, span.end));
  }
  return headers;
}

}  // namespace treecast
