#include "protocol/sender/transmitter.h"

#include <set>
#include <utility>

namespace treecast {
namespace {

constexpr uint64_t kMinReadAheadSize = 16 * kMiB;
constexpr uint64_t kMaxReadAheadSize = 64 * kMiB;
/// A log this small reaches members through the trees before a group could be ready.
constexpr uint64_t kSmallLogRunCount = 2;
constexpr uint32_t kMaxBatchesPerPoll = 32;
/// Connections pace their own packets, so --max-rate releases the log in larger steps.
constexpr Duration kPulledBatchTime = 25ms;

}  // namespace

Transmitter::Transmitter(TransferContext& context, const ParentRole& role, const std::vector<MemberRecord>& members,
                         LogSource& source)
    : context_(context),
      role_(role),
      members_(members),
      source_(source),
      group_(context, role, kSenderPathTag,
             context.get_announcement().group.kind == GroupKind::kNone ? 0 : context.layout.get_stripe_mask()),
      fallback_(context),
      resume_offset_(std::max(context.get_announcement().transfer.log_begin, source.get_status().release_offset)) {}

void Transmitter::start() {
  is_started_ = true;
  skip_held_bytes();
}

void Transmitter::skip_held_bytes() {
  std::vector<Offset> held_ends;
  for (const auto& [member, child] : role_.server.get_children()) held_ends.push_back(child.received_end);
  // A root that has the whole log sends no queries. Its publication counts only once the source is read to its end.
  std::set<MemberIndex> roots;
  for (const ChildBinding& binding : role_.head.get_bindings()) roots.insert(binding.get_member());
  for (StripeIndex stripe = 0; stripe < context_.layout.get_stripe_count(); ++stripe)
    roots.insert(context_.topology->plan.get_children(stripe, kSenderIndex).front());
  for (const MemberIndex root : roots) {
    const Offset confirmed_end = members_[root].confirmed_end;
    if (confirmed_end > 0 && !role_.server.get_children().contains(root)) held_ends.push_back(confirmed_end);
  }
  if (held_ends.empty()) return;
  // The median ignores a root that is far ahead of the fleet, such as a canary.
  std::ranges::sort(held_ends);
  const Offset limit = context_.is_stream() ? source_.get_status().produced_end : kMaxOffset;
  resume_offset_ = std::max(resume_offset_, std::min(held_ends[held_ends.size() / 2], limit));
  source_.set_resume_offset(resume_offset_);
}

void Transmitter::poll(const RateGovernor::Decision& decision, uint32_t min_packet_size, PollTimer& timer) {
  const SourceStatus& status = source_.get_status();
  sent_end_ = std::max({sent_end_, std::min(resume_offset_, status.produced_end), status.release_offset});
  const Offset small_log_end =
      context_.get_announcement().transfer.log_begin + kSmallLogRunCount * context_.layout.get_run_size();
  if (status.final_digest && status.produced_end <= small_log_end) advance(status.produced_end);

  if (is_started_) extend_reuse_map();
  uint32_t batch_count = 0;
  while (is_started_ && send_next(decision, min_packet_size, timer)) {
    if (++batch_count < kMaxBatchesPerPoll) continue;
    timer.schedule(timer.now);
    break;
  }
  count_pulled_bytes();
  is_idle_ = sent_end_ >= get_sendable_end();
  if (!is_paced()) pacer_.record_idle();
  group_.advance_sent_end(sent_end_);
  group_.poll(is_started_ && is_idle_, timer);

  const ReuseMap& reuse_map = context_.reuse_map;
  const uint64_t min_size = source_.get_reusable().empty() ? kMinReadAheadSize : kMaxReadAheadSize;
  const uint64_t read_ahead_size = std::clamp(decision.rate.get_byte_count(250ms), min_size, kMaxReadAheadSize);
  // Before the start, the reuse map is empty.
  const uint64_t unmapped_size = source_.get_reusable().count_values({mapped_end_, kMaxOffset});
  read_ahead_end_ = std::max(read_ahead_end_, reuse_map.advance_offset(sent_end_, read_ahead_size) + unmapped_size);
  source_.set_read_ahead_end(read_ahead_end_);
}

void Transmitter::update_fallback(const RateGovernor::Decision& decision, Rate sent_rate, Duration interval,
                                  TimePoint now) {
  // Without data to send, rates show nothing about either path.
  const bool is_finished = source_.get_status().final_digest && sent_end_ >= source_.get_status().produced_end;
  if (!context_.get_announcement().group.is_ip_multicast() || is_finished) return;
  fallback_.update({.interval = interval,
                    .sent_rate = sent_rate,
                    .pacing_rate = decision.rate,
                    .is_send_blocked = std::exchange(is_send_blocked_, false),
                    .cause = decision.cause,
                    .is_group_policed = role_.head.is_group_policed(now),
                    .is_demand_met = is_idle_ || is_rate_cap(decision.cause)},
                   now);
}

Offset Transmitter::find_live_frame(Rate rate) const {
  // The announcement takes about this long to reach a member.
  constexpr Duration kLeadTime = 2 * kHeartbeatInterval;
  return source_.find_frame_begin(
      std::min(sent_end_ + rate.get_byte_count(kLeadTime), source_.get_status().produced_end));
}

bool Transmitter::send_next(const RateGovernor::Decision& decision, uint32_t min_packet_size, PollTimer& timer) {
  const Range unsent{sent_end_, get_sendable_end()};
  if (!unsent.empty() && sent_end_ >= flow_limit_) update_flow_limit();
  if (unsent.empty() || sent_end_ >= flow_limit_) return false;
  const Range skipped = context_.reuse_map.get_ranges().find_first_overlap(unsent);
  if (skipped.contains(sent_end_)) {
    context_.environment.counters.reused_bytes += skipped.size();
    sent_end_ = skipped.end;
    return true;
  }
  if (!timer.is_due(pacer_.get_ready_time())) return false;

  const uint32_t payload_size = group_.get_payload_size(min_packet_size);
  const Rate rate = is_pulled() ? decision.max_rate : decision.rate;
  const Offset batch_end = is_pulled()
                               ? std::min(context_.layout.get_run_end(sent_end_),
                                          sent_end_ + std::max(rate.get_byte_count(kPulledBatchTime), kSmallBatchSize))
                               : std::min(StripeLayout{context_.get_announcement()}.get_run_end(sent_end_),
                                          sent_end_ + Pacer::compute_batch_size(
                                                          rate, payload_size, decision.cause == RateLimitCause::kLoss));
  const Range batch{sent_end_, std::min(skipped.empty() ? unsent.end : skipped.begin, batch_end)};
  if (group_.is_active(context_.layout.get_stripe(batch.begin))) {
    if (!source_.prefetch(batch)) return false;
    if (!group_.send_data(source_, batch, payload_size, timer.now)) {
      is_send_blocked_ = true;
      pacer_.back_off(timer.now);
      return true;
    }
  }
  pacer_.record_transmission(batch.size(), rate, timer.now);
  advance(batch.end);
  return true;
}

void Transmitter::extend_reuse_map() {
  ReuseMap& reuse_map = context_.reuse_map;
  Range range{0, std::exchange(mapped_end_, source_.get_status().produced_end)};
  if (!get_local_capabilities().contains(Capability::kReuseMap)) return;
  while (!(range = source_.get_reusable().find_first_overlap({range.end, mapped_end_})).empty())
    reuse_map.append_range(range);
  for (Offset& end = context_.sender.reuse_end; end < reuse_map.get_end();) {
    Skip skip = reuse_map.build_skip(end, compute_list_capacity(context_.get_announcement().max_packet_size));
    end = skip.ranges.get_upper_bound();
    if (group_.has_active_stripes()) context_.send_to_group(std::move(skip));
  }
}

Offset Transmitter::get_sendable_end() const {
  const SourceStatus& status = source_.get_status();
  const Offset window_begin = std::max(status.release_offset, context_.get_announcement().transfer.log_begin);
  return std::min(status.produced_end, window_begin + std::max(spool_window_, status.max_frame_size));
}

void Transmitter::update_flow_limit() {
  // The members must learn of one more block in each stripe, or they would not notice a root that requests nothing.
  const uint64_t cycle_size = context_.layout.get_run_size() * context_.layout.get_stripe_count();
  const Offset requested_end = std::max(role_.server.get_requested_end(), resume_offset_);
  flow_limit_ =
      is_pulled() ? context_.reuse_map.advance_offset(requested_end, cycle_size) : sent_end_ + kMinReadAheadSize;
}

// Bytes are released before it is known whether the members need them, so they count as sent once as many are served.
void Transmitter::count_pulled_bytes() {
  const uint64_t served_count = context_.counters.relay_bytes_sent + context_.counters.repair_bytes_sent;
  const uint64_t pulled_count = std::min(released_byte_count_, served_count);
  context_.environment.counters.data_bytes_sent += pulled_count - std::exchange(pulled_byte_count_, pulled_count);
}

void Transmitter::advance(Offset end) {
  const uint64_t size = Range{sent_end_, end}.size();
  if (is_pulled()) {
    released_byte_count_ += size;
  } else {
    context_.environment.counters.data_bytes_sent += size;
  }
  sent_byte_count_ += size;
  sent_end_ += size;
}

}  // namespace treecast
