#pragma once

#include "net/endpoint.h"
#include "protocol/transport.h"
#include "runtime/node/counter_table.h"
#include "runtime/node/forwarding_endpoint.h"
#include "runtime/node/key_ring.h"
#include "runtime/node/message_bundler.h"

namespace treecast {

/// Seals the protocol's datagrams into an Endpoint's send queue. Data is read from the log directly into the GSO batch
/// and sealed there, without allocation.
class SealedTransport final : public Transport {
 public:
  SealedTransport(Endpoint& endpoint, ForwardingEndpoint& output, EndpointOptions endpoint_options, KeyRing& key_ring,
                  RuntimeCounters& counters)
      : endpoint_(endpoint),
        output_(output),
        endpoint_options_(std::move(endpoint_options)),
        key_ring_(key_ring),
        counters_(counters) {}

  void send_message(const Destination& destination, const Message& message) override;
  bool send_data(const Destination& destination, const DataHeader& header, uint64_t size, uint32_t payload_size,
                 LogReader& log) override;
  void join_group(const Channel& channel) override;
  void leave_group(const Channel& channel) override { endpoint_.leave_group(channel); }
  void add_group_key(TransferId transfer_id, const ClusterKey& key) override {
    key_ring_.add_group_key(transfer_id, key);
  }
  void remove_group_key(const ClusterKey& key) override { key_ring_.remove_group_key(key); }
  void add_roster(const RosterView& view) override { output_.add_roster(view); }
  void set_group_paused(const Channel& channel, bool is_paused) override {
    endpoint_.get_group_sockets().set_paused(channel.id, is_paused);
  }
  TimePoint get_group_backlog_time(const Channel& channel) const override {
    return endpoint_.get_group_sockets().get_backlog_time(channel.id);
  }
  /// Queues the messages that wait for others to the same peer. Call it before Endpoint::flush().
  void flush_messages() {
    bundler_.flush_all();
    output_.flush_batch();
  }
  /// True if send_data() was called since the last call.
  bool take_data_flag() { return std::exchange(has_sent_data_, false); }

 private:
  void seal_datagram(const Destination& destination, TransferId transfer_id, MutableByteView datagram, HeaderForm form);
  void send_plaintext(const Destination& destination, TransferId transfer_id, ByteView plaintext);
  /// Fills `batch` with sealed packets, of which `header` describes the first, and advances `header` past the last.
  void write_data_packets(const Destination& destination, DataHeader& header, LogReader& log, MutableByteView batch,
                          size_t segment_size);

  Endpoint& endpoint_;
  ForwardingEndpoint& output_;
  EndpointOptions endpoint_options_;
  KeyRing& key_ring_;
  RuntimeCounters& counters_;
  MessageBundler bundler_{std::bind_front(&SealedTransport::send_plaintext, this)};
  Bytes message_;                 ///< Reused for each encoding.
  Bytes datagram_;                ///< Reused for each datagram that is not part of a batch.
  std::string latest_join_text_;  ///< A rejoin with the same result is not logged.
  bool has_sent_data_ = false;
};

}  // namespace treecast
