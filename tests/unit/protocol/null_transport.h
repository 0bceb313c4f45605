#pragma once

#include "protocol/environment.h"

namespace treecast {

class NullTransport final : public Transport {
  void send_message(const Destination&, const Message&) override {}
  bool send_data(const Destination&, const DataHeader&, uint64_t, uint32_t, LogReader&) override { return true; }
  void join_group(const Channel&) override {}
  void leave_group(const Channel&) override {}
};

}  // namespace treecast
