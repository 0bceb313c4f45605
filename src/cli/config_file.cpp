#include "cli/config_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <filesystem>
#include <set>

#include "base/bytes.h"
#include "base/toml_limits.h"
#include "base/units.h"
#include "runtime/input_file.h"
#include "treecast/error.h"
#include "treecast/sender.h"

namespace treecast {
namespace {

constexpr size_t kMaxConfigSize = 256 * kKiB;

/// Dropping a value of this option would publish files, so its callback runs once for each table that sets it.
constexpr std::string_view kCumulativeKey = "exclude";

/// Values by normalized key.
using Settings = std::map<std::string, const toml::node*>;
/// The options that a file has set. An empty array leaves no trace in its CLI::Option.
using AssignedOptions = std::set<const CLI::Option*>;

[[noreturn]] void throw_config_error(const toml::source_region& source, std::string_view message) {
  throw UsageError(fmt::format("{}, line {}: {}", *source.path, source.begin.line, message));
}

toml::table parse_config_file(const std::string& path) {
  const std::string text = parse_input_file("--config", path, [](std::string contents) {
    check_toml_limits(contents, kMaxConfigSize);
    return contents;
  });
  try {
    return toml::parse(text, path);
  } catch (const toml::parse_error& error) {
    throw_config_error(error.source(), error.description());
  }
}

Settings normalize_keys(const toml::table& table) {
  Settings settings;
  for (const auto& [key, value] : table) {
    const std::string name = normalize_toml_key(key.str());
    if (!settings.emplace(name, &value).second) {
      throw_config_error(value.source(), fmt::format("'{}' is set twice", name));
    }
  }
  return settings;
}

CLI::Option* find_option(CLI::App& command, const std::string& key) {
  CLI::Option* option = command.get_option_no_throw("--" + key);
  return option != nullptr && option->get_configurable() ? option : nullptr;
}

/// Checks the keys of every subcommand, so that a mistake in a shared file shows wherever the file is used.
void validate_keys(CLI::App& application, const Settings& top_level) {
  for (const auto& setting : top_level) {
    const std::string& key = setting.first;
    const toml::table* section = setting.second->as_table();
    const std::vector<CLI::App*> commands = application.get_subcommands([&](CLI::App* command) {
      return section != nullptr ? command->get_name() == key : find_option(*command, key) != nullptr;
    });
    if (commands.empty()) {
      throw_config_error(setting.second->source(), fmt::format("unknown {} '{}'", section ? "section" : "key", key));
    }
    if (section == nullptr) continue;
    for (const auto& [section_key, value] : normalize_keys(*section)) {
      if (find_option(*commands.front(), section_key) == nullptr) {
        throw_config_error(value->source(), fmt::format("unknown key '{}' in section [{}]", section_key, key));
      }
    }
  }
}

std::string format_argument(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* integer = value.as_integer()) return fmt::to_string(integer->get());
  if (const auto* flag = value.as_boolean()) return fmt::to_string(flag->get());
  // A float or a date would lose its spelling: the label 1.10 would become 1.1.
  throw UsageError("the value must be a quoted string, an integer, true or false");
}

/// Only a repeatable option takes an array.
std::vector<std::string> format_arguments(const CLI::Option& option, const toml::node& value) {
  if (!value.is_array() || option.get_multi_option_policy() != CLI::MultiOptionPolicy::TakeAll) {
    return {format_argument(value)};
  }
  std::vector<std::string> arguments;
  for (const toml::node& element : *value.as_array()) arguments.push_back(format_argument(element));
  return arguments;
}

void apply_settings(CLI::App& command, const Settings& settings, AssignedOptions& assigned) {
  const auto is_set = [&](const CLI::Option* option) { return !option->empty() || assigned.contains(option); };
  std::vector<std::pair<CLI::Option*, const toml::node*>> assignments;
  for (const auto& [key, value] : settings) {
    CLI::Option* option = find_option(command, key);
    if (option != nullptr && key == kCumulativeKey) {
      option->clear();
      assigned.erase(option);
    }
    if (option != nullptr && !is_set(option) && std::ranges::none_of(option->get_excludes(), is_set)) {
      assignments.emplace_back(option, value);
    }
  }
  for (const auto& [option, value] : assignments) {
    assigned.insert(option);
    try {
      if (!option->add_result(format_arguments(*option, *value))->empty()) option->run_callback();
    } catch (const std::runtime_error& error) {
      throw_config_error(value->source(), error.what());
    }
  }
}

/// Calls `visit` with each table that applies to `command`, from the highest precedence to the lowest.
void visit_settings(CLI::App& command, const std::vector<std::string>& paths,
                    const std::function<void(const Settings&)>& visit) {
  for (auto path = paths.rbegin(); path != paths.rend(); ++path) {
    const toml::table document = parse_config_file(*path);
    Settings top_level = normalize_keys(document);
    validate_keys(*command.get_parent(), top_level);
    const auto section = top_level.find(command.get_name());
    if (section != top_level.end() && section->second->is_table()) visit(normalize_keys(*section->second->as_table()));
    std::erase_if(top_level, [](const auto& setting) { return setting.second->is_table(); });
    visit(top_level);
  }
}

using ArgumentsByKey = std::map<std::string, std::vector<std::string>>;

/// Returns what `paths` supply to `command`, without the options that its command line overrides.
ArgumentsByKey read_arguments(CLI::App& command, const std::vector<std::string>& paths) {
  const auto is_on_command_line = [&](const CLI::Option* option) {
    return std::ranges::count(command.parse_order(), option) > 0;
  };
  ArgumentsByKey arguments;
  visit_settings(command, paths, [&](const Settings& settings) {
    for (const auto& [key, value] : settings) {
      const CLI::Option* option = find_option(command, key);
      if (option == nullptr) continue;
      const bool is_overridden = arguments.contains(key) || is_on_command_line(option) ||
                                 std::ranges::any_of(option->get_excludes(), is_on_command_line);
      if (is_overridden && key != kCumulativeKey) continue;
      std::ranges::move(format_arguments(*option, *value), std::back_inserter(arguments[key]));
    }
  });
  return arguments;
}

std::vector<std::string> list_regular_config_files(CLI::App& command) {
  std::vector<std::string> paths = command.get_option("--config")->results();
  std::erase_if(paths, [](const std::string& path) { return !std::filesystem::is_regular_file(path); });
  return paths;
}

/// Leaves `rate`, its value at the start, unless the files supplied it then or do so now.
void update_rate(const std::string& key, const ArgumentsByKey& initial, const ArgumentsByKey& current,
                 std::optional<uint64_t>& rate) {
  if (initial.contains(key)) rate.reset();
  if (!current.contains(key)) return;
  try {
    rate = parse_rate(current.at(key).front()).bits_per_second;
  } catch (const UsageError& error) {
    throw UsageError(fmt::format("--config: {}: {}", key, error.what()));
  }
}

}  // namespace

