#include "protocol/objects/object_responder.h"

#include "crypto/sha256.h"
#include "protocol/empty_log.h"

namespace treecast {
namespace {

constexpr int kReadAheadRunCount = 16;

class BytesReader final : public EmptyLog<LogReader> {
 public:
  BytesReader(ByteView bytes, Offset begin) : bytes_(bytes), begin_(begin), available_{{begin, begin + bytes.size()}} {}

  const RangeSet& get_available() const override { return available_; }
  void read(Offset offset, MutableByteView output) override {
    std::ranges::copy(bytes_.subspan(offset - begin_, output.size()), output.begin());
  }

 private:
  ByteView bytes_;
  Offset begin_;
  RangeSet available_;
};

uint64_t compute_cookie(Environment& environment, const Address& address) {
  if (!environment.cookie_secret) environment.cookie_secret = environment.generate_random();
  const std::string input = fmt::format("{:016x}{}", *environment.cookie_secret, address.to_string());
  return load_little_endian<uint64_t>(compute_sha256(as_bytes(input)).data());
}

}  // namespace

ObjectResponder::ObjectResponder(Transport& transport, const Destination& destination, ObjectQuery query)
    : transport_(transport), destination_(destination), query_(std::move(query)) {}

std::optional<ObjectResponder> ObjectResponder::accept_query(Environment& environment, const Message& message,
                                                             const Address& source_address, bool is_source_expected) {
  const auto& query = std::get<ObjectQuery>(message.body);
  const Destination destination{.address = source_address, .channel = {.id = message.transfer_id, .dscp = query.dscp}};
  const uint64_t cookie = is_source_expected ? query.cookie : compute_cookie(environment, source_address);
  if (query.cookie == cookie) return ObjectResponder(environment.transport, destination, query);
  environment.transport.send_message(destination, {ObjectCookie{query.transfer_tag, cookie}, message.transfer_id});
  return std::nullopt;
}

void ObjectResponder::send_bytes(ByteView bytes, Offset offset) {
  BytesReader reader(bytes, offset);
  for (const Range range : query_.ranges.get_ranges())
    send_range(reader, reader.get_available().find_first_overlap(range));
}

void ObjectResponder::send_log(LogReader& log, const StripeLayout& layout) {
  if (query_.ranges.empty()) return;
  // Whole runs, because a load for each queried range would limit the rate.
  Range ahead = log.get_available().find_first_overlap({query_.ranges.get_ranges().front().begin, kMaxOffset});
  for (int count = 0; count < kReadAheadRunCount && !ahead.empty(); ++count) {
    const Range run = ahead.intersect({0, layout.get_run_end(ahead.begin)});
    ahead.begin = run.end;
    if (!log.prefetch(run)) continue;
    for (const Range range : query_.ranges.get_ranges()) send_range(log, range.intersect(run));
  }
}

void ObjectResponder::send_range(LogReader& reader, Range range) {
  const uint32_t payload_size = compute_payload_size(
      std::clamp(query_.packet_size, kMinPacketSize, kStandardPacketSize), destination_.address.get_header_size());
  const uint64_t size =
      std::min(range.size(), uint64_t{ObjectQuery::kMaxPacketCount - sent_packet_count_} * payload_size);
  const DataHeader header{
      .transfer_tag = query_.transfer_tag, .timestamp = query_.timestamp + sent_packet_count_, .offset = range.begin};
  if (size > 0 && transport_.send_data(destination_, header, size, payload_size, reader)) {
    sent_packet_count_ += (size - 1) / payload_size + 1;
  }
}

void answer_object_query(const TransferContext& context, LogReader& log, const Message& message,
                         const Address& source_address) {
  const Announcement& announcement = context.get_announcement();
  const ObjectId& object = std::get<ObjectQuery>(message.body).object;
  const bool is_source_expected = message.transfer_id == announcement.transfer.id &&
                                  message.origin < context.get_member_count() &&
                                  context.get_address(message.origin) == source_address;
  auto responder = ObjectResponder::accept_query(context.environment, message, source_address, is_source_expected);
  if (responder && object == ObjectId::from_reference(announcement.roster)) {
    responder->send_bytes(context.topology->encoded_roster);
  } else if (responder && context.is_stream() && object == ObjectId::from_stream(announcement.transfer.id)) {
    responder->send_log(log, StripeLayout{context.get_announcement()});
  }
}

}  // namespace treecast
