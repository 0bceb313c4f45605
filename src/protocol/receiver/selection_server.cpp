#include "protocol/receiver/selection_server.h"

namespace treecast {
namespace {

/// Longer than the interval between two queries of a member that needs data.
constexpr Duration kIdleTimeout = 10s;

}  // namespace

SelectionServer::SelectionServer(TransferContext context, const std::unique_ptr<Replica>& replica, TimePoint now)
    : context_(std::move(context)),
      replica_(replica),
      server_(context_,
              [this](Offset /*offset*/, Offset /*reuse_end*/) {
                if (replica_->get_status().failure) return StripeRoute{};
                return StripeRoute{Prospect::kRouted, replica_->get_available().get_upper_bound()};
              }),
      request_time_(now) {}

void SelectionServer::handle_query(const HoldingsQuery& query, MemberIndex origin, TimePoint now) {
  if (origin >= context_.get_member_count()) return;
  request_time_ = now;
  server_.handle_query(query, origin, now);
}

bool SelectionServer::poll(PollTimer& timer) {
  server_.poll({*replica_}, timer);
  return !timer.is_due(request_time_ + kIdleTimeout);
}

}  // namespace treecast
