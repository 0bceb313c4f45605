// The degree of a scope in a stripe is the number of edges that leave the scope; its load is the sum over the stripes.
// With k stripes, a group of n parts and load k needs k(n - 1) + k = kn edges from its parts: a load of k for each.
// The bound k therefore passes from the fleet down to every site, rack, host and member, whatever their sizes.
//
// The first pass distributes the degrees top-down. The second connects each stripe's tree with exactly those degrees.
//
// The stripes of a site with gateways rotate over them. Each part that holds the stripe's gateway is the first head of
// its group, with a degree above the site's. The stripe then enters the site there, and all its edges leave from there.

#include "topology/tree_builder.h"

#include <algorithm>
#include <queue>
#include <tuple>

namespace treecast {
namespace {

constexpr uint32_t kMinDefaultMaxChildren = 2;

class TreeBuilder {
 public:
  TreeBuilder(const ScopeTree& scopes, const PlanParameters& parameters,
              const std::vector<std::optional<uint32_t>>& upstream_sites)
      : scopes_(scopes),
        parameters_(parameters),
        upstream_sites_(upstream_sites),
        max_degree_(parameters.max_children > 0 ? parameters.max_children
                                                : std::max(parameters.stripe_count, kMinDefaultMaxChildren)),
        degrees_(parameters.stripe_count, std::vector<uint32_t>(scopes.get_scope_count())),
        trees_(parameters.stripe_count, {scopes.get_parts(), std::vector<uint32_t>(scopes.get_scope_count()),
                                         std::vector<MemberIndex>(scopes.get_member_count())}) {}

  std::vector<StripeTree> build_trees() && {
    find_gateway_parts();
    for (ScopeIndex scope = scopes_.get_member_count(); scope < scopes_.get_scope_count(); ++scope) {
      if (scopes_.get_group(scope).level == ScopeTree::Level::kFleet && !upstream_sites_.empty()) {
        order_sites(scopes_.get_group(scope));
      } else {
        distribute_degrees(scope);
      }
    }
    for (StripeIndex stripe = 0; stripe < parameters_.stripe_count; ++stripe) {
      connect_scope(stripe, scopes_.get_outermost_scope(), kSenderIndex);
    }
    return std::move(trees_);
  }

 private:
  struct PartCapacity {
    int64_t capacity;     ///< The load that the part can still take.
    uint32_t part_index;  ///< Within the group.
    /// A remainder below the degree limit. It is used first: accumulated fragments would make the last stripe a chain.
    bool is_fragment = false;
    int64_t preference = 0;  ///< Decides between equal capacities; see compute_preference().

    bool operator<(const PartCapacity& other) const {
      return std::tie(is_fragment, capacity, preference) <
             std::tie(other.is_fragment, other.capacity, other.preference);
    }
  };

  /// The part of a group that holds a stripe's gateway.
  struct GatewayPart {
    uint32_t part_index = 0;
    ScopeIndex site = kNoScope;
    int64_t degree = 0;  ///< Reserved for it.
  };

  void find_gateway_parts() {
    for (const std::vector<MemberIndex>& gateways : scopes_.get_site_gateways()) {
      for (StripeIndex stripe = 0; stripe < parameters_.stripe_count; ++stripe) {
        std::vector<ScopeIndex> path{gateways[stripe % gateways.size()]};
        for (ScopeIndex scope = scopes_.get_container(path.back());
             scope != kNoScope && scopes_.get_group(scope).level != ScopeTree::Level::kFleet;
             scope = scopes_.get_container(scope)) {
          path.push_back(scope);
        }
        for (size_t index = 1; index < path.size(); ++index) {
          const std::span<const ScopeIndex> parts = get_parts(scopes_.get_group(path[index]));
          const auto part_index = static_cast<uint32_t>(std::ranges::find(parts, path[index - 1]) - parts.begin());
          gateway_parts_[path[index]][stripe] = {part_index, path.back()};
        }
      }
    }
  }

  const GatewayPart* find_gateway_part(StripeIndex stripe, ScopeIndex scope) const {
    const auto group = gateway_parts_.find(scope);
    return group == gateway_parts_.end() || !group->second.contains(stripe) ? nullptr : &group->second.at(stripe);
  }

  /// Divides the capacity of each part among the stripes whose gateway it holds, so that it heads few others.
  void reserve_gateway_degrees(ScopeIndex scope, std::vector<PartCapacity>& parts) {
    if (!gateway_parts_.contains(scope)) return;
    std::map<uint32_t, int64_t> stripe_counts;
    for (const auto& [stripe, gateway] : gateway_parts_[scope]) ++stripe_counts[gateway.part_index];
    for (auto& [stripe, gateway] : gateway_parts_[scope]) {
      int64_t& capacity = parts[gateway.part_index].capacity;
      const int64_t share = std::min(capacity / stripe_counts[gateway.part_index]--, max_degree_);
      gateway.degree =
          std::min<int64_t>(std::max<int64_t>(share, degrees_[stripe][gateway.site] + 1), count_edges(stripe, scope));
      capacity -= gateway.degree;
    }
  }

