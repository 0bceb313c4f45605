#include "runtime/node/datagram_dispatcher.h"

#include <fmt/format.h>

#include "runtime/log.h"

namespace treecast {

void DatagramDispatcher::dispatch_datagram(const Address& source_address, MutableByteView datagram, TimePoint now) {
  ++counters_.packets_received;
  const OpenResult opened = key_ring_.open_datagram(datagram);
  if (opened.status == OpenStatus::kUnknownKey) {
    record_wrong_key(source_address, now);
  } else if (opened.status == OpenStatus::kUnknownSession) {
    ++counters_.unknown_session_packets;
  } else if (opened.status != OpenStatus::kOk) {
    ++counters_.authentication_failures;
  } else if (const std::optional<DataHeader> header = decode_data_header(opened.plaintext)) {
    sink_.handle_data(*header, opened.plaintext.subspan(kDataHeaderSize), now);
  } else if (const std::optional<Message> message = decode<Message>(opened.plaintext)) {
    sink_.handle_message(*message, source_address, now);
  } else {
    ++counters_.malformed_packets;
  }
}

std::optional<std::string> DatagramDispatcher::get_wrong_key_warning(TimePoint now) const {
  if (now - wrong_key_time_ > 10min) return std::nullopt;
  return fmt::format(
      "wrong key: {} sends datagrams under a cluster key that is not in this host's --key file; "
      "sender.key and receiver.key must come from the same keygen run",
      wrong_key_source_.to_string());
}

void DatagramDispatcher::record_wrong_key(const Address& source_address, TimePoint now) {
  ++counters_.wrong_key_packets;
  wrong_key_source_ = source_address;
  wrong_key_time_ = now;
  if (wrong_key_log_timer_.restart_if_due(now)) write_log(LogSeverity::kWarning, *get_wrong_key_warning(now));
}

}  // namespace treecast
