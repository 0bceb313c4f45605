#include "cli/options.h"

namespace treecast {

CLI::Option* add_parsed_option(CLI::App& command, const std::string& name,
                               std::function<void(const std::string&)> assign, const std::string& description) {
  const auto handle_text = [name, assign_value = std::move(assign)](const std::string& text) {
    try {
      assign_value(text);
    } catch (const UsageError& error) {
      throw UsageError(name + ": " + error.what());
    }
  };
  return command.add_option_function<std::string>(name, handle_text, description);
}

CLI::Option* add_address_option(CLI::App& command, const std::string& name, std::string& target,
                                const std::string& description) {
  return command.add_option(name, target, description)->type_name("ADDRESS:PORT");
}

CLI::Option* add_file_option(CLI::App& command, const std::string& name, std::filesystem::path& target,
                             const std::string& description) {
  const auto assign = [&target](const std::string& text) {
    if (text.empty()) throw UsageError("the path is empty");
    target = text;
  };
  return add_parsed_option(command, name, assign, description)->type_name("FILE");
}

CLI::Option* add_directory_option(CLI::App& command, const std::string& name, std::filesystem::path& target,
                                  const std::string& description) {
  return add_file_option(command, name, target, description)->type_name("DIR");
}

CLI::Option* add_data_directory_option(CLI::App& command, std::filesystem::path& target) {
  return add_directory_option(command, "--data-dir", target, "The receiver's data directory");
}

void add_site_options(CLI::App& command, std::filesystem::path& sites_file, std::string& site) {
  add_file_option(command, "--sites", sites_file, "TOML with each site's ingress-rate, upstream and gateways");
  command.add_option("--site", site, "This host's site in the roster (default: by address)")->type_name("NAME");
}

CLI::Option* add_state_directory_option(CLI::App& command, std::filesystem::path& target) {
  return add_directory_option(command, "--state-dir", target,
                              "The sender's state directory (default: ~/.local/state/treecast)");
}

}  // namespace treecast
