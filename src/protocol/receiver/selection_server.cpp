#include "protocol/receiver/selection_server.h"

namespace treecast {
namespace {

/// Longer than the interval between two searches for a parent.
constexpr Duration kIdleTimeout = 10s;

}  // namespace

SelectionServer::SelectionServer(TransferContext context, const std::unique_ptr<Replica>& replica, TimePoint now)
    : context_(std::move(context)),
      replica_(replica),
      head_(context_, std::bind_front(&SelectionServer::get_head_state, this)),
      request_time_(now) {
  if (!context_.environment.connector) return;
  server_.emplace(context_, [this](Offset, Offset) {
    return replica_->get_status().failure ? StripeRoute{}
                                          : StripeRoute{Prospect::kRouted, replica_->get_available().get_upper_bound()};
  });
}

void SelectionServer::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (const auto* unbind = std::get_if<Unbind>(&message.body)) return head_.handle_unbind(*unbind);
  if (message.origin >= context_.get_member_count()) return;
  request_time_ = now;
  if (const auto* probe = std::get_if<Probe>(&message.body)) return head_.handle_probe(*probe, message.origin, now);
  if (const auto* query = std::get_if<HoldingsQuery>(&message.body)) {
    if (server_) server_->handle_query(*query, message.origin, now);
    return;
  }
  head_.handle_request(std::get<Request>(message.body), message.origin, source_address, now);
}

bool SelectionServer::poll(PollTimer& timer) {
  head_.poll({*replica_}, timer);
  if (server_) server_->poll({*replica_}, timer);
  return !timer.is_due(request_time_ + kIdleTimeout);
}

std::optional<HeadState> SelectionServer::get_head_state(const Probe& probe, TimePoint /*now*/) const {
  if (replica_->get_status().failure) return std::nullopt;
  const RangeSet& available = replica_->get_available();
  const Offset begin = available.contains_value(probe.needed_offset) ? probe.needed_offset : 0;
  return HeadState{.available = {0, available.get_contiguous_end(begin)}, .leading_end = available.get_upper_bound()};
}

}  // namespace treecast
