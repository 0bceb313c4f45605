#include "storage/stream/pending_frames.h"

#include <algorithm>

#include "storage/fs/pieces.h"

namespace treecast {

void PendingFrames::append(ByteView input) {
  while (!input.empty()) {
    const uint64_t used_size = size_ % max_payload_size_;
    if (used_size == 0) buffers_.push_back(allocate_buffer(header_capacity_ + max_payload_size_));
    const size_t size = std::min<uint64_t>(input.size(), max_payload_size_ - used_size);
    std::copy_n(input.data(), size, &buffers_.back().bytes[header_capacity_ + used_size]);
    input = input.subspan(size);
    size_ += size;
  }
}

PendingFrames PendingFrames::take_frames(bool includes_partial_frame) {
  PendingFrames taken(max_payload_size_, header_capacity_);
  taken.size_ = includes_partial_frame ? size_ : size_ - size_ % max_payload_size_;
  size_ -= taken.size_;
  for (; buffers_.size() > (size_ > 0 ? 1 : 0); buffers_.pop_front())
    taken.buffers_.push_back(std::move(buffers_.front()));
  return taken;
}

std::vector<SharedBytes> PendingFrames::build_frames(const FrameBuilder& builder, LogPosition& position,
                                                     Digest& checksum) && {
  std::vector<SharedBytes> frames;
  for (const Buffer& buffer : buffers_) {
    const ByteView payload = buffer.bytes.subspan(header_capacity_, std::min(size_, max_payload_size_));
    size_ -= payload.size();
    const Bytes header = builder.build_header(FrameKind::kContent, payload, /*is_last=*/false, position, &checksum);
    const Range range{header_capacity_ - header.size(), header_capacity_ + payload.size()};
    std::ranges::copy(header, &buffer.bytes[range.begin]);
    frames.push_back(buffer.share(range));
    // The sender's cache counts log bytes, so a small frame must not keep a large buffer.
    if (range.size() < buffer.bytes.size() / 4 * 3) frames.back() = join_pieces({&frames.back().bytes, 1});
  }
  buffers_.clear();
  return frames;
}

}  // namespace treecast
