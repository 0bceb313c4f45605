#pragma once

#include <CLI/App.hpp>

#include "sim/scale/scenario.h"

namespace treecast::sim {

/// Adds the options of `run`, which fill `scenario`. A repeated option with a single value takes the last one.
void add_scenario_options(CLI::App& command, Scenario& scenario);

/// Parses options of `run`, separated by spaces. Throws UsageError.
Scenario parse_scenario(const std::string& arguments);

}  // namespace treecast::sim
