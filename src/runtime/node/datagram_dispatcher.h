#pragma once

#include <functional>

#include "runtime/node/counter_table.h"
#include "runtime/node/interval_timer.h"
#include "runtime/node/key_ring.h"
#include "wire/message.h"

namespace treecast {

/// The protocol's side of a DatagramDispatcher.
class PacketSink {
 public:
  virtual ~PacketSink() = default;

  virtual void handle_message(const Message& message, const Address& source_address, TimePoint now) = 0;
  virtual void handle_data(const DataHeader& header, ByteView payload, TimePoint now) = 0;
};

/// Authenticates and decodes received datagrams. Invalid ones are counted and dropped.
class DatagramDispatcher {
 public:
  DatagramDispatcher(KeyRing& key_ring, RuntimeCounters& counters, PacketSink& sink)
      : key_ring_(key_ring), counters_(counters), sink_(sink) {}

  /// Decrypts `datagram` in place.
  void dispatch_datagram(const Address& source_address, MutableByteView datagram, TimePoint now);
  /// Returns a warning if a datagram under an unknown key arrived in the last ten minutes.
  std::optional<std::string> get_wrong_key_warning(TimePoint now) const;

 private:
  void record_wrong_key(const Address& source_address, TimePoint now);

  KeyRing& key_ring_;
  RuntimeCounters& counters_;
  PacketSink& sink_;
  Address wrong_key_source_;
  TimePoint wrong_key_time_ = kInfinitePast;
  IntervalTimer wrong_key_log_timer_{60s};
};

}  // namespace treecast
