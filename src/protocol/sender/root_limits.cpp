#include "protocol/sender/root_limits.h"

#include <map>

#include "protocol/head/repair_head.h"

namespace treecast {

std::vector<RootLimit> list_root_limits(const std::vector<ChildBinding>& bindings,
                                        const std::vector<MemberRecord>& members, TimePoint now) {
  std::map<MemberIndex, const ChildBinding*> limiting_bindings;
  for (const ChildBinding& binding : bindings) {
    if (!RepairHead::is_live(binding, now) || binding.get_request().role != BindingRole::kLive) continue;
    const ChildBinding*& latest = limiting_bindings[binding.get_member()];
    const bool is_limiting = binding.get_request().flow_limit > 0 && !members[binding.get_member()].is_ejected();
    if (is_limiting && (!latest || binding.get_silence(now) < latest->get_silence(now))) latest = &binding;
  }
  std::vector<RootLimit> limits;
  limits.reserve(limiting_bindings.size());
  for (const auto& [member, binding] : limiting_bindings) {
    limits.push_back(binding ? RootLimit{member, binding->get_request().flow_limit, binding->get_request().path_limit}
                             : RootLimit{member});
  }
  if (!limits.empty()) return limits;
  const auto live = std::ranges::find_if(bindings, [&](const auto& other) { return RepairHead::is_live(other, now); });
  if (live != bindings.end()) limits.push_back({live->get_member()});
  return limits;
}

bool is_group_policed(const std::vector<ChildBinding>& bindings, TimePoint now) {
  // The pull engine has only the bindings that carry reports.
  const auto get_role = [](const ChildBinding& binding) { return binding.get_request().role; };
  const BindingRole role =
      std::ranges::count(bindings, BindingRole::kLive, get_role) > 0 ? BindingRole::kLive : BindingRole::kReport;
  int vote_margin = 0;
  for (const ChildBinding& binding : bindings) {
    if (RepairHead::is_live(binding, now) && get_role(binding) == role)
      vote_margin += binding.get_request().is_group_policed ? 1 : -1;
  }
  return vote_margin > 0;
}

}  // namespace treecast
