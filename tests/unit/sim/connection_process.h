#pragma once

#include "sim/core/cluster.h"

namespace treecast::sim {

/// Holds connections for a test, and collects the records that arrive.
class ConnectionProcess final : public Process {
 public:
  struct Peer {
    std::unique_ptr<Connection> connection;
    std::vector<Record> records;
    std::vector<TimePoint> arrival_times;
  };

  explicit ConnectionProcess(Node& node, const Service& service = {{.id = 1}})
      : node_(node), service_(service), listener_(node.get_environment().connector->open_listener(service)) {}

  Peer& connect_to(const Node& node) {
    return peers.emplace_back(Peer{node_.get_environment().connector->open_connection(node.get_address(), service_)});
  }
  void request_poll() {
    node_.schedule(node_.get_virtual_time(), [] {});
  }
  void handle_message(const Message& /*message*/, const Address& /*source_address*/, TimePoint /*now*/) override {}
  TimePoint poll(TimePoint /*now*/) override {
    while (auto connection = listener_->accept_connection()) peers.push_back({std::move(connection)});
    for (Peer& peer : peers) {
      while (auto record = peer.connection && is_reading ? peer.connection->receive_record() : std::nullopt) {
        peer.records.push_back(std::move(*record));
        peer.arrival_times.push_back(node_.get_virtual_time());
      }
    }
    return kInfiniteFuture;
  }

  std::deque<Peer> peers;
  bool is_reading = true;

 private:
  Node& node_;
  Service service_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace treecast::sim
