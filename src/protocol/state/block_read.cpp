#include "protocol/state/block_read.h"

#include "protocol/state/block_tree.h"
#include "protocol/state/voter_list.h"

namespace treecast {
namespace {

/// A relay that answers may still be unable to reach a part of its block.
constexpr uint32_t kMaxStalledRoundCount = 8;
/// Keeps a reply within kMinPacketSize.
constexpr size_t kMaxReplyRangeCount = 64;

}  // namespace

BlockRead::BlockRead(ReadContext& context, ReadRoster roster, uint64_t token, Range block)
    : context_(context), roster_(std::move(roster)), token_(token), block_(block) {
  for (const Range branch : list_branch_blocks(block, roster_.self))
    branches_.push_back({branch, context.find_relay(branch)});
  record_own_answer();
}

void BlockRead::run_round(uint64_t round, TimePoint now) {
  if (round <= round_) return;
  if (std::exchange(round_, round) == 0) first_round_ = round;
  record_own_answer();
  const size_t first_index = search_index_;
  for (size_t offset = 0; offset < branches_.size(); ++offset) {
    const size_t index = (first_index + offset) % branches_.size();
    Branch& branch = branches_[index];
    if (confirmed_members_.contains(branch.block)) continue;
    context_.send_query(roster_, branch.relay, BlockQuery{.token = token_, .block = branch.block, .round = round_});
    const bool needs_search = branch.unanswered_count > 0 || branch.stalled_count >= kMaxStalledRoundCount;
    ++branch.unanswered_count;
    ++branch.stalled_count;
    if (needs_search && search_branch(branch, now)) search_index_ = index + 1;
  }
}

// A member that becomes a relay in a later round does not repeat the first steps of its predecessor's search.
bool BlockRead::search_branch(Branch& branch, TimePoint now) {
  const MemberIndex start = select_block_member(branch.block, first_round_ + branch.search_count);
  Range gap = confirmed_members_.find_first_gap({start, branch.block.end});
  if (gap.empty()) gap = confirmed_members_.find_first_gap(branch.block);
  const auto member = static_cast<MemberIndex>(gap.begin);
  const bool is_useful = member != branch.relay && !unconfirmed_members_.contains_value(member);
  if (is_useful && !context_.take_search_credit(now)) return false;
  ++branch.search_count;
  if (is_useful)
    context_.send_query(roster_, member, BlockQuery{.token = token_, .block = branch.block, .round = round_});
  return is_useful;
}

bool BlockRead::record_reply(const BlockReply& reply, MemberIndex origin) {
  if (reply.token != token_) return false;
  const auto branch = std::ranges::find(branches_, reply.block, &Branch::block);
  if (branch == branches_.end() || !branch->block.contains(origin)) return false;
  if (reply.is_relay && (origin == branch->relay || branch->unanswered_count > 1)) {
    if (std::exchange(branch->relay, origin) != origin) context_.record_relay(branch->block, origin);
    branch->unanswered_count = 0;
  }
  RangeSet& members = reply.is_unconfirmed ? unconfirmed_members_ : confirmed_members_;
  uint64_t added_count = 0;
  for (const Range range : reply.members.get_ranges()) added_count += members.insert(range.intersect(branch->block));
  // A member that only a search has found shows that the search must go on.
  if (added_count > 0 && origin == branch->relay) branch->stalled_count = 0;
  return added_count > 0;
}

void BlockRead::send_replies(const Address& address) const {
  for (const bool is_unconfirmed : {false, true}) {
    BlockReply reply{token_, block_, {}, context_.get_result(), is_unconfirmed, /*is_relay=*/true};
    const std::vector<Range>& ranges = (is_unconfirmed ? unconfirmed_members_ : confirmed_members_).get_ranges();
    for (const Range& range : ranges) {
      reply.members.insert(range);
      if (reply.members.get_ranges().size() < kMaxReplyRangeCount && &range != &ranges.back()) continue;
      context_.send_message(address, roster_.self, reply);
      reply.members.clear();
    }
  }
}

bool BlockRead::has_majority(bool counts_unconfirmed) const {
  const Roster& roster = roster_.topology->roster;
  if (is_majority(roster, confirmed_members_)) return true;
  if (unconfirmed_members_.empty()) return false;
  RangeSet members = confirmed_members_;
  members.insert_all(unconfirmed_members_);
  return counts_unconfirmed ? is_majority(roster, members) : members.contains(roster_.get_members());
}

void BlockRead::record_own_answer() {
  (context_.is_unconfirmed() ? unconfirmed_members_ : confirmed_members_).insert_value(roster_.self);
}

}  // namespace treecast
