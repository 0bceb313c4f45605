#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace treecast::sim {

/// Precedes the arguments of every case. It turns on the models of hosts and of packet timing.
constexpr std::string_view kModelArguments =
    "--cores 4 --batch-interval 1ms --coalesce 1ms --scheduling-delay 50us --receive-buffer 32MiB";

struct ScoreCase {
  std::string name;
  std::string arguments;             ///< Options of `run`.
  std::vector<std::string> classes;  ///< The groups of cases in whose distributions it counts.
};

enum class SizeClass : uint8_t { kSmall, kFull, kLarge };

ScoreCase draw_random_case(uint64_t seed, SizeClass size_class, bool has_reuse = false);
/// Known weaknesses, and the counterparts of benchmarks and fault scenarios that run on real processes.
std::vector<ScoreCase> list_named_cases();

}  // namespace treecast::sim
