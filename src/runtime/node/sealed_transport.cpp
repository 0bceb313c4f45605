#include "runtime/node/sealed_transport.h"

#include <fmt/format.h>

#include <utility>

#include "runtime/log.h"
#include "runtime/node/network_options.h"
#include "treecast/error.h"

namespace treecast {

void SealedTransport::send_message(const Destination& destination, const Message& message) {
  datagram_.resize(kDatagramHeaderSize);
  append_tagged(message, datagram_);
  datagram_.resize(datagram_.size() - kDatagramHeaderSize + kDatagramOverhead);
  key_ring_.seal_datagram(message.transfer_id, datagram_, HeaderForm::kLong);
  endpoint_.send_message(destination, datagram_);
  ++counters_.packets_sent;
}

bool SealedTransport::send_data(const Destination& destination, const DataHeader& header, uint64_t size,
                                uint32_t payload_size, LogReader& log) {
  const TransferId transfer_id = destination.channel.id;
  const uint32_t segment_size = payload_size + kDataPacketOverhead;
  const uint32_t max_batch_size = std::clamp(kMaxPacketSize / segment_size, 1U, kMaxSegmentCount) * segment_size;
  const uint64_t packet_count = (size + payload_size - 1) / payload_size;
  auto remaining_size = static_cast<uint32_t>(size + packet_count * kDataPacketOverhead);
  DataHeader next_header = header;
  MutableByteView batch;
  while (remaining_size > 0) {
    // A run needs several batches on a path whose packets are smaller than the transfer's.
    if (batch.empty()) {
      batch = endpoint_.allocate_data(destination, std::min(remaining_size, max_batch_size), segment_size);
    }
    const uint32_t datagram_size = std::min(remaining_size, segment_size);
    if (!batch.empty()) {
      write_data_packet(transfer_id, next_header, log, batch.first(datagram_size));
      batch = batch.subspan(datagram_size);
    } else if (next_header.offset == header.offset) {
      return false;
    } else {
      // A run is sent completely or not at all, so its remainder uses the queue's reserve for control messages.
      datagram_.resize(datagram_size);
      write_data_packet(transfer_id, next_header, log, datagram_);
      endpoint_.send_message(destination, datagram_);
    }
    remaining_size -= datagram_size;
  }
  counters_.packets_sent += packet_count;
  return true;
}

void SealedTransport::write_data_packet(TransferId transfer_id, DataHeader& header, LogReader& log,
                                        MutableByteView datagram) {
  const MutableByteView plaintext =
      datagram.subspan(kShortDatagramHeaderSize, datagram.size() - kShortDatagramOverhead);
  encode_data_header(header, plaintext.first<kDataHeaderSize>());
  log.read(header.offset, plaintext.subspan(kDataHeaderSize));
  key_ring_.seal_datagram(transfer_id, datagram, HeaderForm::kShort);
  header.offset += plaintext.size() - kDataHeaderSize;
  ++header.timestamp;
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
