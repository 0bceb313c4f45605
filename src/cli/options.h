#pragma once

// Kinds of option that several subcommands use. `target` may be a std::optional, and must outlive the parsing.

#include <CLI/CLI.hpp>
#include <filesystem>

#include "base/units.h"
#include "treecast/error.h"

namespace treecast {

/// Adds an option whose text is passed to `assign`. A UsageError from `assign` is prefixed with the option's name.
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name,
                               std::function<void(const std::string&)> assign, const std::string& description);

CLI::Option* add_address_option(CLI::App& command, const std::string& name, std::string& target,
                                const std::string& description);
/// Adds a version label. An empty one is refused, because it usually comes from an unset shell variable.
CLI::Option* add_version_option(CLI::App& command, auto& target, const std::string& description,
                                const std::string& name = "--version") {
  const auto assign = [&target](const std::string& text) {
    if (text.empty()) throw UsageError("the label is empty");
    target = text;
  };
  return add_parsed_option(command, name, assign, description)->type_name("LABEL");
}

CLI::Option* add_file_option(CLI::App& command, const std::string& name, std::filesystem::path& target,
                             const std::string& description);
CLI::Option* add_directory_option(CLI::App& command, const std::string& name, std::filesystem::path& target,
                                  const std::string& description);
CLI::Option* add_data_directory_option(CLI::App& command, std::filesystem::path& target);
CLI::Option* add_state_directory_option(CLI::App& command, std::filesystem::path& target);
/// Adds --sites and --site.
void add_site_options(CLI::App& command, std::filesystem::path& sites_file, std::string& site);

/// `target` receives bits per second.
CLI::Option* add_rate_option(CLI::App& command, const std::string& name, auto& target, const std::string& description) {
  const auto assign = [&target](const std::string& text) { target = parse_rate(text).bits_per_second; };
  return add_parsed_option(command, name, assign, description)->type_name("RATE");
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, auto& target, const std::string& description) {
  const auto assign = [&target](const std::string& text) { target = parse_size(text); };
  return add_parsed_option(command, name, assign, description)->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, auto& target,
                                 const std::string& description) {
  const auto assign = [&target](const std::string& text) { target = parse_duration(text); };
  return add_parsed_option(command, name, assign, description)->type_name("DURATION");
}

}  // namespace treecast
