#include "net/tcp/fallback_connector.h"

#include <gtest/gtest.h>

#include <deque>

namespace treecast {
namespace {

struct Attempt {
  ConnectionState state = ConnectionState::kConnecting;
  size_t record_count = 0;
  bool is_destroyed = false;
};

class FakeConnection final : public Connection {
 public:
  explicit FakeConnection(Attempt& attempt) : attempt_(attempt) {}
  ~FakeConnection() override { attempt_.is_destroyed = true; }

  ConnectionState get_state() const override { return attempt_.state; }
  CapabilitySet get_capabilities() const override { return {}; }
  void send_record(Record) override { ++attempt_.record_count; }
  bool is_writable() const override { return true; }
  std::optional<Record> receive_record() override { return std::nullopt; }
  uint64_t get_received_size() const override { return 0; }
  uint64_t get_undelivered_size() const override { return 0; }

 private:
  Attempt& attempt_;
};

struct FakeConnector final : Connector {
  std::unique_ptr<Connection> open_connection(const Address&, const Service&) override {
    return std::make_unique<FakeConnection>(attempts.emplace_back());
  }
  std::unique_ptr<Listener> open_listener(const Service&) override { return nullptr; }

  std::deque<Attempt> attempts;
};

class FallbackConnectorTest : public testing::Test {
 protected:
  FallbackConnectorTest() { connection_->send_record({}); }

  void advance_time(Duration duration) { deadline_ = connector_.poll(now_ += duration); }
  void set_state(Attempt& attempt, ConnectionState state, Duration delay = 1ms) {
    attempt.state = state;
    advance_time(delay);
  }
  /// Only `selected` exists, and only it has got the record.
  void expect_selected(const Attempt& selected) {
    EXPECT_EQ(connection_->get_state(), selected.state);
    EXPECT_EQ(deadline_, now_);
    for (const FakeConnector* transport : {&tcp_, &datagrams_}) {
      for (const Attempt& attempt : transport->attempts) {
        EXPECT_EQ(attempt.is_destroyed, &attempt != &selected);
        EXPECT_EQ(attempt.record_count, &attempt == &selected);
      }
    }
  }

  FakeConnector tcp_;
  FakeConnector datagrams_;
  std::optional<bool> may_use_tcp_ = true;
  FallbackConnector connector_{tcp_, datagrams_, [this](const Address&) { return may_use_tcp_; }};
  std::unique_ptr<Connection> connection_ = connector_.open_connection({}, {});
  TimePoint now_;
  TimePoint deadline_;
};

TEST_F(FallbackConnectorTest, ReachablePeerIsNotTriedByDatagram) {
  advance_time(0s);
  set_state(tcp_.attempts.at(0), ConnectionState::kOpen);
  expect_selected(tcp_.attempts[0]);
  EXPECT_TRUE(datagrams_.attempts.empty());
}

TEST_F(FallbackConnectorTest, RefusalFallsBackWithoutATimeout) {
  advance_time(0s);
  set_state(tcp_.attempts.at(0), ConnectionState::kClosed);
  set_state(datagrams_.attempts.at(0), ConnectionState::kOpen);
  set_state(tcp_.attempts.at(1), ConnectionState::kClosed);
  expect_selected(datagrams_.attempts[0]);
  EXPECT_EQ(connector_.get_fallback_count(), 1);
}

TEST_F(FallbackConnectorTest, FilteredPortFallsBackWithinHalfASecond) {
  advance_time(0s);
  advance_time(deadline_ - now_);
  set_state(datagrams_.attempts.at(0), ConnectionState::kOpen);
  EXPECT_EQ(connection_->get_state(), ConnectionState::kConnecting);
  advance_time(deadline_ - now_);
  expect_selected(datagrams_.attempts[0]);
  EXPECT_LT(now_, TimePoint(500ms));
}

TEST_F(FallbackConnectorTest, LongRoundTripStillSelectsTcp) {
  advance_time(0s);
  advance_time(deadline_ - now_);
  set_state(datagrams_.attempts.at(0), ConnectionState::kOpen, 2s);
  advance_time(TimePoint(4s) - now_);
  set_state(tcp_.attempts.at(0), ConnectionState::kOpen);
  expect_selected(tcp_.attempts[0]);
}

TEST_F(FallbackConnectorTest, ListenerThatAppearsAfterTheFirstAttemptIsReachedByTcp) {
  advance_time(0s);
  set_state(tcp_.attempts.at(0), ConnectionState::kClosed);
  set_state(datagrams_.attempts.at(0), ConnectionState::kOpen);
  set_state(tcp_.attempts.at(1), ConnectionState::kOpen);
  expect_selected(tcp_.attempts[1]);
  EXPECT_EQ(connector_.get_fallback_count(), 0);
}

TEST_F(FallbackConnectorTest, ClosesIfBothTransportsRefuse) {
  advance_time(0s);
  set_state(tcp_.attempts.at(0), ConnectionState::kClosed);
  set_state(datagrams_.attempts.at(0), ConnectionState::kClosed);
  expect_selected(datagrams_.attempts[0]);
  EXPECT_EQ(connector_.get_fallback_count(), 0);
}

TEST_F(FallbackConnectorTest, WaitsForPermissionAndOpensNoTcpConnectionWithoutIt) {
  may_use_tcp_.reset();
  advance_time(10s);
  EXPECT_TRUE(datagrams_.attempts.empty());
  may_use_tcp_ = false;
  advance_time(0s);
  set_state(datagrams_.attempts.at(0), ConnectionState::kOpen);
  expect_selected(datagrams_.attempts[0]);
  EXPECT_TRUE(tcp_.attempts.empty());
}

}  // namespace
}  // namespace treecast
