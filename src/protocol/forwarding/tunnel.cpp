#include "protocol/forwarding/tunnel.h"

#include <algorithm>

#include "base/tagged_codec.h"
#include "crypto/datagram.h"

namespace treecast {
namespace {

/// Covers every combination of two gateways on each side. More planned paths take turns.
constexpr size_t kMaxCopyCount = 4;
/// Longer than the interval of heartbeats, and shorter than that of any retransmitted request.
constexpr Duration kAcknowledgmentLifetime = 250ms;
/// Outlasts the disk job of a reply.
constexpr Duration kReversedPathLifetime = 10s;
/// A node that is no member may be outside the site that it assumes, and must not depend on that site's gateways.
constexpr Duration kAssumedGatewayTimeout = 1s;
/// A copy that arrives after this many other datagrams is delivered again, which the protocol tolerates.
constexpr size_t kMaxReassemblyCount = 4096;

uint32_t compute_path_tag(const GatewayPath& path) {
  uint64_t hash = 0;
  for (const Address& gateway : path) hash = (hash + AddressHash()(gateway)) * 0x9e3779b97f4a7c15;
  return static_cast<uint32_t>(hash >> 32) | 1;
}

}  // namespace

std::vector<GatewayPath> Tunnel::list_reversed_paths(const Address& destination, TimePoint now) const {
  std::vector<GatewayPath> paths;
  if (const auto peer = peers_.find(destination); peer != peers_.end()) {
    for (const auto& [path, expiry_time] : peer->second.reversed_paths) {
      if (now < expiry_time) paths.push_back(path);
    }
  }
  return paths;
}

bool Tunnel::is_required(const Address& destination, TimePoint now) const {
  return !table_.list_paths(destination).empty() || !list_reversed_paths(destination, now).empty();
}

bool Tunnel::has_direct_path(const Address& destination, TimePoint now) const {
  std::vector<GatewayPath> paths = table_.list_paths(destination);
  std::ranges::copy(list_reversed_paths(destination, now), std::back_inserter(paths));
  return paths.empty() || std::ranges::any_of(paths, &GatewayPath::empty);
}

std::vector<Tunnel::Path> Tunnel::select_paths(const Address& destination, uint32_t acknowledged_tag, TimePoint now) {
  silence_start_time_ = std::min(silence_start_time_, now);
  const std::vector<GatewayPath> planned =
      table_.list_paths(destination, now - silence_start_time_ > kAssumedGatewayTimeout);
  const std::vector<GatewayPath> reversed = list_reversed_paths(destination, now);
  for (const std::vector<GatewayPath>* paths : {&planned, &reversed}) {
    const auto path = std::ranges::find(*paths, acknowledged_tag, compute_path_tag);
    if (path != paths->end()) return {{*path, paths == &planned}};
  }
  std::vector<Path> paths;
  const size_t first_index = (next_datagram_id_ * 0x9e3779b97f4a7c15) >> 48;
  for (size_t index = 0; index < std::min(planned.size(), kMaxCopyCount); ++index)
    paths.push_back({planned[(first_index + index) % planned.size()], true});
  for (const GatewayPath& path : reversed) {
    if (std::ranges::count(paths, path, &Path::gateways) == 0) paths.push_back({path, false});
  }
  return paths;
}

void Tunnel::send_datagram(const Address& destination, uint8_t dscp, size_t key_index, ByteView datagram,
                           TimePoint now) {
  const auto entry = peers_.find(destination);
  const Peer* const peer = entry == peers_.end() ? nullptr : &entry->second;
  ForwardedDatagram copy{
      .datagram_id = ++next_datagram_id_, .acknowledged_tag = peer ? peer->received.get_tag(now) : 0, .dscp = dscp};
  for (Path& path : select_paths(destination, peer ? peer->acknowledged.get_tag(now) : 0, now)) {
    copy.path_tag = compute_path_tag(path.gateways);
    copy.is_planned = path.is_planned;
    path.gateways.push_back(destination);
    copy.route.assign(path.gateways.begin() + 1, path.gateways.end());
    send_copy(copy, path.gateways.front(), key_index, datagram);
  }
}

void Tunnel::send_copy(ForwardedDatagram copy, const Address& recipient, size_t key_index, ByteView datagram) const {
  copy.kind = FragmentKind::kFirst;
  copy.bytes.assign(datagram.begin(), datagram.end());
  TunnelEnvelope envelope{std::move(copy)};
  auto& fragment = std::get<ForwardedDatagram>(envelope.body);
  const size_t sealed_size = encode_tagged(envelope).size() + kDatagramOverhead;
  const size_t max_size = std::max<size_t>(datagram.size(), kMinPacketSize - recipient.get_header_size());
  if (sealed_size <= max_size) {
    fragment.kind = FragmentKind::kWhole;
    return output_(recipient, key_index, envelope);
  }
  const ByteView rest = datagram.last(sealed_size - max_size);
  fragment.bytes.resize(datagram.size() - rest.size());
  output_(recipient, key_index, envelope);
  fragment.kind = FragmentKind::kSecond;
  fragment.bytes.assign(rest.begin(), rest.end());
  output_(recipient, key_index, envelope);
}

Tunnel::Peer& Tunnel::update_peer(const ForwardedDatagram& envelope, TimePoint now) {
  if (now >= sweep_time_) {
    sweep_time_ = now + kReversedPathLifetime;
    std::erase_if(peers_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  }
  Peer& peer = peers_[envelope.trace.front()];
  peer.expiry_time = now + kReversedPathLifetime;
  // Two nodes that only reversed each other's paths would keep them after the gateways have left the rosters.
  if (!envelope.is_planned) return peer;
  GatewayPath path(envelope.trace.rbegin(), envelope.trace.rend() - 1);
  std::erase_if(peer.reversed_paths, [&](const auto& entry) { return entry.first == path; });
  peer.reversed_paths.emplace_front(std::move(path), peer.expiry_time);
  if (peer.reversed_paths.size() > kMaxCopyCount) peer.reversed_paths.pop_back();
  return peer;
}

Tunnel::Reassembly& Tunnel::find_reassembly(uint64_t datagram_id) {
  const auto [entry, is_new] = reassemblies_.try_emplace(datagram_id);
  if (is_new) reassembly_ids_.push_back(datagram_id);
  if (reassembly_ids_.size() > kMaxReassemblyCount) {
    reassemblies_.erase(reassembly_ids_.front());
    reassembly_ids_.pop_front();
  }
  return entry->second;
}

std::optional<Tunnel::Delivery> Tunnel::receive_datagram(ForwardedDatagram envelope, TimePoint now) {
  Peer& peer = update_peer(envelope, now);
  Reassembly& reassembly = find_reassembly(envelope.datagram_id);
  if (reassembly.is_delivered) return std::nullopt;
  if (envelope.kind != FragmentKind::kWhole) {
    ForwardedDatagram& other = reassembly.fragments.try_emplace(envelope.path_tag, envelope).first->second;
    if (other.kind == envelope.kind) return std::nullopt;
    if (envelope.kind == FragmentKind::kSecond) envelope.bytes.swap(other.bytes);
    envelope.bytes.insert(envelope.bytes.end(), other.bytes.begin(), other.bytes.end());
  }
  reassembly = {.is_delivered = true};
  peer.received = {envelope.path_tag, now + kAcknowledgmentLifetime};
  peer.acknowledged = {envelope.acknowledged_tag, now + kAcknowledgmentLifetime};
  return Delivery{envelope.trace.front(), std::move(envelope.bytes)};
}

}  // namespace treecast
