#include "protocol/state/block_tree.h"

#include <numbers>
#include <numeric>

namespace treecast {
namespace {

/// Gives 100,000 members a depth of 6, and at most 38 branches each.
constexpr uint64_t kMaxPartCount = 8;

uint64_t compute_part_size(Range block) {
  uint64_t size = 1;
  while (size * kMaxPartCount < block.size()) size *= kMaxPartCount;
  return size;
}

}  // namespace

std::vector<Range> list_enclosing_blocks(Range root, MemberIndex member) {
  std::vector<Range> blocks{root};
  while (blocks.back().size() > 1) {
    const Range block = blocks.back();
    const uint64_t part_size = compute_part_size(block);
    const uint64_t begin = member - (member - block.begin) % part_size;
    blocks.push_back(block.intersect({begin, begin + part_size}));
  }
  std::ranges::reverse(blocks);
  return blocks;
}

std::vector<Range> list_branch_blocks(Range root, MemberIndex member) {
  std::vector<Range> branches;
  for (const Range block : list_enclosing_blocks(root, member)) {
    const uint64_t part_size = compute_part_size(block);
    for (uint64_t begin = block.begin; begin < block.end; begin += part_size) {
      const Range part = block.intersect({begin, begin + part_size});
      if (!part.contains(member)) branches.push_back(part);
    }
  }
  return branches;
}

MemberIndex select_block_member(Range block, uint64_t index) {
  auto stride = static_cast<uint64_t>(static_cast<double>(block.size()) / std::numbers::phi);
  while (std::gcd(stride, block.size()) != 1) ++stride;
  return static_cast<MemberIndex>(block.begin + index % block.size() * stride % block.size());
}

}  // namespace treecast
