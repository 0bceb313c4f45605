#include "runtime/node/payload_buffers.h"

#include <gtest/gtest.h>

#include <deque>

namespace treecast {
namespace {

constexpr size_t kPacketSize = 64 * kKiB;

SharedBytes receive_packet(PayloadBuffers& buffers) {
  buffers.reserve_bytes(kPacketSize);
  buffers.commit_bytes(kPacketSize, /*transfer_tag=*/0);
  SharedBytes packet = buffers.take_batch();
  buffers.release_unused_buffers();
  return packet;
}

/// Receives `size` bytes and keeps the latest 8 MiB. Returns the size of the largest buffer.
size_t measure_max_buffer_size(PayloadBuffers& buffers, uint64_t size) {
  std::deque<SharedBytes> packets;
  size_t buffer_size = 0;
  size_t max_buffer_size = 0;
  for (uint64_t offset = 0; offset < size; offset += kPacketSize) {
    SharedBytes packet = receive_packet(buffers);
    buffer_size = kPacketSize + (!packets.empty() && packets.back().owner == packet.owner ? buffer_size : 0);
    max_buffer_size = std::max(max_buffer_size, buffer_size);
    packets.push_back(std::move(packet));
    if (packets.size() * kPacketSize > 8 * kMiB) packets.pop_front();
  }
  return max_buffer_size;
}

TEST(PayloadBuffers, FreesABufferOnceNobodyKeepsItsBytes) {
  PayloadBuffers buffers;
  SharedBytes packet = receive_packet(buffers);
  EXPECT_EQ(receive_packet(buffers).bytes.data(), packet.bytes.data() + kPacketSize);
  const std::weak_ptr<const void> owner = std::exchange(packet, {}).owner;
  buffers.release_unused_buffers();
  EXPECT_TRUE(owner.expired());
}

TEST(PayloadBuffers, UsesHugePagesOnlyForALongFlow) {
  PayloadBuffers buffers;
  EXPECT_EQ(measure_max_buffer_size(buffers, 300 * kMiB), kHugePageSize);
  buffers.release_unused_buffers();
  EXPECT_EQ(measure_max_buffer_size(buffers, 200 * kMiB), kMiB);
}

}  // namespace
}  // namespace treecast
