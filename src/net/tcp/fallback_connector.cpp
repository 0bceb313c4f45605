#include "net/tcp/fallback_connector.h"

#include <algorithm>
#include <utility>

namespace treecast {
namespace {

/// The second attempt takes two round trips and the fallback's handshake took at least one.
constexpr int kSecondAttemptRoundTrips = 3;
constexpr Duration kMinSecondAttemptTimeout = 100ms;
constexpr Duration kMaxSecondAttemptTimeout = 2s;

bool has_state(const std::unique_ptr<Connection>& connection, ConnectionState state) {
  return (connection ? connection->get_state() : ConnectionState::kClosed) == state;
}

class DualListener final : public Listener {
 public:
  DualListener(std::unique_ptr<Listener> first, std::unique_ptr<Listener> second)
      : first_(std::move(first)), second_(std::move(second)) {}

  std::unique_ptr<Connection> accept_connection() override {
    std::unique_ptr<Connection> connection = first_->accept_connection();
    return connection ? std::move(connection) : second_->accept_connection();
  }

 private:
  std::unique_ptr<Listener> first_;
  std::unique_ptr<Listener> second_;
};

}  // namespace

/// Holds its records back until it has selected one attempt, so the peer receives nothing on the others.
class FallbackConnector::RacingConnection final : public Connection {
 public:
  RacingConnection(FallbackConnector& connector, const Address& address, const Service& service)
      : connector_(connector), address_(address), service_(service) {
    connector_.undecided_connections_.insert(this);
  }
  ~RacingConnection() override { connector_.undecided_connections_.erase(this); }

  ConnectionState get_state() const override {
    return selected_ ? selected_->get_state() : ConnectionState::kConnecting;
  }
  CapabilitySet get_capabilities() const override {
    return selected_ ? selected_->get_capabilities() : CapabilitySet();
  }
  void send_record(Record record) override {
    if (selected_) return selected_->send_record(std::move(record));
    early_records_.push_back(std::move(record));
  }
  bool is_writable() const override { return selected_ ? selected_->is_writable() : early_records_.empty(); }
  std::optional<Record> receive_record() override { return selected_ ? selected_->receive_record() : std::nullopt; }
  uint64_t get_received_size() const override { return selected_ ? selected_->get_received_size() : 0; }
  uint64_t get_undelivered_size() const override { return selected_ ? selected_->get_undelivered_size() : 0; }

  /// Returns the time for the next call, which is `now` if an attempt was selected.
  TimePoint poll(TimePoint now) {
    if (stage_ == Stage::kNotStarted) start_first_attempt(now);
    for (std::unique_ptr<Connection>& attempt : attempts_) {
      if (has_state(attempt, ConnectionState::kOpen)) return select_attempt(attempt, now);
    }
    const bool is_due = now >= deadline_ || std::ranges::all_of(attempts_, [](const auto& attempt) {
                          return has_state(attempt, ConnectionState::kClosed);
                        });
    if (stage_ == Stage::kFirstAttempt && is_due) {
      fallback_ = connector_.fallback_.open_connection(address_, service_);
      fallback_start_time_ = now;
      enter_stage(Stage::kFallback, kInfiniteFuture);
    }
    if (fallback_ && has_state(fallback_, ConnectionState::kClosed)) return select_attempt(fallback_, now);
    if (stage_ == Stage::kFallback && has_state(fallback_, ConnectionState::kOpen)) {
      if (!attempts_[0]) return select_attempt(fallback_, now);
      attempts_[1] = connector_.preferred_.open_connection(address_, service_);
      const Duration timeout = kMinSecondAttemptTimeout + kSecondAttemptRoundTrips * (now - fallback_start_time_);
      enter_stage(Stage::kSecondAttempt, now + std::min(timeout, kMaxSecondAttemptTimeout));
    } else if (stage_ == Stage::kSecondAttempt && is_due) {
      ++connector_.fallback_count_;
      return select_attempt(fallback_, now);
    }
    return deadline_;
  }

 private:
  enum class Stage : uint8_t { kNotStarted, kFirstAttempt, kFallback, kSecondAttempt };

  void enter_stage(Stage stage, TimePoint deadline) {
    stage_ = stage;
    deadline_ = deadline;
  }

  void start_first_attempt(TimePoint now) {
    const std::optional<bool> is_permitted = connector_.may_use_preferred_(address_);
    if (!is_permitted.has_value()) return;
    if (*is_permitted) attempts_[0] = connector_.preferred_.open_connection(address_, service_);
    enter_stage(Stage::kFirstAttempt, now + kFallbackDelay);
  }

  TimePoint select_attempt(std::unique_ptr<Connection>& attempt, TimePoint now) {
    selected_ = std::move(attempt);
    attempts_ = {};
    fallback_.reset();
    for (Record& record : std::exchange(early_records_, {})) selected_->send_record(std::move(record));
    connector_.undecided_connections_.erase(this);
    return now;
  }

  FallbackConnector& connector_;
  Address address_;
  Service service_;
  Stage stage_ = Stage::kNotStarted;
  TimePoint deadline_ = kInfiniteFuture;
  TimePoint fallback_start_time_;
  std::array<std::unique_ptr<Connection>, 2> attempts_;  ///< By the preferred transport.
  std::unique_ptr<Connection> fallback_;
  std::unique_ptr<Connection> selected_;
  std::vector<Record> early_records_;
};

std::unique_ptr<Connection> FallbackConnector::open_connection(const Address& address, const Service& service) {
  if (!service.follower_secrets.empty()) return preferred_.open_connection(address, service);
  return std::make_unique<RacingConnection>(*this, address, service);
}

std::unique_ptr<Listener> FallbackConnector::open_listener(const Service& service) {
  if (!service.follower_secrets.empty()) return preferred_.open_listener(service);
  return std::make_unique<DualListener>(preferred_.open_listener(service), fallback_.open_listener(service));
}

TimePoint FallbackConnector::poll(TimePoint now) {
  TimePoint deadline = kInfiniteFuture;
  for (auto entry = undecided_connections_.begin(); entry != undecided_connections_.end();) {
    deadline = std::min(deadline, (*entry++)->poll(now));  // May erase its own entry.
  }
  return deadline;
}

}  // namespace treecast