  std::span<const ScopeIndex> get_parts(const ScopeTree::Group& group) const {
    return std::span(scopes_.get_parts()).subspan(group.part_offset, group.part_count);
  }

  /// The edges that the parts of a group supply: one into each part but the first, and those that leave the group.
  uint32_t count_edges(StripeIndex stripe, ScopeIndex scope) const {
    return scopes_.get_group(scope).part_count - 1 + degrees_[stripe][scope];
  }

  /// An even share of the edges, up to the bound. A degree limit above the bound asks for full heads instead.
  std::vector<PartCapacity> compute_capacities(ScopeIndex scope) const {
    const int64_t part_count = scopes_.get_group(scope).part_count;
    const int64_t stripe_count = parameters_.stripe_count;
    int64_t edge_count = 0;
    int64_t full_degree = 0;
    for (StripeIndex stripe = 0; stripe < stripe_count; ++stripe) {
      edge_count += count_edges(stripe, scope);
      full_degree = std::clamp<int64_t>(count_edges(stripe, scope), full_degree, max_degree_);
    }
    int64_t capacity = std::min((edge_count + part_count - 1) / part_count, stripe_count);
    if (max_degree_ > stripe_count) capacity = std::max(capacity, full_degree);

    std::vector<PartCapacity> parts(part_count);
    for (uint32_t index = 0; index < part_count; ++index) parts[index] = {capacity, index};
    spread_excess_load(scopes_.get_group(scope), edge_count - capacity * part_count, parts);
    return parts;
  }

  /// Extra WAN edges cause a load above the bound. No host takes a second unit of it before each host has one.
  void spread_excess_load(const ScopeTree::Group& group, int64_t excess, std::vector<PartCapacity>& parts) const {
    for (uint32_t host = 0; excess > 0; host = (host + 1) % group.host_count) {
      for (PartCapacity& part : parts) {
        if (excess == 0 || host >= scopes_.get_host_count(get_parts(group)[part.part_index])) continue;
        ++part.capacity;
        --excess;
      }
    }
  }

  bool is_sender_site(const ScopeTree::Group& group, PartCapacity part) const {
    return group.level == ScopeTree::Level::kFleet && part.part_index == parameters_.sender_site;
  }

  /// Stripe s prefers the parts s, s + k, s + 2k and so on, and then the last ones. So a group keeps most of its heads
  /// when it gains or loses parts at its end.
  int64_t compute_preference(StripeIndex stripe, const ScopeTree::Group& group, int64_t part_index) const {
    return part_index % parameters_.stripe_count == stripe ? 2 * int64_t{group.part_count} - part_index : part_index;
  }

  /// The most edges that can leave `scope` in one stripe, if each of its members has at most max_degree_ children.
  int64_t compute_max_degree(ScopeIndex scope) const {
    return scopes_.is_member(scope) ? max_degree_ : scopes_.get_group(scope).part_count * (max_degree_ - 1) + 1;
  }

  /// Puts each site below its upstream site, or else below the sender's, in all stripes alike. The ranks are
  /// breadth-first, as connect_scope() fills the slots. A site with too few members passes the excess to the next one.
  void order_sites(const ScopeTree::Group& fleet) {
    const std::span<const ScopeIndex> sites = get_parts(fleet);
    std::vector<uint32_t> order{parameters_.sender_site};
    size_t supplied_count = 1;
    for (uint32_t rank = 0; rank < fleet.part_count; ++rank) {
      const uint32_t supplier = order.at(rank);
      for (uint32_t step = 1; step < fleet.part_count; ++step) {
        const uint32_t site = (parameters_.sender_site + step) % fleet.part_count;
        if (upstream_sites_[site].value_or(parameters_.sender_site) == supplier) order.push_back(site);
      }
      const auto degree = static_cast<uint32_t>(
          std::min(static_cast<int64_t>(order.size() - supplied_count), compute_max_degree(sites[supplier])));
      supplied_count += degree;
      for (StripeIndex stripe = 0; stripe < parameters_.stripe_count; ++stripe) {
        degrees_[stripe][sites[supplier]] = degree;
        trees_[stripe].ranked_parts[fleet.part_offset + rank] = sites[supplier];
        trees_[stripe].ranks[sites[supplier]] = rank;
      }
    }
  }

  void distribute_degrees(ScopeIndex scope) {
    const ScopeTree::Group& group = scopes_.get_group(scope);
    std::vector<PartCapacity> parts = compute_capacities(scope);
    reserve_gateway_degrees(scope, parts);
    for (StripeIndex stripe = 0; stripe < parameters_.stripe_count; ++stripe) {
      const GatewayPart* const gateway = find_gateway_part(stripe, scope);
      std::priority_queue<PartCapacity> queue;
      for (PartCapacity& part : parts) {
        part.preference = compute_preference(stripe, group, part.part_index);
        if (!is_sender_site(group, part) && !(gateway && gateway->part_index == part.part_index)) queue.push(part);
      }
      const std::vector<PartCapacity> heads = select_heads(stripe, scope, queue);
      for (const PartCapacity head : std::span(heads).subspan(gateway ? 1 : 0)) parts[head.part_index] = head;
      rank_parts(stripe, group, heads);
    }
  }

