#include "runtime/node/datagram_dispatcher.h"

#include <fmt/format.h>

#include "protocol/connection/datagram_connector.h"
#include "wire/message_bundle.h"

namespace treecast {
namespace {

/// The protocol learns of new bytes at least this often.
constexpr size_t kMaxBatchPayloadSize = 64 * kKiB;

}  // namespace

void DatagramDispatcher::dispatch_datagram(const Address& source_address, MutableByteView datagram, TimePoint now,
                                           Duration input_delay) {
  ++counters_.packets_received;
  if (has_short_header(datagram) && datagram.size() >= kDataPacketOverhead) {
    return dispatch_data(source_address, datagram, now, input_delay);
  }
  const OpenResult opened = key_ring_.open_datagram(datagram);
  if (opened.status != OpenStatus::kOk) {
    count_failure(opened.status, source_address, datagram, now);
  } else if (datagram[0] == kInventoryVersion) {
    const auto message = decode_tagged<InventoryMessage>(opened.plaintext);
    if (message) return sink_.handle_inventory_message(*message, source_address, opened.key_index, now);
    ++counters_.malformed_packets;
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

std::optional<std::pair<TunnelEnvelope, size_t>> DatagramDispatcher::open_envelope(const Address& source_address,
                                                                                   MutableByteView datagram,
                                                                                   TimePoint now) {
  const OpenResult opened = key_ring_.open_datagram(datagram);
  if (opened.status != OpenStatus::kOk) {
    count_failure(opened.status, source_address, datagram, now);
  } else if (std::optional<TunnelEnvelope> envelope = decode_tagged<TunnelEnvelope>(opened.plaintext)) {
    return std::pair(std::move(*envelope), opened.key_index);
  } else {
    ++counters_.malformed_packets;
  }
  return std::nullopt;
}

void DatagramDispatcher::count_failure(OpenStatus status, const Address& source_address, ByteView datagram,
                                       TimePoint now) {
  if (status == OpenStatus::kUnknownKey) {
    ++counters_.wrong_key_packets;
    wrong_key_warning_.record(
        now, fmt::format("wrong key: {} sends datagrams under a cluster key that is not in this host's --key file; "
                         "sender.key and receiver.key must come from the same keygen run",
                         source_address.to_string()));
  } else if (status == OpenStatus::kUnknownVersion) {
    ++counters_.wrong_version_packets;
    wrong_version_warning_.record(now, fmt::format("version mismatch: {} uses wire version {} and this host uses {}; "
                                                   "upgrade treecast on the host with the lower one",
                                                   source_address.to_string(), datagram[0], kWireVersion));
  } else if (status == OpenStatus::kUnknownSession) {
    ++counters_.unknown_session_packets;
  } else {
    ++counters_.authentication_failures;
  }
}

// The payload is opened behind the previous packet's, which it most likely continues.
void DatagramDispatcher::dispatch_data(const Address& source_address, ByteView datagram, TimePoint now,
                                       Duration input_delay) {
  const size_t size = datagram.size() - kDataPacketOverhead;
  if (buffers_.get_batch_size() + size > kMaxBatchPayloadSize || !buffers_.has_room(size)) flush_data();
  std::array<uint8_t, kDataHeaderSize> header_bytes{};
  const MutableByteView payload = buffers_.reserve_bytes(size);
  const OpenStatus status = key_ring_.open_short_datagram(datagram, header_bytes, payload).status;
  if (status != OpenStatus::kOk) return count_failure(status, source_address, datagram, now);
  const std::optional<DataHeader> header = decode_data_header(header_bytes);
  if (!header) {
    ++counters_.malformed_packets;
    return;
  }

  DataHeader continuation = batch_header_;
  continuation.offset += buffers_.get_batch_size();
  ++continuation.timestamp;
  if (*header != continuation) flush_data();
  environment_.input_delay = input_delay;
  if (buffers_.get_batch_size() == 0) batch_header_ = *header;
  batch_header_.timestamp = header->timestamp;
  batch_time_ = now;
  buffers_.commit_bytes(size, header->transfer_tag);
}

void DatagramDispatcher::flush_data() {
  if (buffers_.get_batch_size() == 0) return;
  Payload payload;
  payload.append(buffers_.take_batch());
  if (environment_.object_router.handle_data(batch_header_, payload.size, payload.pieces[0].bytes, batch_time_)) return;
  sink_.handle_data(batch_header_, payload, batch_time_);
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
