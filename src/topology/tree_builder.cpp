// The degree of a scope in a stripe is the number of edges that leave the scope; its load is the sum over the stripes.
// With k stripes, a group of n parts and load k needs k(n - 1) + k = kn edges from its parts: a load of k for each.
// The bound k therefore passes from the fleet down to every site, rack, host and member, whatever their sizes.
//
// The first pass distributes the degrees top-down. The second connects each stripe's tree with exactly those degrees.

#include "topology/tree_builder.h"

#include <algorithm>
#include <queue>

#include "base/check.h"

namespace treecast {
namespace {

constexpr uint32_t kMinDefaultMaxChildren = 2;

class TreeBuilder {
 public:
  TreeBuilder(const ScopeTree& scopes, const PlanParameters& parameters)
      : scopes_(scopes),
        parameters_(parameters),
        max_degree_(parameters.max_children > 0 ? parameters.max_children
                                                : std::max(parameters.stripe_count, kMinDefaultMaxChildren)),
        degrees_(parameters.stripe_count, std::vector<uint32_t>(scopes.get_scope_count())),
        trees_(parameters.stripe_count, {scopes.get_parts(), std::vector<uint32_t>(scopes.get_scope_count()),
                                         std::vector<MemberIndex>(scopes.get_member_count())}) {}

  std::vector<StripeTree> build_trees() && {
    for (ScopeIndex scope = scopes_.get_member_count(); scope < scopes_.get_scope_count(); ++scope) {
      distribute_degrees(scope);
    }
    for (StripeIndex stripe = 0; stripe < parameters_.stripe_count; ++stripe) {
      connect_scope(stripe, scopes_.get_outermost_scope(), kSenderIndex);
    }
    return std::move(trees_);
  }

 private:
  struct PartLoad {
    uint32_t load;
    uint32_t part_index;  ///< Within the group.

    auto operator<=>(const PartLoad&) const = default;
  };

  std::span<const ScopeIndex> get_parts(const ScopeTree::Group& group) const {
    return std::span(scopes_.get_parts()).subspan(group.part_offset, group.part_count);
  }

  /// The edges that the parts of a group supply: one into each part but the first, and those that leave the group.
  uint32_t count_edges(StripeIndex stripe, ScopeIndex scope) const {
    return scopes_.get_group(scope).part_count - 1 + degrees_[stripe][scope];
  }

  uint32_t get_max_part_load(ScopeIndex scope) const {
    uint32_t edge_count = 0;
    for (StripeIndex stripe = 0; stripe < parameters_.stripe_count; ++stripe) edge_count += count_edges(stripe, scope);
    const uint32_t part_count = scopes_.get_group(scope).part_count;
    return std::max({parameters_.stripe_count, max_degree_, (edge_count + part_count - 1) / part_count});
  }

  // In each stripe, the least loaded parts become heads with the highest degree allowed. Loads then differ by at most
  // max_degree_, so either no part is at max_load or the degree limit restricts none: the queue never runs out.
  void distribute_degrees(ScopeIndex scope) {
    const ScopeTree::Group& group = scopes_.get_group(scope);
    const bool is_fleet = group.level == ScopeTree::Level::kFleet;
    const uint32_t max_load = get_max_part_load(scope);
    std::priority_queue<PartLoad, std::vector<PartLoad>, std::greater<>> queue;
    const auto enqueue_part = [&](PartLoad part) {
      if (!is_fleet || part.part_index != parameters_.sender_site) queue.push(part);
    };
    for (uint32_t index = 0; index < group.part_count; ++index) enqueue_part({0, index});

    std::vector<PartLoad> heads;
    for (StripeIndex stripe = 0; stripe < parameters_.stripe_count; ++stripe) {
      uint32_t edge_count = count_edges(stripe, scope);
      const auto add_head = [&](PartLoad part, uint32_t degree_limit) {
        const uint32_t degree = std::min({edge_count, max_degree_, degree_limit});
        degrees_[stripe][get_parts(group)[part.part_index]] = degree;
        edge_count -= degree;
        heads.push_back({part.load + degree, part.part_index});
      };
      heads.clear();
      if (is_fleet) add_head({0, parameters_.sender_site}, parameters_.chain_sites ? 1 : edge_count);
      for (; edge_count > 0; queue.pop()) {
        TREECAST_CHECK(!queue.empty());
        add_head(queue.top(), max_load - queue.top().load);
      }
      for (const PartLoad head : heads) enqueue_part(head);
      rank_parts(stripe, group, heads);
    }
  }

  // Heads come first. The other parts start after the first head, so that their order differs between stripes.
  void rank_parts(StripeIndex stripe, const ScopeTree::Group& group, const std::vector<PartLoad>& heads) {
    const std::span<const ScopeIndex> parts = get_parts(group);
    uint32_t rank = 0;
    const auto append_part = [&](ScopeIndex part) {
      trees_[stripe].ranked_parts[group.part_offset + rank] = part;
      trees_[stripe].ranks[part] = rank++;
    };
    for (const PartLoad head : heads) append_part(parts[head.part_index]);
    for (uint32_t step = 1; step < group.part_count; ++step) {
      const ScopeIndex part = parts[(heads.front().part_index + step) % group.part_count];
      if (degrees_[stripe][part] == 0) append_part(part);
    }
  }

  /// Attaches `scope` below `parent`, and appends to slots_ the source member of each edge that leaves the scope.
  /// Parts take free slots breadth-first. Edges that leave the group lead to larger subtrees, so they take the
  /// shallowest slots, as long as one remains for the next part.
  void connect_scope(StripeIndex stripe, ScopeIndex scope, MemberIndex parent) {
    if (scopes_.is_member(scope)) {
      trees_[stripe].parents[scope] = parent;
      slots_.insert(slots_.end(), degrees_[stripe][scope], scope);
      return;
    }
    const ScopeTree::Group& group = scopes_.get_group(scope);
    const size_t output_end = slots_.size() + degrees_[stripe][scope];
    size_t next_output = slots_.size();
    size_t next_free = slots_.size();
    for (uint32_t rank = 0; rank < group.part_count; ++rank) {
      connect_scope(stripe, trees_[stripe].get_part(group, rank), rank == 0 ? parent : slots_[next_free++]);
      const size_t free_end = slots_.size() - (rank + 1 < group.part_count ? 1 : 0);
      while (next_output < output_end && next_free < free_end) slots_[next_output++] = slots_[next_free++];
    }
    slots_.resize(output_end);
  }

  const ScopeTree& scopes_;
  const PlanParameters& parameters_;
  uint32_t max_degree_;
  std::vector<std::vector<uint32_t>> degrees_;  ///< By stripe and scope index.
  std::vector<StripeTree> trees_;
  std::vector<MemberIndex> slots_;  ///< A member appears once for each child that it has yet to get.
};

}  // namespace

std::vector<StripeTree> build_stripe_trees(const ScopeTree& scopes, const PlanParameters& parameters) {
  return TreeBuilder(scopes, parameters).build_trees();
}

}  // namespace treecast
