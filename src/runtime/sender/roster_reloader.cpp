#include "runtime/sender/roster_reloader.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "base/units.h"
#include "runtime/log.h"
#include "runtime/unapplied_settings.h"
#include "topology/roster_change.h"

namespace treecast {
namespace {

/// The time that a producer may need to exit after a hang-up.
constexpr Duration kHangUpWindow = 60s;

std::string format_reply(const char* key, const std::string& text) {
  return nlohmann::json{{key, text}}.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

bool differs(const SendConfiguration& previous, const SendConfiguration& next) {
  return previous.whole_topology->encoded_roster != next.whole_topology->encoded_roster ||
         has_other_rates(previous, next);
}

/// Lists the caps that are in force, as in `max-rate 2gbit, site "north" 500mbit`.
std::string describe_rates(const SendConfiguration& configuration) {
  std::vector<std::string> rates;
  const auto add_rate = [&](std::string_view name, Rate rate) {
    if (rate < kUnlimitedRate) rates.push_back(fmt::format("{} {}", name, format_rate(rate)));
  };
  add_rate("max-rate", configuration.announcement.max_rate);
  add_rate("max-site-rate", configuration.announcement.max_site_rate);
  const std::vector<std::string>& site_names = configuration.whole_topology->roster.site_names;
  for (size_t site = 0; site < site_names.size(); ++site)
    add_rate(fmt::format("site {:?}", site_names[site]), configuration.ingress_rates[site].value_or(kUnlimitedRate));
  return rates.empty() ? "unlimited" : fmt::to_string(fmt::join(rates, ", "));
}

}  // namespace

RosterReloader::RosterReloader(EventLoop& loop, const ReloadEvent& event, const SenderOptions& options,
                               const SendConfiguration& configuration)
    : loop_(loop), event_(event), options_(options), configuration_(configuration) {
  event_.watch(loop_, [this] { request_reload([](const std::string&) {}); });
  // The command's previous run may have ended before its reload did.
  if (get_hang_up(TimePoint::clock::now()) == HangUp::kUndecided) event_.trigger();
}

void RosterReloader::request_reload(const ControlResponder& respond) { waiting_responders_.push_back(respond); }

void RosterReloader::poll(const Applier& apply) {
  if (reload_) {
    const bool has_changes = reload_->is_loaded && !reload_->error && differs(configuration_, reload_->configuration);
    const std::optional<std::string> reply = reload_->is_loaded ? finish_reload(apply) : std::nullopt;
    if (!reply) return;
    event_.decide_signals(reload_->signal_count, has_changes ? kInfinitePast : TimePoint::clock::now() + kHangUpWindow);
    for (const ControlResponder& respond : reload_->responders) respond(*reply);
    reload_.reset();
  }
  if (waiting_responders_.empty()) return;
  reload_ = Reload{std::exchange(waiting_responders_, {}), configuration_, event_.get_signal_count()};
  const auto load_roster = [this] {
    reload_->warning = report_unapplied_settings(options_.list_changed_settings);
    try {
      reload_->configuration = reload_send_roster(options_, reload_->configuration);
    } catch (const Error& error) {
      reload_->error = error.what();
    }
  };
  worker_.submit(load_roster, [this] { reload_->is_loaded = true; });
}

std::optional<std::string> RosterReloader::finish_reload(const Applier& apply) const {
  const auto refuse_reload = [](const char* key, const std::string& cause) {
    write_log(LogSeverity::kError, "keeping the previous roster: " + cause);
    return format_reply(key, cause);
  };
  if (reload_->error) return refuse_reload("roster_error", *reload_->error);
  const Topology& previous = *configuration_.whole_topology;
  const Topology& next = *reload_->configuration.whole_topology;
  const RosterChange change = compare_rosters(previous.roster, next.roster);
  const bool changes_rates = has_other_rates(configuration_, reload_->configuration);
  try {
    if (differs(configuration_, reload_->configuration) && !apply(reload_->configuration)) return std::nullopt;
  } catch (const Error& error) {
    return refuse_reload("error", error.what());
  }
  std::string summary = fmt::format("{} members: {} added, {} removed, {} moved", next.roster.members.size(),
                                    change.added_count, change.removed_count, change.moved_count);
  if (change.rekeyed_count > 0) summary += fmt::format(", {} with another public_key", change.rekeyed_count);
  if (change.rerouted_count > 0)
    summary += fmt::format(", {} with another gateway role or upstream site", change.rerouted_count);
  if (changes_rates) summary += "; the rates are now " + describe_rates(configuration_);
  write_log(LogSeverity::kInfo, "reloaded the roster with " + summary);
  return format_reply("summary", reload_->warning ? summary + "; " + *reload_->warning : summary);
}

}  // namespace treecast
