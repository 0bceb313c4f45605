#include "runtime/node/counter_table.h"

namespace treecast {

std::span<const CounterDescription> get_counter_table() {
#define TREECAST_DESCRIBE_COUNTER(name, description) CounterDescription{#name, description},
  static constexpr std::array kTable{TREECAST_PROTOCOL_COUNTERS(TREECAST_DESCRIBE_COUNTER)  //
                                     TREECAST_RUNTIME_COUNTERS(TREECAST_DESCRIBE_COUNTER)   //
                                     TREECAST_SOCKET_COUNTERS(TREECAST_DESCRIBE_COUNTER)};
#undef TREECAST_DESCRIBE_COUNTER
  return kTable;
}

CounterValues collect_counters(const ProtocolCounters& protocol, const RuntimeCounters& runtime,
                               const SocketCounters& socket) {
  CounterValues values;
#define TREECAST_READ_COUNTER(name, description) values[#name] = counters.name;
  [&](const ProtocolCounters& counters) { TREECAST_PROTOCOL_COUNTERS(TREECAST_READ_COUNTER) }(protocol);
  [&](const RuntimeCounters& counters) { TREECAST_RUNTIME_COUNTERS(TREECAST_READ_COUNTER) }(runtime);
  [&](const SocketCounters& counters) { TREECAST_SOCKET_COUNTERS(TREECAST_READ_COUNTER) }(socket);
#undef TREECAST_READ_COUNTER
  return values;
}

}  // namespace treecast
