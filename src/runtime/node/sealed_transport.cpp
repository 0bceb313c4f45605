#include "runtime/node/sealed_transport.h"

#include <fmt/format.h>

#include <utility>

#include "runtime/log.h"
#include "runtime/node/network_options.h"
#include "treecast/error.h"

namespace treecast {

void SealedTransport::send_message(const Destination& destination, const Message& message) {
  message_.clear();
  append_tagged(message, message_);
  // A refused sender may lack the key under which its successor continues the transfer.
  const bool uses_peer_key = std::holds_alternative<Refusal>(message.body);
  bundler_.add_message(destination, uses_peer_key ? 0 : message.transfer_id, message_);
}

void SealedTransport::seal_datagram(const Destination& destination, TransferId transfer_id, MutableByteView datagram,
                                    HeaderForm form) {
  if (destination.scope != Destination::Scope::kUnicast)
    return key_ring_.seal_group_datagram(transfer_id, datagram, form);
  key_ring_.seal_datagram(transfer_id, datagram, form, destination.address);
}

void SealedTransport::send_plaintext(const Destination& destination, TransferId transfer_id, ByteView plaintext) {
  datagram_.resize(plaintext.size() + kDatagramOverhead);
  std::copy_n(plaintext.data(), plaintext.size(), &datagram_[kDatagramHeaderSize]);
  seal_datagram(destination, transfer_id, datagram_, HeaderForm::kLong);
  output_.send_message(destination, datagram_);
  ++counters_.packets_sent;
}

bool SealedTransport::send_data(const Destination& destination, const DataHeader& header, uint64_t size,
                                uint32_t payload_size, LogReader& log) {
  bundler_.flush_peer(destination.address, destination.channel.id);
  has_sent_data_ = true;
  const uint32_t segment_size = payload_size + kDataPacketOverhead;
  const uint32_t max_packet_count = std::clamp(kMaxPacketSize / segment_size, 1U, kMaxSegmentCount);
  // A run needs several batches on a path whose packets are smaller than the transfer's.
  for (DataHeader next = header; next.offset < header.offset + size;) {
    const uint64_t remaining_size = header.offset + size - next.offset;
    const auto batch_size = static_cast<uint32_t>(
        std::min<uint64_t>(remaining_size + (remaining_size + payload_size - 1) / payload_size * kDataPacketOverhead,
                           uint64_t{max_packet_count} * segment_size));
    if (const MutableByteView batch = output_.allocate_data(destination, batch_size, segment_size); !batch.empty()) {
      write_data_packets(destination, next, log, batch, segment_size);
    } else if (next.offset == header.offset) {
      return false;
    } else {
      // A run is sent completely or not at all, so its remainder uses the queue's reserve for control messages.
      datagram_.resize(std::min(batch_size, segment_size));
      write_data_packets(destination, next, log, datagram_, segment_size);
      output_.send_message(destination, datagram_);
    }
  }
  return true;
}

// One read puts all payloads at the end of the batch. Moving each down within the cache is cheaper than a look-up.
void SealedTransport::write_data_packets(const Destination& destination, DataHeader& header, LogReader& log,
                                         MutableByteView batch, size_t segment_size) {
  const size_t packet_count = (batch.size() + segment_size - 1) / segment_size;
  MutableByteView payloads = batch.subspan(packet_count * kDataPacketOverhead);
  log.read(header.offset, payloads);
  for (MutableByteView datagram; !batch.empty(); batch = batch.subspan(datagram.size())) {
    datagram = batch.first(std::min(batch.size(), segment_size));
    const size_t payload_size = datagram.size() - kDataPacketOverhead;
    std::memmove(&datagram[kShortDatagramHeaderSize + kDataHeaderSize], payloads.data(), payload_size);
    encode_data_header(header, datagram.subspan<kShortDatagramHeaderSize, kDataHeaderSize>());
    seal_datagram(destination, destination.channel.id, datagram, HeaderForm::kShort);
    payloads = payloads.subspan(payload_size);
    header.offset += payload_size;
    ++header.timestamp;
  }
  counters_.packets_sent += packet_count;
}

void SealedTransport::join_group(const Channel& channel) {
  LogSeverity level = LogSeverity::kInfo;
  std::string text = "joined " + describe_data_path(channel, endpoint_options_);
  try {
    endpoint_.join_group(channel);
  } catch (const Error& error) {
    level = LogSeverity::kWarning;
    text = fmt::format("cannot join {}, receiving by relay: {}", describe_data_path(channel, endpoint_options_),
                       error.what());
  }
  if (std::exchange(latest_join_text_, text) != text) write_log(level, text);
}

}  // namespace treecast
