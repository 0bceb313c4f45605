#include "protocol/sender/ejection_excess.h"

#include "protocol/state/voter_list.h"

namespace treecast {

void EjectionExcess::record_faults(const std::vector<Fault>& faults) {
  for (const Fault& fault : faults) faulted_members_.insert_value(fault.member);
}

std::optional<std::string> EjectionExcess::find_failure() const {
  const RangeSet& suppliers = context_.get_announcement().suppliers;
  RangeSet remaining_members;
  bool is_published = true;
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    const MemberRecord& record = members_[member];
    const bool has_fault = faulted_members_.contains_value(member) && !record.published_time;
    if (has_fault || record.is_ejected() || suppliers.contains_value(member)) continue;
    remaining_members.insert_value(member);
    is_published &= record.published_time.has_value();
  }
  const uint64_t remaining_count = remaining_members.count_values();
  remaining_members.insert_all(suppliers);  // They vote on the label, but publish nothing.
  if (remaining_count == 0 || !is_majority(context_.topology->roster, remaining_members)) return cause_;
  if (!is_published) return std::nullopt;
  return fmt::format("{}; {} of the {} members have published the version", cause_, remaining_count,
                     members_.size() - suppliers.count_values());
}

}  // namespace treecast
