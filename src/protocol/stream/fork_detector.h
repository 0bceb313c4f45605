#pragma once

#include <map>

#include "protocol/objects/object_fetcher.h"

namespace treecast {

/// The sender's error message if this member holds frames that its log lacks.
std::string describe_fork(std::string_view member_name);

/// Finds out whether members hold frames of the sender's stream that its log lacks, as after a restore of its state
/// from a backup. Unsigned reports only make a member a suspect. The proof is the signed header of its last frame.
class ForkDetector {
 public:
  ForkDetector(const TransferContext& context, const LogSource& source)
      : context_(context), source_(source), initial_produced_end_(source.get_status().produced_end) {}

  /// Returns an element for each claim.
  std::vector<BranchMatch> check_summary(const Summary& summary, TimePoint now);
  void handle_message(const Message& message, TimePoint now);
  /// Removes the conflicts of new suspects. An ejection would release the frames that the proof is compared with.
  /// Adds one for each member that is proven to hold another branch.
  void revise_conflicts(std::vector<Fault>& faults, TimePoint now);
  /// Returns the sender's error message once half of the members are proven to hold a fork.
  std::optional<std::string> poll(PollTimer& timer);

 private:
  void add_suspect(MemberIndex member, TimePoint now);

  const TransferContext& context_;
  const LogSource& source_;
  const Offset initial_produced_end_;  ///< Bounds what earlier runs have sent.
  std::map<MemberIndex, TimePoint> first_suspicion_times_;
  RangeSet unqueried_suspects_;
  RangeSet forked_members_;
  std::optional<Fault> proven_conflict_;
  MemberIndex queried_member_ = 0;
  Token token_ = 0;  ///< Of the query to queried_member_.
  TimePoint query_time_ = kInfinitePast;
  std::optional<ObjectFetcher> header_fetcher_;
};

}  // namespace treecast
