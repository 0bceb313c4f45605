#include "protocol/pull/pull_fetcher.h"

#include <utility>

#include "protocol/head/group_source.h"
#include "protocol/pull/pull_service.h"
#include "protocol/timeline/lane_causes.h"

namespace treecast {
namespace {

constexpr Duration kSampleInterval = 50ms;
/// A member may exceed the sender's cap by this factor; otherwise it could never catch up.
constexpr double kCatchUpHeadroom = 1.25;
/// The share of a limit that unicast may use although the group's data takes all of it.
constexpr double kMinUnicastShare = 0.03;
/// The back-fill of rejected bytes leaves room for the group's rate to grow by this factor.
constexpr double kLiveHeadroom = 2.5;
/// The group's data counts for at most this share of --catch-up-rate.
constexpr double kMaxBackgroundGroupShare = 0.5;

/// Goodput is bursty, so a member asks its neighbours while it is below this multiple of --min-rate.
constexpr double kSurveyRateFactor = 2;
/// A member that pulls this share of the sender's rate has no flood of multicast on its link.
constexpr double kMaxFloodedShare = 0.75;
/// After a retry of the group, loss is no reason to leave it while the goodput is this share of --min-rate.
constexpr double kMinRetryShare = 0.5;
/// While it then loses packets, its repairs may take this share of the group's rate, and its window is larger by this
/// factor, because they are slow.
constexpr double kFloodedRepairShare = 0.15;
constexpr double kFloodedWindowFactor = 4;
/// Probing a link that limits all traffic causes less loss than this.
constexpr double kMinPolicedLoss = 0.06;

/// Requests reach this far beyond the stored prefix, and at least two frames. On a slow link, later bytes would compete
/// with those that the prefix needs.
constexpr Duration kHorizon = 2500ms;
constexpr uint64_t kMinHorizonSize = kMiB * 9 / 4;

constexpr std::array<Offset, kMaxStripeCount> kNoAwaitedEnds{};

uint64_t compute_cycle_size(const StripeLayout& layout) { return layout.get_run_size() * layout.get_stripe_count(); }

}  // namespace

PullFetcher::PullFetcher(const TransferContext& context, Replica& replica, SiteBudget& budget, Listener listener,
                         TimePoint now)
    : context_(context),
      replica_(replica),
      budget_(budget),
      listener_(std::move(listener)),
      group_(context),
      window_(replica, context.reuse_map, context.get_announcement().run_size),
      progress_(compute_cycle_size(context.layout), context.get_announcement().group.kind != GroupKind::kNone),
      missing_(context, replica),
      losses_(context.layout.get_stripe_count()),
      start_time_(now),
      sample_time_(now) {
  if (!context.get_announcement().min_rate.is_zero()) survey_.emplace(context, missing_);
}

void PullFetcher::handle_message(const Message& message, TimePoint now) {
  if (!puller_) return;
  if (const auto* query = std::get_if<HoldingsQuery>(&message.body); query && context_.is_stream())
    peer_received_end_ = std::clamp(query->received_end, peer_received_end_, kMaxOffset);
  if (const auto* query = std::get_if<HoldingsQuery>(&message.body)) {
    for (const Need& need : query->needs) {
      if (need.is_overdue) puller_->handle_overdue_need(need, now);
    }
  }
  if (const auto* holdings = std::get_if<Holdings>(&message.body)) {
    if (!survey_ || !survey_->handle_holdings(*holdings, message.origin, now))
      puller_->handle_holdings(*holdings, message.origin, now);
  } else if (std::holds_alternative<Offer>(message.body) || std::holds_alternative<HoldingsQuery>(message.body)) {
    puller_->handle_unsolicited_message(message.origin, now);
  }
}

void PullFetcher::set_packet_size(uint32_t packet_size, bool is_final) {
  packet_size_ = packet_size;
  // While the group's packets arrive, a new parent's lost probes are no reason to shrink them.
  if (is_final && (get_group_stripes() == 0 || packet_size > final_packet_size_.value_or(0)))
    final_packet_size_ = packet_size;
}

StripeRoute PullFetcher::get_route(Offset offset, Offset reuse_end) const {
  const ReplicaStatus& status = replica_.get_status();
  const RangeSet& available = replica_.get_available();
  if (status.failure || status.is_aborted(context_.get_announcement().phase)) return {};
  if (offset < status.retained_begin && !available.contains_value(offset)) return {Prospect::kTrimmed};
  const bool is_skipped = offset >= reuse_end && context_.reuse_map.get_ranges().contains_value(offset);
  // The bytes are on this member's disk, which it verifies in the log's order.
  if (replica_.get_received().contains_value(offset) && !available.contains_value(offset) && !is_skipped)
    return {Prospect::kRouted, available.get_contiguous_end(status.retained_begin)};
  if (!puller_) return {Prospect::kRouted, needs_data() ? 0 : kMaxOffset};
  const Cursor& cursor = puller_->find_cursor(offset);
  StripeRoute route = cursor.get_lanes()[context_.layout.get_stripe(offset)].get_route();
  route.position = cursor.find_position();
  route.is_backlogged = backlog_.get_duration(sample_time_) >= kOverdueDelay;
  // A child shares none of this member's own limits.
  const bool has_own_limit = time_sample_.is_backlogged || time_sample_.wait_cause == TimeCause::kLink;
  const LaneCauses causes{context_, cursor, missing_, is_budget_limited()};
  route.cause =
      has_own_limit ? TimeCause::kUpstream : causes.find_lane_cause(context_.layout.get_stripe(offset), sample_time_);
  return route;
}

TimeAccountant::Sample PullFetcher::take_time_sample(TimePoint now) {
  std::optional<TimeCause> cause;
  if (puller_)
    cause = LaneCauses{context_, puller_->get_first_cursor(), missing_, is_budget_limited()}.find_main_cause(now);
  if (cause && unicast_rate_ >= context_.get_announcement().max_rate) cause = TimeCause::kMaxRate;
  return time_sample_ = {replica_.get_status().backlog_size > window_.get_size() / 4, cause, fetched_byte_count_};
}

Range PullFetcher::accept_range(Range offsets) {
  const bool is_writable = needs_data() && replica_.get_status().is_open && !context_.get_announcement().is_fenced;
  const Range accepted = is_writable ? window_.find_acceptable(offsets) : Range{};
  context_.environment.counters.payload_bytes_received += offsets.size();
  context_.environment.counters.out_of_window_bytes += offsets.size() - accepted.size();
  return accepted;
}

void PullFetcher::count_arrival(Range offsets, uint64_t new_size) {
  context_.environment.counters.duplicate_bytes_received += offsets.size() - new_size;
  fetched_byte_count_ += new_size;
  arrived_size_ += new_size;
}

void PullFetcher::handle_data(const DataHeader& header, const Payload& payload, TimePoint now) {
  const uint64_t size = payload.size;
  if (!header.is_from_group) return;
  context_.environment.counters.group_bytes_received += size;
  if (header.path_tag == kSenderPathTag && context_.is_remote(kSenderIndex))
    context_.counters.remote_group_size += size;
  group_.handle_data(header, size, now);
  has_received_group_data_ = true;
  losses_.advance_sent_end(context_.layout.get_stripe(header.offset), header.offset + size);
  const Range offsets = accept_range({header.offset, header.offset + size});
  if (offsets.empty()) return;
  const uint64_t new_size = replica_.adopt_payload(
      offsets.begin, payload.slice({offsets.begin - header.offset, offsets.end - header.offset}));
  count_arrival(offsets, new_size);
}

void PullFetcher::handle_payload(Offset offset, const Payload& payload) {
  const Range offsets = accept_range({offset, offset + payload.size});
  if (offsets.empty()) return;
  const uint64_t new_size =
      offsets.size() == payload.size
          ? replica_.adopt_payload(offset, payload)
          : replica_.adopt_payload(offsets.begin, payload.slice({offsets.begin - offset, offsets.end - offset}));
  count_arrival(offsets, new_size);
  unicast_size_ += new_size;
  // The horizon doubles with each round trip at the start.
  peak_unicast_rate_ = std::max(peak_unicast_rate_, Rate::from_bytes(unicast_size_, kOverdueDelay));
  if (new_size > 0) listener_.handle_arrival(offsets);
}

void PullFetcher::handle_beacon(const Beacon& beacon, MemberIndex origin, TimePoint now) {
  const uint32_t stripes = group_.handle_beacon(beacon, origin, now);
  for (StripeIndex stripe = 0; stripe < context_.layout.get_stripe_count(); ++stripe) {
    if ((stripes >> stripe & 1) != 0) losses_.advance_sent_end(stripe, beacon.sent_end);
  }
}

void PullFetcher::poll(bool is_background, PollTimer& timer) {
  if (!needs_data()) return stop(timer.now);
  if (!puller_) puller_.emplace(context_, replica_, missing_, account_.emplace(budget_, context_, timer.now));
  account_->update(compute_payload_share(), timer.now);
  puller_->receive_records({std::bind_front(&PullFetcher::handle_payload, this), listener_.handle_skip}, timer.now);
  missing_.apply_skips();
  if (timer.now >= sample_time_ + kSampleInterval) {
    sample_progress(timer.now);
    if (survey_) detect_own_limit(timer.now);
    move_live_cursor(timer.now);
  }
  if (context_.get_announcement().group.kind != GroupKind::kNone) poll_group(timer);
  poll_puller(is_background, timer);
}

void PullFetcher::stop(TimePoint now) {
  group_.set_joined(false, now);
  puller_.reset();
  account_.reset();
}

void PullFetcher::poll_group(PollTimer& timer) {
  const ReplicaStatus& status = replica_.get_status();
  is_group_oversized_ = (is_group_oversized_ || group_.is_data_blocked()) && packet_size_ < kStandardPacketSize;
  group_.set_joined(
      context_.is_active() && !is_lagging() && !context_.sender.is_group_suspended && !is_excluded_from_group(),
      timer.now);
  const uint64_t max_backlog_size = compute_max_backlog_size(window_.get_size());
  group_.poll(status.backlog_size > max_backlog_size && status.spool_state == SpoolState::kWritable, timer.now);
  losses_.poll(missing_, get_known_end(timer.now), group_.get_reordering_delay(), timer);
  if (sample_time_ != timer.now) return;
  has_missed_group_ = (status.is_open && group_.get_source_end() > get_live_window().end) ||
                      (has_missed_group_ && context_.sender.rate.is_zero() &&
                       !missing_.find_first({get_live_window().begin, group_.get_source_end()}).empty());
  for (StripeIndex stripe = 0; stripe < context_.layout.get_stripe_count(); ++stripe) {
    if (const std::optional<MemberIndex> parent = get_parent(stripe))
      puller_->set_reception(stripe, is_excluded_from_group() ? GroupReception::kSilent
                                                              : group_.get_reception(stripe, *parent, timer.now));
  }
}

void PullFetcher::poll_puller(bool is_background, PollTimer& timer) {
  const Announcement& announcement = context_.get_announcement();
  const ReplicaStatus& status = replica_.get_status();
  const uint32_t group_stripes = get_group_stripes();
  const Rate group_rate =
      context_.sender.rate * (static_cast<double>(std::popcount(group_stripes)) / context_.layout.get_stripe_count());
  const auto subtract_group_rate = [&](Rate limit) {
    return limit >= kUnlimitedRate ? kUnlimitedRate
                                   : std::max(limit - group_rate, limit * (kMinUnicastShare + 2 * group_.get_loss()));
  };
  // A new member has yet to learn the group's rate.
  const bool is_new = announcement.group.kind != GroupKind::kNone && context_.is_active() &&
                      timer.now < start_time_ + kRefreshInterval &&
                      (context_.sender.tick == 0 || group_.is_joining(timer.now));
  const Rate cap =
      std::min(announcement.max_rate * kCatchUpHeadroom, is_background ? announcement.catch_up_rate : kUnlimitedRate);

  const uint64_t horizon_size = std::max(peak_unicast_rate_.get_byte_count(kHorizon), kMinHorizonSize);
  Offset horizon = window_.get_live_window(horizon_size).end;
  // Storage writes frames in the order of their arrival, so those beyond a gap would delay the prefix.
  if (status.backlog_size > window_.get_size() / 4)
    horizon = std::min(horizon, missing_.find_first({get_live_window().begin, kMaxOffset}).begin + kMinHorizonSize);
  CursorDemand live{.window = status.is_open && !status.is_publishable ? get_live_window() : Range{},
                    .horizon = horizon,
                    .known_end = get_known_end(timer.now),
                    .awaited_ends = awaited_ends_,
                    .group_stripes = has_missed_group_ ? 0 : group_stripes,
                    .lost_ends = losses_.get_lost_ends(),
                    .max_rate = group_stripes == context_.layout.get_stripe_mask() ? cap : subtract_group_rate(cap),
                    .is_held_back = slowdown_.is_held_back(),
                    .is_backlogged = status.backlog_size > window_.get_size() / 8};
  CursorDemand backfill = live;
  backfill.window = window_.get_backfill_window();
  backfill.horizon = window_.get_backfill_window(horizon_size).end;
  backfill.known_end = kMaxOffset;
  backfill.group_stripes = 0;
  backfill.awaited_ends = kNoAwaitedEnds;
  backfill.max_rate = std::max(subtract_group_rate(cap), is_background ? cap * (1 - kMaxBackgroundGroupShare) : Rate{});
  // The group has no congestion control for one member, so back-fill takes only what it leaves.
  if (!group_rate.is_zero() || is_new) {
    // Rejected bytes are due from the start, when the group's rate has yet to rise.
    const Rate reserved_rate = status.live_range ? group_rate : is_new ? kUnlimitedRate : group_rate * kLiveHeadroom;
    const Rate spare_rate =
        std::min(progress_.get_spare_rate(), std::max(group_.get_estimate().rate - reserved_rate, kProgressRate));
    // A member that held itself below --min-rate would measure its own limit.
    const Rate floor_rate = announcement.min_rate * kCatchUpHeadroom - (get_goodput() - unicast_rate_);
    backfill.max_rate = std::min(backfill.max_rate, std::max(spare_rate, floor_rate));
  }
  // By relay, the live bytes need every member's upload, and others wait for this member's stripes.
  if (group_stripes == 0 && !backfill.window.empty() && context_.is_active() &&
      (timer.now < start_time_ + kOverdueDelay ||
       context_.reuse_map.count_transmitted({puller_->get_live_cursor().find_position(), context_.sender.sent_end}) >
           0))
    yield_end_ = timer.now + kRefreshInterval;
  if (timer.now < yield_end_)
    backfill.max_rate = std::min(
        backfill.max_rate, std::max(get_goodput() * kMinUnicastShare, std::max(kProgressRate, announcement.min_rate)));
  // The group has filled the link that it flooded, so each unicast byte displaces one of its bytes.
  if (has_retried_group_ && !group_rate.is_zero() && group_.get_loss() > kMinUnicastShare) {
    live.max_rate = std::min(live.max_rate, group_rate * kFloodedRepairShare);
    backfill.max_rate = std::min(backfill.max_rate, kLowestRate);
  }
  puller_->poll(live, backfill, timer);
}

double PullFetcher::compute_payload_share() const {
  const Announcement& announcement = context_.get_announcement();
  const uint32_t packet_size = std::min(announcement.max_packet_size, final_packet_size_.value_or(kMaxPacketSize));
  return static_cast<double>(compute_payload_size(packet_size, announcement.sender_address.get_header_size())) /
         packet_size;
}

bool PullFetcher::needs_data() const {
  const ReplicaStatus& status = replica_.get_status();
  return !status.published_digest && !status.withheld_digest && !status.failure &&
         !status.is_aborted(context_.get_announcement().phase);
}

uint32_t PullFetcher::get_group_stripes() const {
  uint32_t stripes = 0;
  for (StripeIndex stripe = 0; stripe < context_.layout.get_stripe_count(); ++stripe)
    stripes |= uint32_t{group_.is_receiving(stripe)} << stripe;
  return stripes;
}

Offset PullFetcher::get_known_end(TimePoint now) const {
  // After the verdict the whole log has been sent, wherever it ends.
  Offset received_end = replica_.get_received().get_upper_bound();
  // A running sender knows better, because a peer may hold bytes of an abandoned branch.
  if (now - kRefreshInterval > context_.tick_time) received_end = std::max(received_end, peer_received_end_);
  // A dataset's sender never pauses, so silence means that the way to it is cut, for data as well.
  if (!context_.is_stream() && context_.sender.tick > 0 && now - kRefreshInterval > context_.tick_time)
    return kMaxOffset;
  return std::max(group_.get_sent_end(now), context_.is_active() ? received_end : kMaxOffset);
}

Offset PullFetcher::estimate_sent_end(TimePoint now) const {
  if (context_.sender.tick > 0 || context_.get_announcement().group.kind == GroupKind::kNone)
    return context_.sender.sent_end;
  return std::max(group_.get_source_end(),
                  puller_->get_live_cursor().get_lanes().front().find_held_end(Distance::kSender, now));
}

std::optional<MemberIndex> PullFetcher::get_parent(StripeIndex stripe) const {
  const Candidate* const parent =
      puller_ ? puller_->get_live_cursor().get_lanes()[stripe].get_router().get_parent() : nullptr;
  return parent ? std::optional(parent->peer.get_node()) : std::nullopt;
}

RateEstimate PullFetcher::get_estimate() const {
  const uint32_t group_stripes = get_group_stripes();
  const bool has_group = context_.get_announcement().group.kind != GroupKind::kNone;
  const RateEstimate& backlog = has_group ? capacity_.get_limit() : progress_.get_backlog_limit();
  // Unicast finds its own rate, so a member without the group only asks the sender to stay near it.
  const RateEstimate network =
      group_stripes == 0 ? RateEstimate{std::max(get_goodput() * 2, kInitialRate)} : group_.get_estimate();
  const bool is_partial = group_stripes != 0 && group_stripes != context_.layout.get_stripe_mask();
  const double share = static_cast<double>(std::popcount(group_stripes)) / context_.layout.get_stripe_count();
  const Rate rate = is_partial ? network.rate * (1 / share) : network.rate;
  if (is_budget_limited()) return {std::min(rate, backlog.rate), RateLimitCause::kMaxSiteRate};
  if (rate <= backlog.rate) return {rate, network.cause};
  const bool is_own_path = backlog.cause == RateLimitCause::kUpstream && (progress_.is_slow() || is_slow());
  return {backlog.rate, is_own_path ? std::max(network.cause, RateLimitCause::kQueueing) : backlog.cause};
}

bool PullFetcher::has_small_path() const {
  return final_packet_size_.value_or(kMaxPacketSize) < context_.get_announcement().max_packet_size;
}

// Smaller packets cost all members, so unfinished probes are no reason for them. For less than the standard size, lost
// probes are none either: the group's packets must have failed to arrive.
uint32_t PullFetcher::get_group_packet_size() const {
  if (is_excluded_from_group()) return kMaxPacketSize;
  if (is_group_oversized_) return packet_size_;
  return std::max(is_lagging() ? kMaxPacketSize : final_packet_size_.value_or(packet_size_), kStandardPacketSize);
}

uint64_t PullFetcher::count_obtainable_bytes(const Cursor& cursor, TimePoint now) const {
  std::vector<uint64_t> sizes;
  for (const Lane& lane : cursor.get_lanes()) {
    sizes.push_back(
        context_.reuse_map.count_transmitted({lane.get_needed_offset(), lane.find_held_end(Distance::kSender, now)}));
  }
  const auto median = sizes.begin() + std::ssize(sizes) / 2;
  std::ranges::nth_element(sizes, median);
  return *median;
}

void PullFetcher::detect_own_limit(TimePoint now) {
  const Cursor& cursor = puller_->get_first_cursor();
  const Offset begin = cursor.get_window().begin;
  const bool is_behind = missing_.find_first({begin, kMaxOffset}).begin < get_known_end(now);
  if (is_behind && get_goodput() < context_.get_announcement().min_rate * kSurveyRateFactor)
    survey_->send_queries(begin, now);
  const NeighbourSurvey::Finding finding = survey_->evaluate_answers(begin, now);
  is_offered_data_ = finding == NeighbourSurvey::Finding::kOffered;
  const bool is_alone_and_behind = finding == NeighbourSurvey::Finding::kNoNeighbour &&
                                   count_obtainable_bytes(cursor, now) > compute_cycle_size(context_.layout);
  const bool is_storage_slow = progress_.is_slow() && progress_.get_backlog_limit().cause == RateLimitCause::kStorage;
  if (is_alone_and_behind || progress_.is_overloaded() || backlog_.get_duration(now) > 0s || is_storage_slow)
    slow_end_ = now + kRefreshInterval;
}

void PullFetcher::try_other_sources(TimePoint now) {
  if (!puller_ || now < trial_time_ + context_.get_announcement().get_rate_window() / 4 ||
      progress_.get_backlog_limit().cause == RateLimitCause::kStorage) {
    return;
  }
  // A switch that floods multicast fills the link of a member that has left the group.
  if (has_received_group_data_ && is_lagging() && get_goodput() < context_.sender.rate * kMaxFloodedShare) {
    progress_.end_lagging();
    has_retried_group_ = true;
    trial_time_ = now;
  }
  // A neighbour's offer proves nothing unless the member takes it.
  if (is_offered_data_ && puller_->forgive_neighbours(now)) {
    trial_time_ = now;
    return;
  }
  // The narrow link may be the upload of the parent that holds up the prefix.
  const std::deque<Lane>& lanes = puller_->get_first_cursor().get_lanes();
  const Lane& last = *std::ranges::min_element(lanes, {}, &Lane::get_needed_offset);
  const Candidate* const suspect = last.get_router().get_parent();
  if (!suspect || !suspect->holds(last.get_needed_offset(), now)) return;
  for (const Lane& lane : lanes) {
    if (Candidate* const parent = lane.get_router().get_parent(); parent && &parent->peer == &suspect->peer)
      parent->penalty_end = now + kRefreshInterval + context_.get_announcement().get_rate_window();
  }
  trial_time_ = now;
}

// On a link that limits all traffic, the repairs of such a loss would not fit beside the group's packets.
bool PullFetcher::is_group_policed() const {
  const double loss = group_.get_loss();
  const bool is_repaired = get_goodput() > context_.sender.rate * (1 - loss / 2);
  return loss > kMinPolicedLoss && group_.get_estimate().cause == RateLimitCause::kLoss && is_repaired;
}

void PullFetcher::sample_progress(TimePoint now) {
  const Cursor& cursor = puller_->get_live_cursor();
  Duration min_round_trip_time = Duration::max();
  Duration max_base_round_trip_time{};
  for (const Lane& lane : cursor.get_lanes()) {
    const Candidate* const parent = lane.get_router().get_parent();
    min_round_trip_time = std::min(min_round_trip_time, parent ? parent->peer.get_round_trip_time() : 0s);
    if (parent) max_base_round_trip_time = std::max(max_base_round_trip_time, parent->peer.get_base_round_trip_time());
  }
  window_.resize(get_group_stripes() == 0
                     ? get_goodput()
                     : std::max(get_goodput(), std::min(context_.sender.rate, group_.get_estimate().rate)) *
                           (has_retried_group_ ? kFloodedWindowFactor : 1),
                 max_base_round_trip_time);
  replica_.set_buffer_capacity(window_.get_buffer_capacity());

  const ReplicaStatus& status = replica_.get_status();
  const RangeSet& received = replica_.get_received();
  const ReuseMap& reuse_map = context_.reuse_map;
  const Range outstanding{get_live_window().begin, std::max(estimate_sent_end(now), received.get_upper_bound())};
  const Range arrived{outstanding.begin, received.get_upper_bound()};
  const uint64_t transit_size = reuse_map.count_transmitted(outstanding.intersect({arrived.end, kMaxOffset}));
  const uint64_t partial_frame_size = std::min(kMiB, window_.get_size() / 2);
  const uint32_t group_stripes = get_group_stripes();
  const bool was_lagging = is_lagging();
  // On a full link, repairs displace the group's packets and so sustain a loss, although the goodput suffices.
  const bool is_group_preferred =
      has_retried_group_ && get_goodput() >= context_.get_announcement().min_rate * kMinRetryShare;
  const ProgressSample sample{
      .interval = now - std::exchange(sample_time_, now),
      .sender_rate = context_.sender.rate,
      .round_trip_time = min_round_trip_time,
      .is_group_path_overloaded = group_.is_path_overloaded() && !is_group_preferred,
      .group_delay = group_.get_backlog_delay(now),
      .window_size = window_.get_size(),
      .arrived_size = std::exchange(arrived_size_, 0),
      .distance = reuse_map.count_transmitted(outstanding),
      .missing_size = arrived.size() - received.count_values(arrived) + transit_size,
      .transit_size = transit_size,
      .queued_size = std::min(transit_size, reuse_map.count_transmitted({group_.get_sent_end(now), outstanding.end})),
      .obtainable_size = group_stripes == 0 ? std::min(count_obtainable_bytes(cursor, now), window_.get_size()) : 0,
      .unstored_size = reuse_map.count_transmitted(
          {outstanding.begin + partial_frame_size, received.get_contiguous_end(outstanding.begin)}),
      .is_awaiting_local_job = status.is_awaiting_local_job};
  progress_.add_sample(sample);
  capacity_.update(progress_, sample);
  const Rate unicast_rate = Rate::from_bytes(std::exchange(unicast_size_, 0), sample.interval);
  unicast_rate_ = update_average(unicast_rate_, unicast_rate, sample.interval, kOverdueDelay);
  slowdown_.add_sample(unicast_rate, std::min(context_.sender.rate, account_->get_rate()), sample.interval);
  peak_unicast_rate_ =
      std::max(unicast_rate_, update_average(peak_unicast_rate_, unicast_rate_, sample.interval, kHorizon));
  backlog_.update(status.backlog_size > window_.get_size() / 2, now);

  const Cursor& first = puller_->get_first_cursor();
  is_data_expired_ =
      std::ranges::any_of(first.get_lanes(), [&](const Lane& lane) { return lane.get_router().is_data_expired(now); });
  if (!is_lagging() || was_lagging) return;
  ++context_.environment.counters.group_leaves;
  context_.write_log(LogLevel::kInfo, "{} bytes behind the sender; catching up through the tree (limit: {})",
                     sample.distance, to_string(get_estimate().cause));
}

// Each move opens a new window, so it waits for storage to drain the previous one.
void PullFetcher::move_live_cursor(TimePoint now) {
  const ReplicaStatus& status = replica_.get_status();
  const Offset frame_begin = group_.get_frame_begin(now);
  const auto exceeds_quarter_window = [&](Range offsets) {
    return context_.reuse_map.count_transmitted(offsets) > window_.get_size() / 4;
  };
  if (is_lagging() || !context_.is_active()) {
    if (status.live_range) replica_.set_live_cursor(std::nullopt);
  } else if (get_group_stripes() != 0 && progress_.needs_backfill() && status.is_open &&
             status.backlog_size < window_.get_size() / 2 &&
             exceeds_quarter_window({get_live_window().begin, frame_begin}) &&
             !exceeds_quarter_window({group_.get_source_end(), group_.get_sent_end(now)})) {
    context_.write_log(LogLevel::kInfo, "continuing at log offset {}, and back-filling from {}", frame_begin,
                       status.consumed_end);
    replica_.set_live_cursor(frame_begin);
  }
}

}  // namespace treecast
