#pragma once

#include <map>

#include "protocol/objects/object_fetcher.h"

namespace treecast {

/// Moves a stream's member past released bytes that no neighbour or archive retains, to the oldest frame that one does.
///
///   stalled below the release point --> query the neighbours, the archives and the sender -->
///   fetch the entry frame's header --> skip
class LateJoiner {
 public:
  LateJoiner(const TransferContext& context, Replica& replica, const Verifier& verifier)
      : context_(context), replica_(replica), verifier_(verifier) {}

  void handle_message(const Message& message, TimePoint now);
  void poll(PollTimer& timer);
  /// True while a skip waits for the timeout of a silent node.
  bool is_awaiting_node(TimePoint now) const { return search_ && now < silence_deadline_; }

 private:
  struct Search {
    Search(Token query_token, TimePoint now) : token(query_token), start_time(now) {}

    Token token;
    TimePoint start_time;
    std::map<MemberIndex, std::optional<LogExtent>> extents;  ///< Has every queried node.
    Offset proven_release_offset = 0;
    TimePoint query_time = kInfinitePast;
    std::optional<ObjectFetcher> header_fetcher;
    std::optional<ObjectFetcher> frame_fetcher;  ///< Of the needed frame, from checked_node.
    MemberIndex checked_node = 0;
  };

  bool is_concluded() const { return context_.get_announcement().phase == TransferPhase::kConcluded; }
  void start_search(TimePoint now);
  /// Returns true when the search has ended.
  bool poll_search(PollTimer& timer);
  /// Returns true once all nodes have replied or timed out.
  bool poll_queries(PollTimer& timer);
  /// Fetches the needed frame from a node that claims it. Returns true unless that is pending or proves it damaged.
  bool poll_frame_check(MemberIndex holder, PollTimer& timer);
  /// True if frames keep failing verification without any progress.
  bool is_frame_suspect() const;
  /// Returns a node that retains needed_offset_.
  std::optional<MemberIndex> find_holder() const;
  /// Removes from `extent` the frames that `node` is proven to hold damaged, and those before them.
  void exclude_damage(MemberIndex node, LogExtent& extent) const;
  /// Returns the node with the lowest entry offset that is above needed_offset_ and proven to be released.
  std::optional<MemberIndex> select_supplier() const;

  const TransferContext& context_;
  Replica& replica_;
  const Verifier& verifier_;
  Offset needed_offset_ = 0;
  struct {
    TimePoint time;
    Offset release_offset = 0;
  } stall_start_;
  TimePoint search_time_ = kInfiniteFuture;
  /// Neighbours keep trimming while the member starts to fetch. Doubles with each skip until the member has caught up.
  uint64_t entry_margin_ = 0;
  std::optional<Search> search_;
  /// Since when each node has given no usable answer. It spans searches, or each skip would await a dead node again.
  std::map<MemberIndex, TimePoint> silence_start_times_;
  TimePoint silence_deadline_ = kInfinitePast;
  TimePoint last_query_time_ = kInfinitePast;
  Offset consumed_end_ = 0;
  uint64_t corrupt_frame_count_ = 0;              ///< When consumed_end_ last changed, or a frame check passed.
  std::map<MemberIndex, Offset> intact_offsets_;  ///< For each node whose frame at consumed_end_ is damaged.
};

}  // namespace treecast
