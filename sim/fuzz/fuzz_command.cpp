#include "sim/fuzz/fuzz_command.h"

#include <CLI/CLI.hpp>
#include <thread>

#include "sim/fuzz/seed_runner.h"
#include "sim/fuzz/violation.h"

namespace treecast::sim {
namespace {

struct FuzzOptions {
  std::optional<uint64_t> seed;
  std::pair<uint64_t, uint64_t> seeds{1, 100};
  uint32_t job_count = std::max(std::thread::hardware_concurrency(), 1U);
  SeedOptions seed_options;
};

int replay_seed(const FuzzOptions& options) {
  try {
    run_seed(*options.seed, options.seed_options);
  } catch (const Violation& violation) {
    fmt::print("seed {}: {}\n", *options.seed, violation.what());
    return 1;
  }
  fmt::print("seed {} passed\n", *options.seed);
  return 0;
}

int search_seeds(const FuzzOptions& options) {
  const Range seeds{options.seeds.first, options.seeds.second + 1};
  if (seeds.empty()) throw CLI::ValidationError("--seeds", "FIRST exceeds LAST");
  const uint64_t failure_count = run_seeds(seeds, options.job_count, options.seed_options);
  fmt::print("{} of {} seeds failed\n", failure_count, seeds.size());
  return failure_count == 0 ? 0 : 1;
}

}  // namespace

void add_fuzz_command(CLI::App& application, int& exit_code) {
  CLI::App& command = *application.add_subcommand("fuzz", "Check the promises under random faults");
  const auto options = std::make_shared<FuzzOptions>();
  CLI::Option* seed = command.add_option("--seed", options->seed, "Run one seed in this process");
  command.add_option("--seeds", options->seeds, "FIRST..LAST (1..100)")->delimiter('.')->excludes(seed);
  command.add_option("--jobs", options->job_count, "Parallel processes (one per core)")->check(CLI::Range(1, 1024));
  command.add_flag("--only-operator", options->seed_options.runs_only_operator, "Run only the operator's commands");
  command.add_flag("--only-standbys", options->seed_options.runs_only_standbys, "Run only the world with standbys");
  command.add_flag("--only-archives", options->seed_options.runs_only_archives, "Run only the world with archives");
  command.add_flag("--site-budgets", options->seed_options.has_site_budgets, "Give sites rates and upstream sites");
  command.add_flag("--basic-faults", options->seed_options.uses_basic_faults,
                   "Omit storage outages, unreadable records, restored senders, clock offsets, keys and rack faults");
  command.add_flag("--verbose", options->seed_options.is_verbose, "Print the configuration, faults and logs")
      ->needs(seed);
  command.add_option("--trace", options->seed_options.traced_nodes, "Print these nodes' packets")
      ->delimiter(',')
      ->needs(seed);
  command.callback(
      [&exit_code, options] { exit_code = options->seed ? replay_seed(*options) : search_seeds(*options); });
}

}  // namespace treecast::sim
