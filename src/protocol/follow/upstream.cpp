#include "protocol/follow/upstream.h"

#include <fmt/format.h>

#include <tuple>
#include <utility>

#include "protocol/backoff.h"

namespace treecast {
namespace {

constexpr Duration kDatasetQueryInterval = 500ms;
/// A stream's gate waits for these queries.
constexpr Duration kStreamQueryInterval = 200ms;
/// A first reply takes three round trips, so the timeout grows for a long path.
constexpr Duration kMinReplyTimeout = 3s;
constexpr Duration kMaxReplyTimeout = 12s;
constexpr Duration kMinRetryInterval = 100ms;
constexpr Duration kMaxRetryInterval = 5s;
constexpr Duration kProbeInterval = 30s;
/// Applies while the member is of little use.
constexpr Duration kSearchInterval = 1s;
constexpr size_t kMaxReferredMemberCount = 32;

std::string describe_refusal(FollowRefusal refusal) {
  switch (refusal) {
    case FollowRefusal::kNotAdmitted:
      return "does not admit this key; create one with `treecast keygen --follower`, append the line that it prints to "
             "the member's key file, and reload the member";
    case FollowRefusal::kOutOfScope:
      return "admits this key only for other names";
    case FollowRefusal::kNotMember:
      return "is not a member of this name's roster";
    case FollowRefusal::kFull:
      return "has no room for another follower";
    default:
      return "has refused this follower";
  }
}

/// False if the two requests differ in more than the follower's progress.
bool has_same_subject(const FollowRequest& request, const FollowRequest& other) {
  const auto summarize = [](const FollowRequest& query) {
    const FollowerNeed need = query.need.value_or(FollowerNeed());
    return std::tuple(need.transfer_id, need.generation, query.refresh_token);
  };
  return summarize(request) == summarize(other);
}

bool is_trimmed(const FollowStatus& status) { return status.log && status.log->retained_begin > 0; }

/// True if the member has the needed byte, or is level with a sender that has yet to produce it.
bool can_supply(const FollowStatus& status) {
  return status.log &&
         (status.log->is_held || (status.log->hears_sender && status.log->release_offset <= status.log->need.offset));
}

/// The higher, the more use the member is.
auto rank_member(const FollowStatus& status) {
  return std::tuple(can_supply(status), status.state.size > 0, status.log.has_value(),
                    kMaxOffset - (status.log ? std::min(status.log->retained_begin, kMaxOffset) : 0),
                    !status.log || !status.is_busy);
}

}  // namespace

Upstream::Upstream(Environment& environment, const UpstreamOptions& options, std::string name,
                   std::vector<Address> members)
    : environment_(environment), options_(options), name_(std::move(name)), members_(std::move(members)) {}

bool Upstream::poll(const FollowRequest& request, const RecordHandler& handle_record, PollTimer& timer) {
  if (!link_) connect(request.state, timer);
  if (!link_) return false;
  const bool has_new_status = poll_link(request, handle_record, timer);
  // Any other member would seem better than one that has not yet been asked about the log.
  if (status_ && has_same_subject(request, answered_request_)) poll_probe(request, handle_record, timer);
  return has_new_status && status_;
}

std::vector<Address> Upstream::list_addresses() const {
  std::vector<Address> addresses = options_.seeds;
  std::ranges::copy_if(members_, std::back_inserter(addresses), [&](const Address& other) { return !is_seed(other); });
  return addresses;
}

// All followers of a lost member try the same order, so that they meet again at one member.
void Upstream::connect(const ObjectReference& known_state, PollTimer& timer) {
  const Address address =
      std::ranges::min(list_addresses(), {}, [&](const Address& other) { return failures_[other].retry_time; });
  const Failures& failures = failures_[address];
  if (!timer.is_due(failures.retry_time)) return;
  link_.emplace(environment_, address, options_.services[failures.count % options_.services.size()], known_state,
                compute_backoff(kMinReplyTimeout, kMaxReplyTimeout, failures.count));
  peer_address_ = options_.find_peer_address(address);
}

bool Upstream::poll_link(FollowRequest request, const RecordHandler& handle_record, PollTimer& timer) {
  std::optional<FollowLink::Reply> reply = link_->poll(timer);
  const FollowRefusal refusal = reply ? reply->status.refusal : FollowRefusal::kNone;
  if (link_->has_failed() || refusal != FollowRefusal::kNone) {
    if (reply) adopt_members(std::move(reply->status.members));
    abandon_member(reply     ? describe_refusal(refusal)
                   : status_ ? "has stopped answering"
                             : "accepts no TCP connection with this key",
                   timer.now);
    timer.schedule(timer.now);
    return false;
  }
  if (reply) {
    if (reply->record) handle_record(*reply->record);
    accept_status(std::move(reply->status));
    answered_request_ = request_;
  }
  const Duration interval = request.kind == TransferKind::kStream ? kStreamQueryInterval : kDatasetQueryInterval;
  if (!link_->is_awaiting_reply() &&
      (!has_same_subject(request, request_) || timer.is_due(link_->get_request_time() + interval))) {
    request.peer_address = peer_address_;
    request_ = request;
    link_->send_request(std::move(request), timer);
  }
  return reply.has_value();
}

void Upstream::accept_status(FollowStatus status) {
  if (!status_) {
    const std::string hint = status.state.size == 0 ? ", which knows nothing of this name yet" : "";
    environment_.write_log(LogLevel::kInfo, fmt::format("{}: following the member at {}{}", name_,
                                                        link_->get_address().to_string(), hint));
    failures_[link_->get_address()].cause.clear();
    failure_.reset();
    probe_time_ = link_->get_request_time();
  }
  if (!is_trimmed(status)) trimmed_probe_count_ = 0;
  adopt_members(std::move(status.members));
  status_ = std::move(status);
}

void Upstream::adopt_members(std::vector<Address> members) {
  members.resize(std::min(members.size(), kMaxReferredMemberCount));
  if (members.empty() || members == members_) return;
  members_ = std::move(members);
  std::erase_if(failures_, [&](const auto& entry) { return entry.second.count == 0; });
}

void Upstream::abandon_member(const std::string& cause, TimePoint now) {
  if (!link_) return;
  Failures& failures = failures_[link_->get_address()];
  // A member that has accepted this follower is tried with the same key again.
  if (status_) failures.count %= options_.services.size();
  failures.retry_time = now + compute_backoff(kMinRetryInterval, kMaxRetryInterval, failures.count);
  failures.count += status_ ? options_.services.size() : 1;
  failure_ = fmt::format("{}: the member at {} {}", name_, link_->get_address().to_string(), cause);
  if (std::exchange(failures.cause, cause) != cause) environment_.write_log(LogLevel::kWarning, *failure_);
  link_.reset();
  probe_.reset();
  status_.reset();
}

bool Upstream::is_need_trimmed_everywhere() const {
  return status_ && is_trimmed(*status_) && trimmed_probe_count_ + 1 >= list_addresses().size();
}

void Upstream::start_probe(const FollowRequest& request, PollTimer& timer) {
  const bool is_useful = !request.need || (can_supply(*status_) && !status_->is_busy);
  const bool is_urgent = is_trimmed(*status_) && !is_need_trimmed_everywhere();
  if (!is_urgent && !timer.is_due(probe_time_ + (is_useful ? kProbeInterval : kSearchInterval))) return;
  probe_time_ = timer.now;
  std::vector<Address> addresses = list_addresses();
  std::erase(addresses, link_->get_address());
  if (addresses.empty()) return;
  // Away from its seeds, the follower probes those in every second turn.
  const size_t turn = probe_count_++;
  const bool alternates = is_useful && !is_seed(link_->get_address());
  const Address& address = !alternates     ? addresses[turn % addresses.size()]
                           : turn % 2 == 0 ? options_.seeds[turn / 2 % options_.seeds.size()]
                                           : addresses[turn / 2 % addresses.size()];
  probe_.emplace(environment_, address, link_->get_service(), request.state, kMinReplyTimeout);
  probe_->send_request({.kind = request.kind, .name = request.name, .need = request.need}, timer);
}

void Upstream::poll_probe(const FollowRequest& request, const RecordHandler& handle_record, PollTimer& timer) {
  if (!probe_) start_probe(request, timer);
  if (!probe_) return;
  std::optional<FollowLink::Reply> reply = probe_->poll(timer);
  if (!reply && !probe_->has_failed()) return;
  FollowLink probe = *std::exchange(probe_, std::nullopt);
  trimmed_probe_count_ += is_trimmed(*status_) ? 1 : 0;
  timer.schedule(timer.now);
  if (!reply || reply->status.refusal != FollowRefusal::kNone) return;
  if (reply->record) handle_record(*reply->record);
  const auto get_rank = [&](const FollowStatus& status, const FollowLink& link) {
    return std::pair(rank_member(status), is_seed(link.get_address()));
  };
  if (get_rank(reply->status, probe) <= get_rank(*status_, *link_)) return;
  link_ = std::move(probe);
  peer_address_ = options_.find_peer_address(link_->get_address());
  request_ = {};
  status_.reset();
}

}  // namespace treecast
