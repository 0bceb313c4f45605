#include "fanout/fanout_client.h"

#include <fmt/format.h>

#include <random>

#include "net/route.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr Duration kStartupHelloInterval = 100ms;
constexpr Duration kStartupTimeout = 5s;
constexpr uint64_t kCreditSize = 250'000;
constexpr uint32_t kMaxPendingCreditCount = 4;

void validate_daemon_address(const Address& daemon, const Address& local) {
  const auto reject = [&](std::string_view reason) {
    throw UsageError(fmt::format("fan-out address {} {}", daemon.to_string(), reason));
  };
  if (!is_local_address(daemon)) reject("is not an address of this machine");
  const bool is_dual_stack = !local.is_ipv4() && is_wildcard_address(local);
  if (daemon.is_ipv4() != local.is_ipv4() && !is_dual_stack) {
    reject(fmt::format("and listen address {} have different IP versions", local.to_string()));
  }
  const std::optional<Route> route = find_route(daemon);
  if (!route || route->mtu < kMaxBatchSize + daemon.get_header_size()) {
    reject("needs the loopback interface to be up, with its default MTU of 65536");
  }
}

EndpointData make_header(const Destination& destination, uint32_t segment_size) {
  EndpointData header{.peer = destination.address, .segment_size = segment_size};
  if (destination.scope != Destination::Scope::kUnicast) {
    header.scope = destination.scope == Destination::Scope::kGroup ? FanoutScope::kGroup : FanoutScope::kSiteGroup;
    header.group = destination.channel.id;
  }
  return header;
}

}  // namespace

FanoutClient::FanoutClient(const Address& daemon_address, const Address& local_address, SendQueue& send_queue)
    : daemon_{daemon_address}, send_queue_(send_queue), reply_address_(daemon_address) {
  validate_daemon_address(daemon_address, local_address);
  std::random_device random_device;
  hello_.token = std::uniform_int_distribution<uint64_t>()(random_device);
  hello_.is_wildcard = is_wildcard_address(local_address);
  send_hello();
}

void FanoutClient::join_group(TransferId group, uint16_t port) {
  if (!ring_reader_) hello_.mailbox_id = ring_reader_.emplace().get_mailbox_id();
  hello_.group_port = port;
  std::erase(hello_.groups, group);
  hello_.groups.push_back(group);
  send_hello();
}

void FanoutClient::leave_group(TransferId group) {
  if (std::erase(hello_.groups, group) > 0) send_hello();
  if (hello_.groups.empty() && ring_reader_) ring_reader_->release_pages();
}

TimePoint FanoutClient::poll(TimePoint now) {
  if (now < next_hello_time_) return next_hello_time_;
  send_hello();
  pending_credit_count_ = 0;  // A request or its credit may have been lost.
  // Counting intervals, instead of reading the clock, keeps a pause of this process from counting as a timeout.
  if (unanswered_hello_count_++ * kStartupHelloInterval >= kStartupTimeout)
    carries_unicast_ = carries_unicast_.value_or(false);
  next_hello_time_ = now + (carries_unicast_.has_value() ? kHelloInterval : kStartupHelloInterval);
  return next_hello_time_;
}

MutableByteView FanoutClient::allocate_data(const Destination& destination, uint32_t size, uint32_t segment_size) {
  const bool needs_credit = destination.scope != Destination::Scope::kUnicast && unanswered_hello_count_ <= 1;
  if (needs_credit && pending_credit_count_ == kMaxPendingCreditCount) return {};
  EndpointData header = make_header(destination, segment_size);
  header.requests_credit = needs_credit && size_since_credit_request_ + size >= kCreditSize;
  encode_envelope(header, header_);
  const auto datagram_size = static_cast<uint32_t>(header_.size() + size);
  const MutableByteView buffer = write_header(send_queue_.allocate_data(daemon_, datagram_size, datagram_size));
  if (needs_credit && !buffer.empty()) {
    pending_credit_count_ += header.requests_credit;
    size_since_credit_request_ = header.requests_credit ? 0 : size_since_credit_request_ + size;
  }
  return buffer;
}

MutableByteView FanoutClient::allocate_message(const Destination& destination, uint32_t size) {
  encode_envelope(make_header(destination, size), header_);
  return write_header(send_queue_.allocate_message(daemon_, header_.size() + size));
}

size_t FanoutClient::handle_datagram(const Address& source, MutableByteView datagram, const DatagramHandler& handler) {
  const auto decoded = source.port == reply_address_.port ? decode_envelope(datagram) : std::nullopt;
  const auto* const welcome = decoded ? std::get_if<FanoutWelcome>(&decoded->envelope) : nullptr;
  const auto* const data = decoded ? std::get_if<EndpointData>(&decoded->envelope) : nullptr;
  const auto* const notice = decoded ? std::get_if<RingNotice>(&decoded->envelope) : nullptr;
  if (notice && ring_reader_ && source == reply_address_) return ring_reader_->read_batches(*notice, handler);
  if (welcome && welcome->token == hello_.token) {
    reply_address_ = source;
    carries_unicast_ = welcome->carries_unicast;
    unanswered_hello_count_ = 0;
    if (ring_reader_ && ring_reader_->receive_ring(hello_.token)) {
      hello_.ring_id = ring_reader_->get_ring_id();
      send_hello();
    }
  } else if (decoded && std::holds_alternative<FanoutCredit>(decoded->envelope) && source == reply_address_) {
    if (pending_credit_count_ > 0) --pending_credit_count_;
  } else if (data && source == reply_address_) {
    dispatch_segments(data->peer, decoded->packets, data->segment_size, handler);
  } else {
    handler(source, datagram);
  }
  return 0;
}

void FanoutClient::send_hello() {
  encode_envelope(hello_, header_);
  write_header(send_queue_.allocate_message(daemon_, header_.size()));
}

MutableByteView FanoutClient::write_header(MutableByteView buffer) const {
  if (buffer.empty()) return buffer;
  std::copy(header_.begin(), header_.end(), buffer.begin());
  return buffer.subspan(header_.size());
}

}  // namespace treecast
