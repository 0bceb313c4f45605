#include "runtime/roster_files.h"

#include "runtime/input_file.h"
#include "topology/roster_csv.h"

namespace treecast {

SitesFile read_roster_files(const std::filesystem::path& roster_file, const std::filesystem::path& sites_file) {
  Roster roster =
      parse_input_file("--roster", roster_file, [](std::string_view text) { return parse_roster_csv(text); });
  if (sites_file.empty()) return parse_sites_file("", std::move(roster));
  return parse_input_file("--sites", sites_file,
                          [&](std::string_view text) { return parse_sites_file(text, std::move(roster)); });
}

}  // namespace treecast
