#include "protocol/objects/object_responder.h"

#include "crypto/key_derivation.h"
#include "crypto/sha256.h"
#include "protocol/empty_log.h"
#include "protocol/objects/packed_roster.h"
#include "protocol/objects/query_proof.h"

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

class EncryptingReader final : public EmptyLog<LogReader> {
 public:
  EncryptingReader(LogReader& reader, const std::optional<StreamCipherKey>& key) : reader_(reader), key_(key) {}

  const RangeSet& get_available() const override { return reader_.get_available(); }
  void read(Offset offset, MutableByteView output) override {
    reader_.read(offset, output);
    if (key_) apply_stream_cipher(*key_, offset, output);
  }

 private:
  LogReader& reader_;
  const std::optional<StreamCipherKey>& key_;
};

StreamCipherKey derive_object_key(Environment& environment, const ObjectQuery& query,
                                  const ObjectResponder::Reader& reader) {
  if (!environment.object_secret) environment.object_secret = environment.generate_secret();
  Bytes info;
  Encoder{info}(reader.public_key, reader.generation, query.transfer_tag, query.object);
  return derive_key(*environment.object_secret, info);
}

/// Changes with `key`, so that the fetcher opens the box of a new key.
uint64_t compute_cookie(Environment& environment, const Address& address, const std::optional<StreamCipherKey>& key) {
  if (!environment.cookie_secret) environment.cookie_secret = environment.generate_random();
  std::string input = fmt::format("{:016x}{}", *environment.cookie_secret, address.to_string());
  if (key) input += as_text(*key);
  return load_little_endian<uint64_t>(compute_sha256(as_bytes(input)).data());
}

}  // namespace

ObjectResponder::ObjectResponder(Transport& transport, const Destination& destination, ObjectQuery query,
                                 const std::optional<StreamCipherKey>& key)
    : transport_(transport), destination_(destination), query_(std::move(query)), key_(key) {}

std::optional<ObjectResponder> ObjectResponder::accept_query(Environment& environment, const Message& message,
                                                             const Address& source_address, bool is_source_expected,
                                                             const std::optional<Reader>& reader) {
  const auto& query = std::get<ObjectQuery>(message.body);
  const Destination destination{.address = source_address, .channel = {.id = message.transfer_id, .dscp = query.dscp}};
  const auto key = reader ? std::optional(derive_object_key(environment, query, *reader)) : std::nullopt;
  const uint64_t cookie = is_source_expected && !key ? 0 : compute_cookie(environment, source_address, key);
  if (query.cookie == compute_query_proof(cookie, key, query.ranges))
    return ObjectResponder(environment.transport, destination, query, key);
  environment.transport.send_message(
      destination, {ObjectCookie{query.transfer_tag, cookie, key ? seal_box(reader->public_key, *key) : Bytes()},
                    message.transfer_id});
  return std::nullopt;
}

std::optional<ObjectResponder> ObjectResponder::accept_sender_query(Environment& environment, const Verifier& verifier,
                                                                    const Message& message,
                                                                    const Address& source_address,
                                                                    uint64_t generation) {
  if (!environment.identity) return accept_query(environment, message, source_address);
  const std::optional<PublicKey> sender_key =
      find_sender_key(verifier, std::get<ObjectQuery>(message.body).sender_key_id);
  if (!sender_key) return std::nullopt;
  return accept_query(environment, message, source_address, false, Reader{*sender_key, generation});
}

void ObjectResponder::send_bytes(ByteView bytes, Offset offset) {
  if (query_.object.kind == ObjectKind::kPackedRoster && query_.ranges.get_upper_bound() > bytes.size()) {
    transport_.send_message(
        destination_,
        {ObjectCookie{.transfer_tag = query_.transfer_tag, .object_size = bytes.size()}, destination_.channel.id});
  }
  BytesReader reader(bytes, offset);
  for (const Range range : query_.ranges.get_ranges())
    send_range(reader, reader.get_available().find_first_overlap(range));
}

void ObjectResponder::send_log(LogReader& log, const RangeSet& verified, const StripeLayout& layout) {
  if (query_.ranges.empty()) return;
  // Whole runs, because a load for each queried range would limit the rate.
  Range ahead = log.get_available().find_first_overlap({query_.ranges.get_ranges().front().begin, kMaxOffset});
  for (int count = 0; count < kReadAheadRunCount && !ahead.empty(); ++count) {
    const Range run = ahead.intersect({0, layout.get_run_end(ahead.begin)});
    ahead.begin = run.end;
    if (!log.prefetch(run)) continue;
    for (const Range range : query_.ranges.get_ranges())
      send_range(log, verified.find_first_overlap(range.intersect(run)));
  }
}

void ObjectResponder::send_range(LogReader& reader, Range range) {
  const uint32_t payload_size = compute_payload_size(
      std::clamp(query_.packet_size, kMinPacketSize, kStandardPacketSize), destination_.address.get_header_size());
  const uint64_t size =
      std::min(range.size(), uint64_t{ObjectQuery::kMaxPacketCount - sent_packet_count_} * payload_size);
  const DataHeader header{
      .transfer_tag = query_.transfer_tag, .timestamp = query_.timestamp + sent_packet_count_, .offset = range.begin};
  EncryptingReader encrypting_reader(reader, key_);
  if (size > 0 && transport_.send_data(destination_, header, size, payload_size, encrypting_reader)) {
    sent_packet_count_ += (size - 1) / payload_size + 1;
  }
}

void answer_object_query(const TransferContext& context, LogReader& log, const RangeSet& verified,
                         const Message& message, const Address& source_address, const Verifier* verifier) {
  const Announcement& announcement = context.get_announcement();
  const ObjectId& object = std::get<ObjectQuery>(message.body).object;
  const bool is_source_expected = message.transfer_id == announcement.transfer.id &&
                                  message.origin < context.get_member_count() &&
                                  context.get_address(message.origin) == source_address;
  if (!context.is_stream() || object != ObjectId::from_stream(announcement.transfer.id)) {
    auto responder = ObjectResponder::accept_query(context.environment, message, source_address, is_source_expected);
    if (responder && announcement.roster.size > 0 && object.digest == announcement.roster.digest &&
        context.roster_tag == 0)
      responder->send_bytes(get_roster_object(object, context.topology->encoded_roster));
    return;
  }
  const bool is_member = message.origin < context.get_member_count();
  if (!is_member && !verifier) return;
  const std::optional<PublicKey> key = context.topology->roster.find_public_key(message.origin);
  const auto reader = key ? std::optional(ObjectResponder::Reader{*key, announcement.generation}) : std::nullopt;
  auto responder = is_member ? ObjectResponder::accept_query(context.environment, message, source_address,
                                                             is_source_expected, reader)
                             : ObjectResponder::accept_sender_query(context.environment, *verifier, message,
                                                                    source_address, announcement.generation);
  if (responder) responder->send_log(log, verified, StripeLayout{announcement});
}

}  // namespace treecast
