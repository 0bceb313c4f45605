#include "protocol/stream/range_fetcher.h"

#include <utility>

namespace treecast {
namespace {

constexpr uint64_t kMinQuerySize = 2 * kKiB;
constexpr size_t kMaxRangeCount = 24;
constexpr Duration kMinQueryTimeout = 25ms;
constexpr uint32_t kMaxBackoffExponent = 4;
constexpr Duration kHeaderTimeout = 1500ms;
constexpr int kReadAheadRunCount = 16;

}  // namespace

RangeFetcher::RangeFetcher(Range range, Token token, Duration timeout, QuerySender send_query, TimePoint now)
    : range_(range),
      token_(token),
      timeout_(timeout),
      send_query_(std::move(send_query)),
      bytes_(range.size()),
      query_size_(kMinQuerySize),
      progress_time_(now) {}

void RangeFetcher::handle_reply(const RangeReply& reply, TimePoint now) {
  const Range part{reply.offset, reply.offset + reply.bytes.size()};
  if (reply.token != token_ || !range_.contains(part.begin) || part.end > range_.end) return;
  if (received_.insert(part) == 0) return;
  std::ranges::copy(reply.bytes, &bytes_[part.begin - range_.begin]);
  progress_time_ = now;
  if (part.end != query_end_) return;
  query_size_ = std::min(2 * query_size_, kMaxRangeQuerySize);
  query_end_ = timeout_count_ = 0;
  query_deadline_ = kInfinitePast;
}

bool RangeFetcher::poll(PollTimer& timer) {
  if (received_.contains(range_) || timer.is_due(progress_time_ + timeout_)) return true;
  if (timer.now >= query_deadline_) send_next_query(timer.now);
  timer.schedule(query_deadline_);
  return false;
}

void RangeFetcher::send_next_query(TimePoint now) {
  if (query_end_ != 0 && ++timeout_count_ >= kMaxBackoffExponent) {
    query_size_ = std::max(query_size_ / 2, kMinQuerySize);
    packet_size_ = kMinPacketSize;  // The path may drop larger ones.
  }
  RangeQuery query{.token = token_, .packet_size = packet_size_};
  query_end_ = range_.begin;
  for (uint64_t budget = query_size_; budget > 0 && query.ranges.get_ranges().size() < kMaxRangeCount;) {
    const Range gap = received_.find_first_gap({query_end_, range_.end});
    if (gap.empty()) break;
    query_end_ = std::min(gap.end, gap.begin + budget);
    budget -= query.ranges.insert({gap.begin, query_end_});
  }
  send_query_(query);
  query_deadline_ = now + kMinQueryTimeout * (1 << std::min(timeout_count_, kMaxBackoffExponent));
}

RangeFetcher create_header_fetcher(const TransferContext& context, MemberIndex node, Offset offset, Offset end,
                                   TimePoint now) {
  return {{offset, std::min({offset + kMaxStreamHeaderSize, end, kMaxOffset})},
          context.generate_token(),
          kHeaderTimeout,
          [&context, node](const RangeQuery& query) { context.send(node, query); },
          now};
}

void answer_range_query(const TransferContext& context, LogReader& log, const RangeQuery& query, MemberIndex origin) {
  const uint64_t part_size =
      std::min<uint64_t>(compute_list_capacity(std::min(query.packet_size, context.get_announcement().max_packet_size)),
                         context.layout.get_run_size());
  if (query.ranges.empty()) return;
  // Whole runs, because a load for each part would limit the rate.
  Range ahead = log.get_available().find_first_overlap({query.ranges.get_ranges().front().begin, kMaxOffset});
  for (int count = 0; count < kReadAheadRunCount && !ahead.empty(); ++count) {
    const Offset run_end = context.layout.get_run_end(ahead.begin);
    log.prefetch(ahead.intersect({0, run_end}));
    ahead.begin = run_end;
  }
  uint64_t remaining_part_count = kMaxRangeQuerySize / part_size + kMaxRangeCount;
  for (Range rest : query.ranges.get_ranges()) {
    for (; !rest.empty() && remaining_part_count > 0; --remaining_part_count) {
      const Range part{rest.begin, rest.begin + std::min(rest.size(), part_size)};
      rest.begin = part.end;
      if (!log.get_available().contains(part) || !log.prefetch(part)) continue;
      RangeReply reply{query.token, part.begin, Bytes(part.size())};
      log.read(part.begin, reply.bytes);
      context.send(origin, std::move(reply));
    }
  }
}

}  // namespace treecast
