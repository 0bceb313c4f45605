#pragma once

#include "sim/core/cluster.h"

namespace treecast::sim {

/// The production receiver on a Storage, which has get_store() and poll() and is constructed from the node and
/// `arguments`.
template <typename Storage>
class ReceiverProcess final : public Process {
 public:
  ReceiverProcess(Node& node, Cluster& cluster, auto&... arguments)
      : storage_(node, arguments...),
        receiver_(node.get_environment(),
                  {node.get_name(), cluster.get_receiver_verifier(), storage_.get_store(), storage_.get_store(),
                   [&node, &offset = cluster.get_options().receiver_clock_offset] {
                     return (node.get_virtual_time().time_since_epoch() + offset) / 1us;
                   }},
                  node.get_local_time()) {}

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override {
    receiver_.handle_message(message, source_address, now);
  }
  void handle_data(const DataHeader& header, const Payload& payload, TimePoint now) override {
    receiver_.handle_data(header, payload, now);
  }
  TimePoint poll(TimePoint now) override {
    const TimePoint deadline = receiver_.poll(now);
    return std::min(deadline, storage_.poll(now));
  }

  void reload_keys(TimePoint now) { receiver_.stop_untrusted_transfers(now); }
  Storage& get_storage() { return storage_; }
  const ReceiverNode& get_receiver() const { return receiver_; }

 private:
  Storage storage_;
  ReceiverNode receiver_;
};

}  // namespace treecast::sim
