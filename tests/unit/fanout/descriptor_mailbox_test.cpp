#include "fanout/descriptor_mailbox.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "fanout/packet_ring.h"

namespace treecast {
namespace {

TEST(DescriptorMailbox, PassesOnlyTheDescriptorWithTheToken) {
  const std::unique_ptr<PacketRing> ring = PacketRing::create_ring(kKiB);
  const DescriptorMailbox sender;
  const DescriptorMailbox recipient;
  sender.send_descriptor(recipient.get_id(), 1, STDERR_FILENO);
  sender.send_descriptor(recipient.get_id(), 2, ring->get_descriptor());
  const std::unique_ptr<PacketRing> opened = PacketRing::open_ring(recipient.receive_descriptor(2));
  EXPECT_EQ(opened->get_id(), ring->get_id());
  EXPECT_LT(ftruncate(opened->get_descriptor(), 0), 0);
  EXPECT_EQ(recipient.receive_descriptor(1), -1);
}

}  // namespace
}  // namespace treecast
