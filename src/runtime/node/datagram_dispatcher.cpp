#include "runtime/node/datagram_dispatcher.h"

#include <fmt/format.h>

#include "protocol/connection/datagram_connector.h"
#include "wire/message_bundle.h"

namespace treecast {
namespace {

/// A batch stays in the CPU's cache.
constexpr size_t kMaxBatchPayloadSize = 64 * kKiB;
/// Copying a larger payload costs more than the sink's work per call.
constexpr size_t kMaxCollectedPayloadSize = 8 * kKiB;

}  // namespace

void DatagramDispatcher::dispatch_datagram(const Address& source_address, MutableByteView datagram, TimePoint now,
                                           Duration input_delay) {
  ++counters_.packets_received;
  const OpenResult opened = key_ring_.open_datagram(datagram);
  if (opened.status == OpenStatus::kUnknownKey) {
    ++counters_.wrong_key_packets;
    wrong_key_warning_.record(
        now, fmt::format("wrong key: {} sends datagrams under a cluster key that is not in this host's --key file; "
                         "sender.key and receiver.key must come from the same keygen run",
                         source_address.to_string()));
  } else if (opened.status == OpenStatus::kUnknownVersion) {
    ++counters_.wrong_version_packets;
    wrong_version_warning_.record(now, fmt::format("version mismatch: {} uses wire version {} and this host uses {}; "
                                                   "upgrade treecast on the host with the lower one",
                                                   source_address.to_string(), datagram[0], kWireVersion));
  } else if (opened.status == OpenStatus::kUnknownSession) {
    ++counters_.unknown_session_packets;
  } else if (opened.status != OpenStatus::kOk) {
    ++counters_.authentication_failures;
  } else if (datagram[0] == kInventoryVersion) {
    const auto message = decode_tagged<InventoryMessage>(opened.plaintext);
    if (message) return sink_.handle_inventory_message(*message, source_address, opened.key_index, now);
    ++counters_.malformed_packets;
  } else if (const std::optional<DataHeader> header = decode_data_header(opened.plaintext)) {
    collect_data(*header, opened.plaintext.subspan(kDataHeaderSize), now, input_delay);
  } else {
    flush_data();
    environment_.input_delay = input_delay;
    key_ring_.record_peer_key(source_address, opened.key_index, now);
    if (!is_bundle(opened.plaintext)) return dispatch_message(source_address, opened.plaintext, now);
    const std::vector<ByteView> messages = split_bundle(opened.plaintext);
    if (messages.empty()) ++counters_.malformed_packets;
    for (const ByteView message : messages) dispatch_message(source_address, message, now);
  }
}

void DatagramDispatcher::collect_data(const DataHeader& header, ByteView payload, TimePoint now, Duration input_delay) {
  DataHeader continuation = batch_header_;
  continuation.offset += batch_payload_.size();
  ++continuation.timestamp;
  const bool is_large = payload.size() > kMaxCollectedPayloadSize;
  if (is_large || header != continuation || batch_payload_.size() + payload.size() > kMaxBatchPayloadSize) flush_data();
  environment_.input_delay = input_delay;
  if (is_large) return sink_.handle_data(header, payload, now);
  if (batch_payload_.empty()) batch_header_ = header;
  batch_header_.timestamp = header.timestamp;
  batch_time_ = now;
  batch_payload_.insert(batch_payload_.end(), payload.begin(), payload.end());
}

void DatagramDispatcher::flush_data() {
  if (!batch_payload_.empty() &&
      !environment_.object_router.handle_data(batch_header_, batch_payload_.size(), batch_payload_, batch_time_)) {
    sink_.handle_data(batch_header_, batch_payload_, batch_time_);
  }
  batch_payload_.clear();
}

void DatagramDispatcher::dispatch_message(const Address& source_address, ByteView plaintext, TimePoint now) {
  Message message;
  const DecodeStatus status = decode_tagged(plaintext, message);
  if (status == DecodeStatus::kOk && environment_.object_router.handle_message(message)) return;
  if (status == DecodeStatus::kOk && connector_ && connector_->handle_message(message, source_address, now)) return;
  if (status == DecodeStatus::kOk) return sink_.handle_message(message, source_address, now);
  ++(status == DecodeStatus::kUnsupported ? counters_.unsupported_messages : counters_.malformed_packets);
}

std::vector<std::string> DatagramDispatcher::get_warnings(TimePoint now) const {
  std::vector<std::string> warnings;
  wrong_key_warning_.append_if_recent(now, warnings);
  wrong_version_warning_.append_if_recent(now, warnings);
  return warnings;
}

}  // namespace treecast
