#include "protocol/state/delegate_search.h"

#include <set>

#include "protocol/state/block_tree.h"

namespace treecast {
namespace {

/// In rounds, for a delegate and for the last step of a search.
constexpr size_t kMaxUnansweredCount = 3;
constexpr size_t kRandomCandidateCount = 3;

}  // namespace

DelegateSearch::DelegateSearch(ReadContext& context, const ReadRoster& roster) : context_(context), self_(roster.self) {
  for (const Range block : list_enclosing_blocks(roster.get_members(), self_)) {
    if (block.begin < (block_begins_.empty() ? self_ : block_begins_.back()))
      block_begins_.push_back(static_cast<MemberIndex>(block.begin));
  }
}

std::vector<MemberIndex> DelegateSearch::start_round() {
  if (block_begins_.empty()) return {};
  if (delegate_ && unanswered_count_ == kMaxUnansweredCount) {
    delegate_.reset();
    unanswered_count_ = 0;
  }
  ++unanswered_count_;
  if (!is_searching()) return {delegate_.value_or(block_begins_.front())};
  const MemberIndex begin = block_begins_[std::min(unanswered_count_ - 2, block_begins_.size() - 1)];
  std::set<MemberIndex> members{block_begins_.front()};
  for (size_t count = 0; count < kRandomCandidateCount; ++count)
    members.insert(static_cast<MemberIndex>(begin + context_.generate_random() % (self_ - begin)));
  return {members.begin(), members.end()};
}

bool DelegateSearch::record_reply(MemberIndex origin) {
  if (origin >= self_ || delegate_.value_or(origin) != origin) return false;
  delegate_ = origin;
  unanswered_count_ = 0;
  return true;
}

bool DelegateSearch::is_exhausted() const {
  return block_begins_.empty() || (!delegate_ && unanswered_count_ >= block_begins_.size() + kMaxUnansweredCount);
}

}  // namespace treecast
