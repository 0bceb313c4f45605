#include "protocol/stream/archives.h"

#include "protocol/distance.h"

namespace treecast {

std::vector<MemberIndex> list_archives(const TransferContext& context) {
  std::vector<MemberIndex> archives;
  for (MemberIndex member = 0; member < context.get_member_count(); ++member) {
    if (member != context.self && is_archive(context, member)) archives.push_back(member);
  }
  if (archives.empty()) return archives;
  std::rotate(archives.begin(), archives.begin() + context.self % std::ssize(archives), archives.end());
  std::ranges::stable_sort(archives, {}, [&](MemberIndex archive) { return compute_distance(context, archive); });
  return archives;
}

}  // namespace treecast
