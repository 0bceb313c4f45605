#include <gtest/gtest.h>

#include <random>
#include <utility>

#include "../wire/unknown_fields.h"
#include "protocol/inventory/inventory_responder.h"
#include "protocol/inventory/inventory_session.h"

namespace treecast {
namespace {

/// One member with 200 datasets, which holds only the second key.
class InventoryTest : public testing::Test {
 protected:
  InventoryTest() { restart_member(); }

  void restart_member() {
    callbacks_.clear();
    responder_.emplace(InventoryResponder::Inputs{
        "1.2.3", std::ref(random_), [this](const std::string&, auto callback) { callbacks_.push_back(callback); }});
  }

  /// `is_delivered` decides on each reply, given its size.
  Inventory run_session(const std::function<bool(size_t)>& is_delivered) {
    std::vector<InventoryMessage> requests;
    InventorySession session({.query_id = 7,
                              .member_count = 1,
                              .key_count = 2,
                              .send_request = [&](const InventoryMessage& request, size_t key_index) {
                                if (key_index == 1) requests.push_back(request);
                              }});
    for (std::optional<TimePoint> now = TimePoint(); now; now = session.poll(*now)) {
      for (const auto& callback : std::exchange(callbacks_, {})) callback(inventory_);
      for (const InventoryMessage& request : std::exchange(requests, {})) {
        const InventoryMessage reply = responder_->handle_message(request).value();
        if (is_delivered(encode_tagged(reply).size())) session.handle_message(reply, 1, *now);
      }
    }
    return session.get_result(0).inventory;
  }

  std::mt19937_64 random_;
  Inventory inventory_{.member_name = "a", .datasets = {200, {"name", {{"label", {1}}}}}};
  std::vector<InventoryResponder::Callback> callbacks_;
  std::optional<InventoryResponder> responder_;
};

TEST_F(InventoryTest, ArrivesOverALossyPathOfTheSmallestMtu) {
  const auto is_delivered = [&](size_t size) { return size + kDatagramOverhead + 28 <= 576 && random_() % 5 != 0; };
  EXPECT_EQ(encode_tagged(run_session(is_delivered)), encode_tagged(inventory_));
}

TEST_F(InventoryTest, NeverMixesTheSnapshotsOfARestartedMember) {
  int reply_count = 0;
  const Inventory result = run_session([&](size_t) {
    if (++reply_count != 4) return true;
    for (InventoryEntry& dataset : inventory_.datasets) dataset.name = "NAME";
    restart_member();
    return true;
  });
  EXPECT_EQ(encode_tagged(result), encode_tagged(inventory_));
}

TEST_F(InventoryTest, MemberWithAHungDiskTimesOut) {
  const Inventory result = run_session([&](size_t) {
    callbacks_.clear();
    return true;
  });
  EXPECT_EQ(result.error, "timed out reading its data directory");
}

TEST_F(InventoryTest, EncodingIsFrozenAndSkipsUnknownFields) {
  EXPECT_EQ(encode_tagged(InventoryMessage{InventoryRequest{"a", 2, 3}, 4, 5, 6}),
            (Bytes{0x0a, 9, 0x0a, 7, 0x0a, 1, 'a', 0x10, 2, 0x18, 3, 0x11, 4, 0, 0, 0, 0, 0, 0, 0, 0x18, 5, 0x20, 6}));
  EXPECT_EQ(encode_tagged(InventoryMessage{InventoryReply{"a", 2, 3, {4}}}),
            (Bytes{0x0a, 19, 0x12, 17, 0x0a, 1, 'a', 0x11, 2, 0, 0, 0, 0, 0, 0, 0, 0x18, 3, 0x22, 1, 4}));
  EXPECT_EQ(encode_tagged(Inventory{"a", "b", {{"c", {{"d", {}, true}}, "e", "f", 7}}, {{}}}),
            (Bytes{0x0a, 1,   'a',  0x12, 1,    'b', 0x1a, 18,   0x0a, 1,   'c',  0x12, 5,    0x0a,
                   1,    'd', 0x18, 1,    0x1a, 1,   'e',  0x22, 1,    'f', 0x28, 7,    0x22, 0}));
  expect_unknown_fields_skipped(InventoryMessage{InventoryRequest{}});
  expect_unknown_fields_skipped(InventoryMessage{InventoryReply{}});
  expect_unknown_fields_skipped(Inventory{});
}

}  // namespace
}  // namespace treecast
