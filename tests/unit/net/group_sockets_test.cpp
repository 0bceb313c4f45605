#include "net/group_sockets.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <sys/socket.h>

#include <cstring>

#include "base/range_set.h"
#include "net/datagram_reader.h"

namespace treecast {
namespace {

/// Subscriber 1 has joined a loopback address. Each turn of the loop reads at most 16 numbered datagrams.
struct GroupSocketsTest : testing::Test {
  static constexpr uint32_t kDatagramSize = 60'000;

  void send_datagrams(uint64_t count) {
    Bytes datagram(kDatagramSize);
    const iovec buffer{datagram.data(), datagram.size()};
    const OutgoingBatch batch{{destination}, {&buffer, 1}, kDatagramSize};
    for (; count > 0; --count, ++sent_count) {
      std::memcpy(datagram.data(), &sent_count, sizeof sent_count);
      ASSERT_EQ(source.send_batches({&batch, 1}), 1);
    }
  }

  std::optional<TimePoint> read_socket(UdpSocket& socket) {
    const auto record_number = [&](const Address&, ByteView datagram) {
      uint64_t number = 0;
      std::memcpy(&number, datagram.data(), sizeof number);
      received.insert_value(number);
    };
    group_socket = &socket;
    return reader.read_datagrams(socket, record_number, 16);
  }

  void read_all() {
    while (loop.run_once(TimePoint::clock::now() + 50ms)) {
    }
  }

  const Address loopback = Address::from_ipv4(0x7f000001, 0);
  EventLoop loop;
  SocketCounters counters;
  DatagramReader reader;
  UdpSocket source{{loopback}, counters};
  GroupSockets groups{loop, counters, std::bind_front(&GroupSocketsTest::read_socket, this)};
  const Address destination{loopback.ip, groups.join_group(1, {loopback})};
  UdpSocket* group_socket = nullptr;  ///< Set by the first read.
  uint64_t sent_count = 0;
  RangeSet received;
};

TEST_F(GroupSocketsTest, OverflowDropsOneRangeUntilTheQueueIsEmpty) {
  send_datagrams(3 * SocketOptions{}.receive_buffer_size / kDatagramSize);
  loop.run_once(kInfinitePast);
  while (groups.get_backlog_time(1) != kInfiniteFuture) {
    send_datagrams(8);
    loop.run_once(kInfinitePast);
  }
  const uint64_t queued_count = received.get_contiguous_end(0);
  send_datagrams(1);
  read_all();
  EXPECT_EQ(received, (RangeSet{{0, queued_count}, {sent_count - 1, sent_count}}));
}

// The kernel counts a filtered datagram as it counts one with a wrong checksum.
TEST_F(GroupSocketsTest, DropWithoutAnOverflowLosesNoOtherDatagram) {
  send_datagrams(1);
  read_all();
  sock_filter reject_all{.code = BPF_RET | BPF_K, .k = 0};
  const sock_fprog program{1, &reject_all};
  const int descriptor = group_socket->get_descriptor();
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  send_datagrams(1);
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_DETACH_FILTER, &program, sizeof program), 0);
  ASSERT_EQ(group_socket->get_receive_queue().drop_count, 1);
  if (group_socket->get_receive_buffer_size() < kMinReceiveBufferSize) GTEST_SKIP() << "net.core.rmem_max is too low";

  send_datagrams(24);
  loop.run_once(kInfinitePast);
  send_datagrams(8);
  read_all();

  EXPECT_EQ(received, (RangeSet{{0, 1}, {2, sent_count}}));
}

TEST_F(GroupSocketsTest, SharedSocketIsPausedOnlyByAllOfItsSubscribers) {
  EXPECT_EQ(groups.join_group(2, {loopback}), destination.port);
  groups.set_paused(1, true);
  send_datagrams(1);
  read_all();
  groups.set_paused(2, true);
  send_datagrams(1);
  read_all();
  EXPECT_EQ(received, (RangeSet{{0, 1}}));
  EXPECT_LT(groups.get_backlog_time(1), TimePoint::clock::now());
  groups.set_paused(1, false);
  read_all();
  EXPECT_EQ(received, (RangeSet{{0, 2}}));
  EXPECT_EQ(groups.get_backlog_time(2), kInfiniteFuture);
}

}  // namespace
}  // namespace treecast
