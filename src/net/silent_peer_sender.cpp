#include "net/silent_peer_sender.h"

#include <utility>

#include "treecast/error.h"

namespace treecast {
namespace {

/// Two periods are shorter than the 8 s for which the kernel still uses the entry of a host that has stopped answering.
constexpr Duration kPeriod = 2s;

}  // namespace

void SilentPeerSender::record_arrival(const Address& source) {
  if (std::exchange(latest_source_, source) != source) current_sources_.insert({source.ip});
}

void SilentPeerSender::advance_time(TimePoint now) {
  if (now < period_end_time_) return;
  previous_sources_ = std::exchange(current_sources_, {});
  latest_source_ = {};
  period_end_time_ = now + kPeriod;
}

bool SilentPeerSender::is_silent(const Address& peer) const {
  return !current_sources_.contains({peer.ip}) && !previous_sources_.contains({peer.ip});
}

bool SilentPeerSender::send_datagram(const SendOptions& options, ByteView datagram) {
  const iovec buffer{const_cast<uint8_t*>(datagram.data()), datagram.size()};
  const OutgoingBatch batch{options, {&buffer, 1}, static_cast<uint32_t>(datagram.size())};
  const bool has_socket = socket_ && socket_->get_local_address() == main_socket_.get_local_address();
  if (has_socket && socket_->send_batches({&batch, 1}) == 1) return true;
  try {
    socket_ = main_socket_.open_send_only_socket();
  } catch (const Error&) {
    return false;
  }
  return socket_->send_batches({&batch, 1}) == 1;
}

}  // namespace treecast
