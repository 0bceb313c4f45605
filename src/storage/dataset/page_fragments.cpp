#include "storage/dataset/page_fragments.h"

#include "base/check.h"

namespace treecast {

const PageFragments::Fragment* PageFragments::exchange(uint64_t offset, std::span<const ByteView> pieces,
                                                       Range complement) {
  const std::lock_guard lock(mutex_);
  const auto other = entries_.find(complement.begin);
  if (!complement.empty() && other != entries_.end() && other->second.fragment.bytes.size() == complement.size()) {
    other->second.is_taken = true;
    return &other->second.fragment;
  }
  const auto [entry, is_new] = entries_.emplace(offset, Entry{{offset}});
  TREECAST_CHECK(is_new);
  append_pieces(pieces, entry->second.fragment.bytes);
  return nullptr;
}

void PageFragments::release(const Fragment& fragment) {
  const std::lock_guard lock(mutex_);
  entries_.erase(uint64_t{fragment.offset});
  release_condition_.notify_all();
}

std::vector<PageFragments::Fragment> PageFragments::extract_fragments(Range range) {
  std::vector<Fragment> fragments;
  std::unique_lock lock(mutex_);
  while (true) {
    const auto entry = entries_.lower_bound(range.begin);
    if (entry == entries_.end() || entry->first >= range.end) return fragments;
    if (entry->second.is_taken) {
      release_condition_.wait(lock);
    } else {
      fragments.push_back(std::move(entries_.extract(entry).mapped().fragment));
    }
  }
}

}  // namespace treecast
