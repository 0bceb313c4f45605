#include "protocol/objects/object_fetcher.h"

#include <functional>
#include <utility>

#include "protocol/backoff.h"
#include "protocol/objects/query_proof.h"

namespace treecast {
namespace {

constexpr uint32_t kInitialPacketCount = 16;
constexpr Duration kMinRetransmissionTimeout = 20ms;
constexpr Duration kMaxRetransmissionTimeout = 500ms;
/// After this many consecutive timeouts, the path may carry only packets of kMinPacketSize.
constexpr uint32_t kMaxLargePacketTimeoutCount = 4;
/// Keeps a query within kMinPacketSize.
constexpr size_t kMaxRangeCount = 24;

}  // namespace

bool ObjectRouter::handle_message(const Message& message) const {
  const auto* reply = std::get_if<ObjectCookie>(&message.body);
  const auto entry = reply != nullptr ? fetchers_.find(reply->transfer_tag) : fetchers_.end();
  if (entry == fetchers_.end()) return false;
  entry->second->handle_cookie(*reply);
  return true;
}

bool ObjectRouter::handle_data(const DataHeader& header, uint64_t size, ByteView payload, TimePoint now) const {
  const auto entry = fetchers_.find(header.transfer_tag);
  if (entry == fetchers_.end()) return false;
  entry->second->handle_data({header.offset, header.offset + size}, payload, header.timestamp, now);
  return true;
}

ObjectFetcher::ObjectFetcher(Environment& environment, Inputs inputs, TimePoint now)
    : environment_(environment),
      inputs_(std::move(inputs)),
      query_{.object = inputs_.object,
             .transfer_tag = static_cast<uint32_t>(environment.generate_random()),
             .packet_size = std::min(inputs_.max_packet_size, kStandardPacketSize),
             .dscp = inputs_.channel.dscp},
      packet_count_(kInitialPacketCount),
      retransmission_timeout_(kMinRetransmissionTimeout),
      progress_time_(now),
      pacing_time_(now) {
  if (environment.identity && inputs_.origin == kSenderIndex && inputs_.object.kind != ObjectKind::kDigested &&
      inputs_.object.kind != ObjectKind::kPackedRoster)
    query_.sender_key_id = compute_sender_key_id(environment.identity->get_public_key());
  environment_.object_router.fetchers_[query_.transfer_tag] = this;
}

ObjectFetcher::~ObjectFetcher() { environment_.object_router.fetchers_.erase(query_.transfer_tag); }

void ObjectFetcher::handle_cookie(const ObjectCookie& reply) {
  if (reply.object_size > 0 && inputs_.object.kind == ObjectKind::kPackedRoster) {
    inputs_.range.end = std::min(inputs_.range.end, reply.object_size);
    for (RangeSet& ranges : outstanding_) ranges.erase({inputs_.range.end, kMaxOffset});
    std::erase_if(outstanding_, std::mem_fn(&RangeSet::empty));
    return;
  }
  if (reply.cookie == cookie_) return;
  std::optional<StreamCipherKey> key;
  if (!reply.key_box.empty()) {
    const std::optional<Bytes> bytes =
        environment_.identity ? environment_.identity->open_box(reply.key_box) : std::nullopt;
    if (!bytes || bytes->size() != sizeof(StreamCipherKey)) return;
    std::ranges::copy(*bytes, key.emplace().begin());
  }
  key_ = key;
  cookie_ = reply.cookie;
  outstanding_.clear();
}

void ObjectFetcher::handle_data(Range range, ByteView payload, Timestamp timestamp, TimePoint now) {
  const Range accepted = range.intersect(inputs_.range);
  if (received_.insert(accepted) == 0) return;
  if (!payload.empty()) {
    bytes_.resize(std::max<size_t>(bytes_.size(), accepted.end - get_begin()));
    const MutableByteView target = MutableByteView(bytes_).subspan(accepted.begin - get_begin(), accepted.size());
    std::ranges::copy(payload.subspan(accepted.begin - range.begin, accepted.size()), target.begin());
    if (key_) apply_stream_cipher(*key_, accepted.begin, target);
  }
  timeout_count_ = 0;
  progress_time_ = now;
  retransmission_timeout_ = std::clamp<Duration>(2 * subtract_timestamps(to_timestamp(now), timestamp),
                                                 kMinRetransmissionTimeout, kMaxRetransmissionTimeout);
  retransmission_time_ = now + retransmission_timeout_;
}

bool ObjectFetcher::poll(PollTimer& timer) {
  if (is_complete() || timer.is_due(progress_time_ + inputs_.timeout)) return true;
  // The last byte of a query ends the replies to all earlier ones.
  size_t answered_count = outstanding_.size();
  while (answered_count > 0 && !received_.contains_value(outstanding_[answered_count - 1].get_upper_bound() - 1)) {
    --answered_count;
  }
  finish_queries(answered_count);
  if (!outstanding_.empty() && timer.now >= retransmission_time_) {
    finish_queries(outstanding_.size());
    if (++timeout_count_ == kMaxLargePacketTimeoutCount) query_.packet_size = kMinPacketSize;
  }
  const size_t max_query_count = received_.empty() || timeout_count_ > 0 ? 1 : 2;
  while (outstanding_.size() < max_query_count && timer.is_due(pacing_time_)) {
    if (!send_query(timer.now)) break;
  }
  if (!outstanding_.empty()) timer.schedule(retransmission_time_);
  return false;
}

ByteView ObjectFetcher::get_bytes() const {
  return ByteView(bytes_).first(
      std::min<size_t>(received_.get_contiguous_end(get_begin()) - get_begin(), bytes_.size()));
}

Bytes ObjectFetcher::take_bytes() {
  const auto end = bytes_.begin() + std::ssize(get_bytes());
  Bytes prefix(bytes_.begin(), end);
  bytes_.erase(bytes_.begin(), end);
  inputs_.range.begin += prefix.size();
  return prefix;
}

void ObjectFetcher::finish_queries(size_t count) {
  for (; count > 0; --count) {
    RangeSet& missing = outstanding_.front();
    const uint64_t requested_size = missing.count_values();
    missing.erase_all(received_);
    // A few random losses do not show congestion.
    const bool is_congested = missing.count_values() > requested_size / 4;
    packet_count_ = std::clamp(is_congested ? packet_count_ / 2 : packet_count_ * 2, 2U, ObjectQuery::kMaxPacketCount);
    outstanding_.erase(outstanding_.begin());
  }
}

// Returns false if every missing byte is already requested.
bool ObjectFetcher::send_query(TimePoint now) {
  RangeSet excluded = received_;
  for (const RangeSet& ranges : outstanding_) excluded.insert_all(ranges);
  const uint64_t payload_size = compute_payload_size(query_.packet_size, inputs_.supplier.get_header_size());
  uint64_t remaining_count =
      std::min<uint64_t>(packet_count_, inputs_.max_rate.get_byte_count(kMaxRetransmissionTimeout) / payload_size + 1);
  query_.ranges.clear();
  for (Range rest = inputs_.range; remaining_count > 0 && query_.ranges.get_ranges().size() < kMaxRangeCount;) {
    const Range gap = excluded.find_first_gap(rest);
    if (gap.empty()) break;
    rest.begin = std::min(gap.end, gap.begin + remaining_count * payload_size);
    remaining_count -= (query_.ranges.insert({gap.begin, rest.begin}) - 1) / payload_size + 1;
  }
  if (query_.ranges.empty()) return false;
  query_.timestamp = to_timestamp(now);
  query_.cookie = compute_query_proof(cookie_, key_, query_.ranges);
  environment_.transport.send_message({.address = inputs_.supplier, .channel = inputs_.channel},
                                      {query_, inputs_.channel.id, inputs_.origin});
  outstanding_.push_back(query_.ranges);
  retransmission_time_ = now + compute_backoff(retransmission_timeout_, kMaxRetransmissionTimeout, timeout_count_);
  pacing_time_ = std::max(pacing_time_, now - kMinRetransmissionTimeout) +
                 inputs_.max_rate.get_transmission_time(query_.ranges.count_values());
  return true;
}

ObjectFetcher::Inputs describe_header_fetch(const TransferContext& context, MemberIndex node, Offset offset,
                                            Offset end) {
  const Announcement& announcement = context.get_announcement();
  return {.object = ObjectId::from_stream(announcement.transfer.id),
          .range = {offset, std::min({offset + kMaxStreamHeaderSize, end, kMaxOffset})},
          .supplier = context.get_address(node),
          .channel = announcement.get_channel(),
          .origin = context.self,
          .max_packet_size = kMinPacketSize};
}

}  // namespace treecast