void add_config_option(CLI::App& command) {
  // CLI11 runs option callbacks in the order of their definition, after it has read the whole command line, and before
  // it checks required options.
  const auto apply_files = [&command](const std::vector<std::string>& paths) {
    AssignedOptions assigned;
    visit_settings(command, paths, [&](const Settings& settings) { apply_settings(command, settings, assigned); });
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--config", apply_files,
          "TOML file with values for any option; repeatable; later ones and the command line win")
      ->take_all()
      ->allow_extra_args(false)
      ->configurable(false)
      ->type_name("FILE");
}

std::function<std::vector<std::string>()> watch_config_files(CLI::App& command) {
  const std::vector<std::string> paths = list_regular_config_files(command);
  return [&command, paths, initial = read_arguments(command, paths)] {
    ArgumentsByKey differences;
    std::ranges::set_symmetric_difference(initial, read_arguments(command, paths),
                                          std::inserter(differences, differences.end()));
    std::vector<std::string> keys;
    for (const auto& entry : differences) keys.push_back(entry.first);
    return keys;
  };
}

void watch_sender_config_files(CLI::App& command, SenderOptions& options) {
  options.list_changed_settings = [list_changed_keys = watch_config_files(command)] {
    std::vector<std::string> keys = list_changed_keys();
    std::erase_if(keys, [](const std::string& key) { return key == "max-rate" || key == "max-site-rate"; });
    return keys;
  };
  const std::vector<std::string> paths = list_regular_config_files(command);
  options.update_rates = [&command, paths, initial = read_arguments(command, paths)](
                             std::optional<uint64_t>& max_rate, std::optional<uint64_t>& max_site_rate) {
    const ArgumentsByKey current = read_arguments(command, paths);
    update_rate("max-rate", initial, current, max_rate);
    update_rate("max-site-rate", initial, current, max_site_rate);
  };
}

}  // namespace treecast
