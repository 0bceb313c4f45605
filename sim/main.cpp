#include <CLI/CLI.hpp>
#include <iostream>

#include "sim/connection/connections_command.h"
#include "sim/fuzz/fuzz_command.h"
#include "sim/scale/decisions_command.h"
#include "sim/scale/reads_command.h"
#include "sim/scale/run_command.h"
#include "sim/score/score_command.h"

int main(int argc, char** argv) {
  constexpr int kUsageExitCode = 2;
  CLI::App application("Runs treecast's protocol in virtual time.");
  application.require_subcommand(1);
  int exit_code = 0;
  treecast::sim::add_run_command(application, exit_code);
  treecast::sim::add_decisions_command(application, exit_code);
  treecast::sim::add_reads_command(application, exit_code);
  treecast::sim::add_score_command(application, exit_code);
  treecast::sim::add_fuzz_command(application, exit_code);
  treecast::sim::add_connections_command(application);
  try {
    application.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return application.exit(error) == 0 ? 0 : kUsageExitCode;
  } catch (const std::exception& error) {
    std::cerr << "treecast-sim: " << error.what() << "\n";
    return kUsageExitCode;
  }
  return exit_code;
}
