#pragma once

#include "protocol/environment.h"

namespace treecast {

class NullTransport final : public Transport {
 public:
  uint64_t queued_size = 0;

 private:
  uint64_t get_queued_size() const override { return queued_size; }
  void send_message(const Destination&, const Message&) override {}
  bool send_data(const Destination&, const DataHeader&, uint64_t, uint32_t, LogReader&) override { return true; }
  void join_group(const Channel&) override {}
  void leave_group(const Channel&) override {}
};

}  // namespace treecast
