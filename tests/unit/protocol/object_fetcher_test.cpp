#include "protocol/objects/object_fetcher.h"

#include <gtest/gtest.h>

#include <random>
#include <utility>

#include "protocol/objects/object_responder.h"

namespace treecast {
namespace {

constexpr Duration kRoundTripTime = 5ms;

/// One supplier, which answers each query a round trip later.
class ObjectFetcherTest : public testing::Test, private Transport {
 protected:
  ObjectFetcherTest() { std::ranges::generate(object, std::ref(random)); }

  Bytes fetch_object(Rate max_rate = kUnlimitedRate) {
    ObjectFetcher fetcher(environment, {.range = {0, object.size()}, .max_rate = max_rate}, now);
    for (Bytes result;; now += kRoundTripTime) {
      for (const Message& message : std::exchange(queries, {})) {
        if (auto responder = ObjectResponder::accept_query(environment, message, source)) responder->send_bytes(object);
      }
      std::ranges::copy(fetcher.take_bytes(), std::back_inserter(result));
      PollTimer timer(now);
      if (fetcher.poll(timer)) return result;
    }
  }

  std::mt19937_64 random;
  Environment environment{*this, std::ref(random)};
  Bytes object = Bytes(1'000'001);
  TimePoint now;
  Address source;
  std::vector<Message> queries;
  Message latest_query;
  uint32_t loss_percent = 0;
  uint32_t max_payload_size = kStandardPacketSize;

 private:
  void send_message(const Destination&, const Message& message) override {
    if (!environment.object_router.handle_message(message)) queries.push_back(latest_query = message);
  }

  bool send_data(const Destination&, const DataHeader& first, uint64_t size, uint32_t payload_size,
                 LogReader& log) override {
    for (DataHeader header = first; header.offset < first.offset + size; header.offset += payload_size) {
      Bytes payload(std::min<uint64_t>(payload_size, first.offset + size - header.offset));
      log.read(header.offset, payload);
      if (random() % 100 < loss_percent || payload.size() > max_payload_size) continue;
      for (int copy = 0; copy < 2; ++copy) environment.object_router.handle_data(header, payload.size(), payload, now);
    }
    return true;
  }

  void join_group(const Channel&) override {}
  void leave_group(const Channel&) override {}
};

TEST_F(ObjectFetcherTest, SurvivesLossAndDuplicates) {
  loss_percent = 10;
  EXPECT_EQ(fetch_object(), object);
}

TEST_F(ObjectFetcherTest, EndsIfTheSupplierIsSilent) {
  loss_percent = 100;
  EXPECT_TRUE(fetch_object().empty());
}

TEST_F(ObjectFetcherTest, FallsBackToSmallPackets) {
  max_payload_size = kMinPacketSize;
  EXPECT_EQ(fetch_object(), object);
}

TEST_F(ObjectFetcherTest, FetchesMoreThanOneQueryPerRoundTrip) {
  EXPECT_EQ(fetch_object(), object);
  EXPECT_LT(now.time_since_epoch() / kRoundTripTime, 1'000'001 / (ObjectQuery::kMaxPacketCount * kStandardPacketSize));
}

TEST_F(ObjectFetcherTest, ObeysTheRateCap) {
  EXPECT_EQ(fetch_object(Rate::from_mbit(0.1)), object);
  EXPECT_NEAR(to_seconds(now.time_since_epoch()), 80, 2);
}

TEST_F(ObjectFetcherTest, QueryReplayedFromAnotherAddressGetsNoData) {
  fetch_object();
  const Message query = latest_query;
  EXPECT_TRUE(ObjectResponder::accept_query(environment, query, source));
  ++source.port;
  EXPECT_FALSE(ObjectResponder::accept_query(environment, query, source));
}

}  // namespace
}  // namespace treecast
