#include "sim/score/score_command.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <CLI/CLI.hpp>
#include <boost/interprocess/anonymous_shared_memory.hpp>
#include <cstring>
#include <iostream>
#include <thread>

#include "sim/core/child_processes.h"
#include "sim/scale/scenario_options.h"
#include "sim/score/score_table.h"
#include "treecast/error.h"

namespace treecast::sim {
namespace {

constexpr uint64_t kMaxSeedCount = 1'000'000;

struct ScoreOptions {
  std::vector<uint64_t> seeds;
  std::optional<std::pair<uint64_t, uint64_t>> seed_range;
  std::vector<std::string> case_patterns;
  SizeClass size_class = SizeClass::kSmall;
  bool has_reuse = false;
  uint32_t job_count = std::max(std::thread::hardware_concurrency(), 1U);
  double time_limit_factor = 4;
};

std::vector<uint64_t> list_seeds(const ScoreOptions& options) {
  std::vector<uint64_t> seeds = options.seeds;
  if (!options.seed_range) return seeds;
  const auto [first, last] = *options.seed_range;
  if (last < first || last - first >= kMaxSeedCount) {
    throw UsageError(fmt::format("--seeds {}..{} must hold 1 to {} seeds", first, last, kMaxSeedCount));
  }
  for (uint64_t index = 0; index <= last - first; ++index) seeds.push_back(first + index);
  return seeds;
}

std::vector<ScoreCase> select_named_cases(const std::vector<std::string>& patterns,
                                          const std::vector<uint64_t>& seeds) {
  std::vector<ScoreCase> cases;
  for (const std::string& pattern : patterns) {
    const size_t previous_count = cases.size();
    for (const ScoreCase& named : list_named_cases()) {
      if (fnmatch(pattern.c_str(), named.name.c_str(), 0) != 0) continue;
      if (seeds.empty()) cases.push_back(named);
      for (const uint64_t seed : seeds) {
        cases.push_back({fmt::format("{}/{}", named.name, seed), fmt::format("{} --seed {}", named.arguments, seed)});
      }
    }
    if (cases.size() == previous_count) throw UsageError(fmt::format("--case '{}' matches no case", pattern));
  }
  return cases;
}

std::vector<ScoreCase> select_cases(const ScoreOptions& options) {
  const std::vector<uint64_t> seeds = list_seeds(options);
  if (!options.case_patterns.empty()) return select_named_cases(options.case_patterns, seeds);
  if (seeds.empty()) return {{"custom", std::string(kModelArguments)}};
  std::vector<ScoreCase> cases(seeds.size());
  std::ranges::transform(seeds, cases.begin(),
                         [&](uint64_t seed) { return draw_random_case(seed, options.size_class, options.has_reuse); });
  return cases;
}

bool score_one_case(const ScoreCase& score_case, const ScoreOptions& options) {
  std::cout << "treecast-sim run " << score_case.arguments << "\n" << std::flush;
  const Score score = score_scenario(parse_scenario(score_case.arguments), options.time_limit_factor, &std::cout);
  const ScoreTable table({&score_case, 1});
  std::cout << table.format_header() << table.format_row(0, score);
  return score.is_delivered;
}

/// Runs each case in a child process, so that an abort is reported with its case. Prints the rows in order.
bool score_cases(const std::vector<ScoreCase>& cases, const ScoreOptions& options) {
  parse_scenario(cases.front().arguments);  // Reports an invalid option once.
  const auto memory = boost::interprocess::anonymous_shared_memory(cases.size() * sizeof(Score));
  const std::span scores(static_cast<Score*>(memory.get_address()), cases.size());
  std::ranges::uninitialized_fill(scores, Score{});
  const auto run_case = [&](uint64_t index) {
    try {
      scores[index] = score_scenario(parse_scenario(cases[index].arguments), options.time_limit_factor);
    } catch (const std::exception& error) {
      fmt::print(stderr, "case {}: {}\n", cases[index].name, error.what());
    }
    return 0;
  };

  const ScoreTable table(cases);
  fmt::print("{}", table.format_header());
  RangeSet finished_indexes;
  run_in_child_processes({0, cases.size()}, options.job_count, run_case, [&](uint64_t index, int status) {
    if (WIFSIGNALED(status))
      fmt::print(stderr, "case {}: signal: {}\n", cases[index].name, strsignal(WTERMSIG(status)));
    finished_indexes.insert_value(index);
    for (; index < finished_indexes.get_contiguous_end(0); ++index)
      fmt::print("{}", table.format_row(index, scores[index]));
  });
  fmt::print("{}", table.format_summary(scores));
  return std::ranges::all_of(scores, &Score::is_delivered);
}

}  // namespace

void add_score_command(CLI::App& application, int& exit_code) {
  CLI::App& command =
      *application.add_subcommand("score", "Compare transfers with the lower bounds that their capacities set");
  command.allow_extras()->footer("Any option of `run` is added to each case. A single case is printed in detail.");
  const auto options = std::make_shared<ScoreOptions>();
  command.add_option("--seed", options->seeds, "Random cases, separated by commas")->delimiter(',');
  command.add_option("--seeds", options->seed_range, "Random cases FIRST..LAST")->delimiter('.');
  command.add_flag_callback(
      "--full", [options] { options->size_class = SizeClass::kFull; },
      "Draw up to 500 members and 10gbit, instead of 48 and 1gbit");
  command.add_flag_callback(
      "--large", [options] { options->size_class = SizeClass::kLarge; }, "Draw 150 to 600 members");
  command.add_flag("--reuse", options->has_reuse, "Give the members of random cases an earlier version");
  command.add_option("--case", options->case_patterns, "Named cases, as shell patterns; each runs once for each seed")
      ->delimiter(',');
  command.add_option("--jobs", options->job_count, "Parallel processes (one per core)")->check(CLI::Range(1, 1024));
  command.add_option("--limit-factor", options->time_limit_factor, "A run ends at this multiple of its bound (4)")
      ->check(CLI::Range(1.0, 1000.0));
  command.callback([&command, &exit_code, options] {
    std::vector<ScoreCase> cases = select_cases(*options);
    for (ScoreCase& score_case : cases) {
      for (const std::string& argument : command.remaining()) score_case.arguments += " " + argument;
    }
    exit_code = (cases.size() == 1 ? score_one_case(cases.front(), *options) : score_cases(cases, *options)) ? 0 : 1;
  });
}

}  // namespace treecast::sim
