#include <benchmark/benchmark.h>

#include "tests/unit/topology/fleet.h"
#include "topology/roster_csv.h"

namespace treecast {
namespace {

/// Three sites with racks of 1 to 48 hosts: 68 racks per site give about 5,000 members.
std::vector<RosterRow> generate_uneven_fleet(int64_t racks_per_site) {
  return generate_rows({3, {static_cast<uint32_t>(racks_per_site)}, {1, 48}});
}

void measure_planning(benchmark::State& state) {
  const Roster roster = build_roster(generate_uneven_fleet(state.range(0)));
  const PlanParameters parameters{.stripe_count = static_cast<uint32_t>(state.range(1)),
                                  .max_children = static_cast<uint32_t>(state.range(2)),
                                  .chain_sites = state.range(3) == 1};
  while (state.KeepRunning()) benchmark::DoNotOptimize(Plan(roster, parameters));
  const Plan plan(roster, parameters);
  state.counters["members"] = static_cast<double>(roster.members.size());
  state.counters["max_host_load"] = get_max_host_load(roster, plan);
  state.counters["depth"] = get_max_depth(plan);
}
BENCHMARK(measure_planning)
    ->ArgNames({"racks_per_site", "stripes", "max_children", "chain_sites"})
    ->ArgsProduct({{68, 680}, {8, 16}, {0}, {0, 1}})
    ->ArgsProduct({{68, 680}, {1}, {32}, {0}})
    ->Unit(benchmark::kMillisecond);

void measure_backup_selection(benchmark::State& state) {
  const Roster roster = build_roster(generate_uneven_fleet(680));
  const Plan plan(roster, {});
  for (MemberIndex member = 0; state.KeepRunning(); member = (member + 1) % roster.members.size()) {
    benchmark::DoNotOptimize(plan.get_backup_parents(0, member));
  }
}
BENCHMARK(measure_backup_selection);

void measure_roster_parsing(benchmark::State& state) {
  std::string text = "name,address,site,rack\n";
  for (const RosterRow& row : generate_uneven_fleet(680)) {
    text += fmt::format("{},{},{},{}\n", row.name, row.address.to_string(), row.site, row.rack);
  }
  while (state.KeepRunning()) benchmark::DoNotOptimize(parse_roster_csv(text));
}
BENCHMARK(measure_roster_parsing)->Unit(benchmark::kMillisecond);

void measure_roster_decoding(benchmark::State& state) {
  const Bytes bytes = encode_roster(build_roster(generate_uneven_fleet(680)));
  while (state.KeepRunning()) benchmark::DoNotOptimize(decode_roster(bytes));
}
BENCHMARK(measure_roster_decoding)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace treecast
