#pragma once

#include <functional>
#include <set>

#include "base/time.h"
#include "protocol/connection/connection.h"

namespace treecast {

/// Connects by a preferred transport, and by a fallback if only that reaches the peer. Listens on both.
///
/// The fallback starts when the preferred attempt has failed, or has not succeeded within kFallbackDelay. Once the
/// fallback is open, the peer is known to listen, and the preferred transport gets a second attempt of a few round
/// trips. Thus neither a long path, a lost SYN nor a listener that has just appeared selects the fallback.
class FallbackConnector final : public Connector {
 public:
  static constexpr Duration kFallbackDelay = 250ms;

  /// `may_use_preferred` returns nullopt while that is unknown. New connections wait meanwhile.
  FallbackConnector(Connector& preferred, Connector& fallback,
                    std::function<std::optional<bool>(const Address&)> may_use_preferred)
      : preferred_(preferred), fallback_(fallback), may_use_preferred_(std::move(may_use_preferred)) {}

  std::unique_ptr<Connection> open_connection(const Address& address, const Service& service) override;
  std::unique_ptr<Listener> open_listener(const Service& service) override;

  /// Call it after each poll of the protocol, before the transports send. Returns the time for the next poll.
  TimePoint poll(TimePoint now);
  /// The outgoing connections so far that use the fallback although the preferred transport was tried.
  uint64_t get_fallback_count() const { return fallback_count_; }

 private:
  class RacingConnection;

  Connector& preferred_;
  Connector& fallback_;
  std::function<std::optional<bool>(const Address&)> may_use_preferred_;
  std::set<RacingConnection*> undecided_connections_;
  uint64_t fallback_count_ = 0;
};

}  // namespace treecast
