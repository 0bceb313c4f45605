#include "protocol/sender/root_limits.h"

#include <gmock/gmock.h>

#include "null_transport.h"

namespace treecast {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

struct RootLimitsTest : testing::Test {
  void add_binding(MemberIndex member, Offset flow_limit, Rate path_limit, Duration silence = 0s,
                   BindingRole role = BindingRole::kLive) {
    ChildBinding& binding = bindings.emplace_back(context, member, Request{}, now - silence);
    binding.handle_request({.parent_token = binding.get_parent_token(),
                            .timestamp = 1,
                            .path_limit = path_limit,
                            .flow_limit = flow_limit,
                            .role = role},
                           now - silence);
  }

  NullTransport transport;
  Environment environment{transport, [] { return 1; }};
  TransferContext context{environment, {{.run_size = 1}}};
  std::vector<ChildBinding> bindings;
  std::vector<MemberRecord> members{3};
  TimePoint now;
};

TEST_F(RootLimitsTest, EachLiveRootHasTheLimitsOfItsLatestRequestForData) {
  add_binding(0, 100, Rate{10}, 200ms);
  add_binding(0, 200, Rate{20}, 100ms);
  add_binding(0, 0, Rate{30});
  add_binding(1, 400, Rate{40}, 2s);
  add_binding(2, 500, Rate{50});
  EXPECT_THAT(list_root_limits(bindings, members, now),
              ElementsAre(FieldsAre(0, 200, Rate{20}), FieldsAre(2, 500, Rate{50})));
}

TEST_F(RootLimitsTest, EjectedAndCompleteRootsAreUnlimited) {
  add_binding(0, 100, Rate{10});
  members[0].notice = Notice{.reason = EjectionReason::kOperator};
  add_binding(1, 0, Rate{10});
  EXPECT_THAT(list_root_limits(bindings, members, now),
              ElementsAre(FieldsAre(0, kMaxOffset, kUnlimitedRate), FieldsAre(1, kMaxOffset, kUnlimitedRate)));
}

TEST_F(RootLimitsTest, ChildThatOnlyReportsCountsIfNoneRequestsData) {
  add_binding(0, 0, {}, 0s, BindingRole::kReport);
  EXPECT_THAT(list_root_limits(bindings, members, now), ElementsAre(FieldsAre(0, kMaxOffset, kUnlimitedRate)));
  add_binding(1, 100, Rate{10});
  EXPECT_THAT(list_root_limits(bindings, members, now), ElementsAre(FieldsAre(1, 100, Rate{10})));
}

}  // namespace
}  // namespace treecast