  /// The share of a part's capacity that the degree limit would not let it use in the stripes after `stripe`.
  int64_t get_expiring_capacity(StripeIndex stripe, PartCapacity part) const {
    // With a low degree limit, using all of it would give every part one child: a chain.
    if (max_degree_ < parameters_.stripe_count) return 0;
    return std::clamp<int64_t>(part.capacity - max_degree_ * (parameters_.stripe_count - 1 - stripe), 0, max_degree_);
  }

  /// Takes the stripe's heads from `queue` and sets their degrees. Returns them in rank order.
  std::vector<PartCapacity> select_heads(StripeIndex stripe, ScopeIndex scope,
                                         std::priority_queue<PartCapacity>& queue) {
    const ScopeTree::Group& group = scopes_.get_group(scope);
    std::vector<PartCapacity> heads;
    int64_t edge_count = count_edges(stripe, scope);
    const GatewayPart* const gateway = find_gateway_part(stripe, scope);
    const auto is_gateway = [&](PartCapacity part) { return gateway && gateway->part_index == part.part_index; };
    const auto add_head = [&](PartCapacity part, int64_t target_degree) {
      // The degree limit takes precedence over the capacity: the other parts must be able to supply the rest.
      const int64_t min_degree =
          std::max<int64_t>(edge_count - max_degree_ * (group.part_count - 1 - std::ssize(heads)), 1);
      const int64_t max_degree = is_gateway(part) ? edge_count : max_degree_;
      const int64_t degree = std::min({edge_count, max_degree, std::max(target_degree, min_degree)});
      degrees_[stripe][get_parts(group)[part.part_index]] = static_cast<uint32_t>(degree);
      edge_count -= degree;
      const int64_t capacity = part.capacity - degree;
      // Remote sites take turns, so that they share the relaying evenly.
      const bool is_fragment = capacity > 0 && capacity < max_degree_ && group.level != ScopeTree::Level::kFleet;
      heads.push_back({capacity, part.part_index, is_fragment, part.preference});
    };
    if (group.level == ScopeTree::Level::kFleet) {
      add_head({0, parameters_.sender_site}, parameters_.chain_sites ? 1 : edge_count);
    }
    if (gateway) add_head({0, gateway->part_index}, gateway->degree);
    std::vector<PartCapacity> candidates;
    int64_t reserved_count = 0;
    for (; !queue.empty() && (queue.top().is_fragment || get_expiring_capacity(stripe, queue.top()) > 0); queue.pop()) {
      candidates.push_back(queue.top());
      reserved_count += get_expiring_capacity(stripe, queue.top());
    }
    for (const PartCapacity part : candidates) {
      const int64_t expiring_capacity = get_expiring_capacity(stripe, part);
      reserved_count -= expiring_capacity;
      const int64_t target_degree = std::clamp(edge_count - reserved_count, expiring_capacity, part.capacity);
      if (edge_count > 0 && target_degree > 0) {
        add_head(part, target_degree);
      } else {
        queue.push(part);
      }
    }
    while (edge_count > 0) {
      add_head(queue.top(), queue.top().capacity);
      queue.pop();
    }

    const auto get_priority = [&](PartCapacity head) {
      return std::tuple(is_sender_site(group, head) || is_gateway(head),
                        degrees_[stripe][get_parts(group)[head.part_index]], head.preference);
    };
    std::sort(heads.begin(), heads.end(),
              [&](PartCapacity left, PartCapacity right) { return get_priority(left) > get_priority(right); });
    return heads;
  }

  // Heads come first. The other parts start after the first head, so that their order differs between stripes.
  void rank_parts(StripeIndex stripe, const ScopeTree::Group& group, const std::vector<PartCapacity>& heads) {
    const std::span<const ScopeIndex> parts = get_parts(group);
    uint32_t rank = 0;
    const auto append_part = [&](ScopeIndex part) {
      trees_[stripe].ranked_parts[group.part_offset + rank] = part;
      trees_[stripe].ranks[part] = rank++;
    };
    for (const PartCapacity head : heads) append_part(parts[head.part_index]);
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
  const std::vector<std::optional<uint32_t>>& upstream_sites_;
  int64_t max_degree_;
  std::vector<std::vector<uint32_t>> degrees_;                              ///< By stripe and scope index.
  std::map<ScopeIndex, std::map<StripeIndex, GatewayPart>> gateway_parts_;  ///< By group.
  std::vector<StripeTree> trees_;
  std::vector<MemberIndex> slots_;  ///< A member appears once for each child that it has yet to get.
};

}  // namespace

std::vector<StripeTree> build_stripe_trees(const ScopeTree& scopes, const PlanParameters& parameters,
                                           const std::vector<std::optional<uint32_t>>& upstream_sites) {
  return TreeBuilder(scopes, parameters, upstream_sites).build_trees();
}

}  // namespace treecast
