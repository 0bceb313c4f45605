#pragma once

#include <functional>

#include "protocol/environment.h"
#include "runtime/node/counter_table.h"
#include "runtime/node/key_ring.h"
#include "runtime/node/payload_buffers.h"
#include "runtime/node/recent_warning.h"
#include "wire/inventory.h"
#include "wire/message.h"
#include "wire/tunnel_envelope.h"

namespace treecast {

class DatagramConnector;

/// The protocol's side of a DatagramDispatcher.
class PacketSink {
 public:
  virtual ~PacketSink() = default;

  virtual void handle_message(const Message&, const Address& /*source_address*/, TimePoint) {}
  /// Takes one packet, or consecutive packets with the timestamp and the arrival time of the last.
  virtual void handle_data(const DataHeader&, const Payload&, TimePoint) {}
  virtual void handle_inventory_message(const InventoryMessage&, const Address& /*source_address*/,
                                        size_t /*key_index*/, TimePoint) {}
  /// See SendErrorHandler.
  virtual void handle_send_error(const Address& /*destination*/, const std::string& /*reason*/) {}
};

/// Authenticates and decodes received datagrams. Invalid ones are counted and dropped.
class DatagramDispatcher {
 public:
  DatagramDispatcher(KeyRing& key_ring, RuntimeCounters& counters, Environment& environment, PacketSink& sink)
      : key_ring_(key_ring), counters_(counters), environment_(environment), sink_(sink) {}

  /// May overwrite `datagram`. A data packet waits for those that continue it, at most until flush_data().
  /// `input_delay` is in the environment while the sink handles this datagram.
  void dispatch_datagram(const Address& source_address, MutableByteView datagram, TimePoint now, Duration input_delay);
  void flush_data();
  /// Flushes the data, and frees the memory that no transfer uses.
  void finish_turn() {
    flush_data();
    buffers_.release_unused_buffers();
  }
  /// Takes a datagram with kEnvelopeVersion. Returns it with the index of its key.
  std::optional<std::pair<TunnelEnvelope, size_t>> open_envelope(const Address& source_address,
                                                                 MutableByteView datagram, TimePoint now);
  /// `connector` gets the connections' signals, instead of the sink.
  void set_connector(DatagramConnector& connector) { connector_ = &connector; }
  /// Describes the datagrams of the last ten minutes that had an unknown key or another wire version.
  std::vector<std::string> get_warnings(TimePoint now) const;

 private:
  void dispatch_data(const Address& source_address, ByteView datagram, TimePoint now, Duration input_delay);
  void count_failure(OpenStatus status, const Address& source_address, ByteView datagram, TimePoint now);
  void dispatch_message(const Address& source_address, ByteView plaintext, TimePoint now);

  KeyRing& key_ring_;
  RuntimeCounters& counters_;
  Environment& environment_;
  PacketSink& sink_;
  DatagramConnector* connector_ = nullptr;
  DataHeader batch_header_;
  PayloadBuffers buffers_;
  TimePoint batch_time_;
  RecentWarning wrong_key_warning_;
  RecentWarning wrong_version_warning_;
};

}  // namespace treecast
