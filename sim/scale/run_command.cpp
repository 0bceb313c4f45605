#include "sim/scale/run_command.h"

#include <CLI/CLI.hpp>
#include <iostream>

#include "sim/scale/scenario_options.h"

namespace treecast::sim {

void add_run_command(CLI::App& application, int& exit_code) {
  CLI::App& command = *application.add_subcommand("run", "Simulate one transfer with virtual payloads; print JSON");
  const auto scenario = std::make_shared<Scenario>();
  add_scenario_options(command, *scenario);
  command.callback([&exit_code, scenario] {
    const Json result = run_scenario(*scenario);
    std::cout << format_result(result);
    exit_code = result["is_delivered"].get<bool>() ? 0 : 1;
  });
}

}  // namespace treecast::sim
