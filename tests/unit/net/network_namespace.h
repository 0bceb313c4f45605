#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include "net/descriptor.h"

namespace treecast {

/// Runs a test in a new network namespace, or skips it without root. Besides loopback, the namespace has the interface
/// test0 (MTU 1400, 10.201.0.1/24 and fd77::1/64), whose packets go to an unused interface of the same namespace.
/// The neighbour 10.201.0.2 is known, so packets for it reach test0's queue.
class NetworkNamespaceTest : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "creating a network namespace needs root";
    run_command(
        "ip link set lo up && ip link add test0 mtu 1400 type veth peer name test1 && ip link set test1 up && "
        "ip link set test0 up && ip address add 10.201.0.1/24 dev test0 && ip address add fd77::1/64 dev test0 nodad "
        "&& "
        "ip neighbour add 10.201.0.2 lladdr 02:00:00:00:00:02 dev test0");
  }
  void TearDown() override { setns(original_namespace_.get(), CLONE_NEWNET); }

  static void run_command(const char* command) { ASSERT_EQ(std::system(command), 0) << command; }

 private:
  Descriptor original_namespace_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open"};
};

}  // namespace treecast
