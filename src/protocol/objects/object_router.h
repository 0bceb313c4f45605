#pragma once

#include <map>

#include "wire/message.h"

namespace treecast {

class ObjectFetcher;

/// Passes replies to a node's ObjectFetchers, which register themselves. The runtime and the simulator offer it every
/// datagram first. Its functions return false for one that no fetcher awaits.
class ObjectRouter {
 public:
  bool handle_message(const Message& message) const;
  /// See ReceiverNode::handle_data().
  bool handle_data(const DataHeader& header, uint64_t size, ByteView payload, TimePoint now) const;

 private:
  friend class ObjectFetcher;

  std::map<uint32_t, ObjectFetcher*> fetchers_;  ///< By ObjectQuery::transfer_tag.
};

}  // namespace treecast
