#include <fmt/format.h>

#include <set>

#include "sim/core/processor.h"
#include "sim/score/score_case.h"

namespace treecast::sim {
namespace {

struct SizeLimits {
  double min_member_count;
  double max_member_count;
  double max_rate_mbit;
  /// Limits members x seconds x (1 + rate / kCostDoublingRateMbit), to which the cost of a simulation is proportional.
  double max_cost;
};

/// By SizeClass.
constexpr auto kSizeLimits =
    std::to_array<SizeLimits>({{8, 48, 1000, 1000}, {8, 500, 10'000, 20'000}, {150, 600, 1000, 7000}});
constexpr double kCostDoublingRateMbit = 200;
constexpr double kMinRateMbit = 20;
constexpr double kMinT1Seconds = 10;
constexpr double kMaxT1Seconds = 20;

/// Each random value is drawn in a statement of its own, because the order in which arguments are evaluated is
/// unspecified.
class CaseGenerator {
 public:
  CaseGenerator(uint64_t seed, const SizeLimits& limits, bool has_reuse) : random_(seed) {
    case_.name = std::to_string(seed);
    case_.arguments = fmt::format("{} --seed {}", kModelArguments, seed);
    draw_size(limits);
    draw_layout();
    draw_links();
    draw_data_path();
    draw_impairments();
    draw_noise();
    if (has_reuse) draw_bases();
  }

  const ScoreCase& get_case() const { return case_; }

 private:
  template <typename... Values>
  void add_arguments(fmt::format_string<Values...> format, Values&&... values) {
    case_.arguments += ' ' + fmt::format(format, std::forward<Values>(values)...);
  }
  void add_fault(double seconds, std::string_view action, std::string_view target, std::string_view value = {}) {
    add_arguments("--fault {:.3g}s:{}:{}{}{}", seconds, action, target, value.empty() ? "" : ":", value);
  }

  /// A multiple of the hosts' link rate.
  std::string draw_rate(double min_factor, double max_factor) {
    return fmt::format("{:.1f}mbit", rate_mbit_ * random_.draw_log_uniform(min_factor, max_factor));
  }
  std::string draw_quantity(double min, double max, std::string_view unit) {
    return fmt::format("{:.{}f}{}", random_.draw_log_uniform(min, max), min < 1 ? 2 : 0, unit);
  }
  double draw_fault_time() { return t1_seconds_ * (0.05 + 0.65 * random_.draw_fraction()); }
  std::string draw_member() {
    switch (random_.draw_integer(0, 3)) {
      case 0:
        return fmt::format("root-head={}", random_.draw_integer(0, 7));
      case 1:
        return fmt::format("busiest-head={}", random_.draw_integer(0, 2));
      default:
        return fmt::format("node={}", random_.draw_integer(0, member_count_ - 1));
    }
  }
  std::vector<std::string> draw_members() {
    std::vector<std::string> targets(static_cast<size_t>(random_.draw_log_uniform(1, 3 + member_count_ / 20.0)));
    for (std::string& target : targets) target = draw_member();
    return targets;
  }
  std::string draw_rack() { return fmt::format("rack={}", random_.draw_integer(0, rack_count_ - 1)); }
  std::string draw_shared_link() {
    if (site_count_ == 1 || random_.draw_boolean(0.3)) return draw_rack();
    return fmt::format("site={}", random_.draw_integer(1, site_count_ - 1));
  }
  /// Gives each host one core, of which receiving and storing at the link rate take the fraction `load`.
  void set_processor_load(double load);

  void draw_size(const SizeLimits& limits);
  void draw_layout();
  void draw_links();
  void draw_data_path();
  void draw_impairments();
  /// Adds what distorts measurements without lowering any capacity.
  void draw_noise();
  /// Gives the members an earlier version, which some read slowly or lack in part or entirely.
  void draw_bases();

  void add_slow_links();
  void add_slow_disks();
  void add_slow_processors();
  void add_busy_hosts();
  void add_pauses();
  void add_restarts();
  void add_crash();
  void add_loss();
  void add_narrow_link();
  void add_rate_change();
  void add_shallow_queue();
  void add_policer();
  void add_tcp_flow();

  Random random_;
  ScoreCase case_;
  uint32_t member_count_ = 0;
  uint32_t receivers_per_host_ = 1;
  uint32_t site_count_ = 0;
  uint32_t rack_count_ = 0;
  double rate_mbit_ = 0;
  double t1_seconds_ = 0;
};

void CaseGenerator::draw_size(const SizeLimits& limits) {
  while (t1_seconds_ < kMinT1Seconds) {
    member_count_ =
        static_cast<uint32_t>(random_.draw_log_uniform(limits.min_member_count, limits.max_member_count + 1));
    rate_mbit_ = std::round(random_.draw_log_uniform(kMinRateMbit, limits.max_rate_mbit));
    t1_seconds_ = std::min(limits.max_cost / member_count_ / (1 + rate_mbit_ / kCostDoublingRateMbit), kMaxT1Seconds);
  }
  add_arguments("--link-rate {}mbit --size {:.0f}MB", rate_mbit_, rate_mbit_ / 8 * t1_seconds_);
}

void CaseGenerator::draw_layout() {
  if (member_count_ >= 20 && random_.draw_boolean(0.25)) receivers_per_host_ = random_.draw_integer(2, 5);
  uint32_t host_count = member_count_ / receivers_per_host_;
  member_count_ = host_count * receivers_per_host_;
  site_count_ = random_.draw_integer(1, 3);
  std::vector<std::string> sites;
  for (uint32_t remaining_count = site_count_; remaining_count > 0; --remaining_count) {
    const double share = remaining_count == 1 ? 1 : random_.draw_log_uniform(0.4, 1.7) / remaining_count;
    uint32_t site_size =
        std::clamp(static_cast<uint32_t>(std::lround(host_count * share)), 1U, host_count - remaining_count + 1);
    host_count -= site_size;
    std::vector<uint32_t> racks;
    for (; site_size > 0; site_size -= racks.back()) {
      racks.push_back(std::min(static_cast<uint32_t>(random_.draw_log_uniform(2, 48)), site_size));
    }
    rack_count_ += racks.size();
    sites.push_back(fmt::to_string(fmt::join(racks, ",")));
  }
  add_arguments("--racks {}", fmt::join(sites, "/"));
  if (receivers_per_host_ > 1) add_arguments("--receivers-per-host {}", receivers_per_host_);
}

void CaseGenerator::draw_links() {
  constexpr double kMinQueueKilobytes = 128;
  const auto draw_queue = [&](double min_ms, double max_ms) {
    return std::max(rate_mbit_ / 8 * random_.draw_log_uniform(min_ms, max_ms), kMinQueueKilobytes);
  };
  add_arguments("--queue {:.0f}kB", draw_queue(5, 100));
  add_arguments("--shared-queue {:.0f}kB", draw_queue(10, 100));
  add_arguments("--rack-rtt {}", draw_quantity(100, 2000, "us"));
  if (random_.draw_boolean(rate_mbit_ > 1000 ? 0.6 : 0.15)) add_arguments("--mtu 9000");
  if (random_.draw_boolean(0.3)) add_arguments("--sender-rate {}", draw_rate(2, 10));
  if (random_.draw_boolean(0.5)) add_arguments("--loss {}", draw_quantity(0.01, 0.2, "%"));
  for (uint32_t number = 1; number < site_count_; ++number) add_arguments("--site-rtt {}", draw_quantity(5, 150, "ms"));
  if (site_count_ > 1 && random_.draw_boolean(0.5)) add_arguments("--site-rate {}", draw_rate(1, 4));
}

void CaseGenerator::draw_data_path() {
  const std::string path = random_.draw_element({"group", "group", "relay", "relay", "mixed"});
  const bool has_islands = site_count_ > 1 && random_.draw_boolean(0.5);
  if (path == "relay") add_arguments("--data-path relay");
  if (path == "mixed" && has_islands) add_arguments("--data-path islands");
  if (path == "mixed" && !has_islands)
    add_arguments("--unicast-racks {}", random_.draw_integer(1, (rack_count_ + 1) / 2));
  case_.classes.push_back(path);
}

void CaseGenerator::draw_impairments() {
  static constexpr auto kImpairments = std::to_array<std::pair<const char*, void (CaseGenerator::*)()>>({
      {"busy-hosts", &CaseGenerator::add_busy_hosts},
      {"slow-cpu", &CaseGenerator::add_slow_processors},
      {"slow-link", &CaseGenerator::add_slow_links},
      {"slow-disk", &CaseGenerator::add_slow_disks},
      {"pause", &CaseGenerator::add_pauses},
      {"restart", &CaseGenerator::add_restarts},
      {"crash", &CaseGenerator::add_crash},
      {"loss", &CaseGenerator::add_loss},
      {"narrow-link", &CaseGenerator::add_narrow_link},
      {"rate-change", &CaseGenerator::add_rate_change},
      {"shallow-queue", &CaseGenerator::add_shallow_queue},
      {"policer", &CaseGenerator::add_policer},
      {"tcp", &CaseGenerator::add_tcp_flow},
  });
  std::set<size_t> indexes;
  for (const size_t count = random_.draw_element({0, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3}); indexes.size() < count;) {
    indexes.insert(random_.draw_integer(0, kImpairments.size() - 1));
  }
  if (indexes.empty()) case_.classes.emplace_back("unimpaired");
  for (const size_t index : indexes) {
    case_.classes.emplace_back(kImpairments[index].first);
    std::invoke(kImpairments[index].second, this);
  }
  // No impairment takes a member's own capacity below this floor.
  if (random_.draw_boolean(0.2)) add_arguments("--min-rate {}", draw_rate(0.05, 0.1));
}

void CaseGenerator::draw_noise() {
  constexpr double kProbability = 0.1;
  if (random_.draw_boolean(kProbability)) {
    case_.classes.emplace_back("reordering");
    const std::string target = random_.draw_boolean(0.5) ? draw_shared_link() : "all";
    add_fault(0, "input-reorder", target, draw_quantity(1, 50, "%"));
    add_fault(0, "input-reorder-delay", target, draw_quantity(0.2, 10, "ms"));
  }
  if (random_.draw_boolean(kProbability)) {
    case_.classes.emplace_back("jitter");
    const std::string target = random_.draw_boolean(0.5) ? draw_shared_link() : "all";
    add_fault(0, "input-jitter", target, draw_quantity(1, 30, "ms"));
  }
  if (random_.draw_boolean(kProbability)) {
    case_.classes.emplace_back("clock-slew");
    const double seconds = draw_fault_time() / 2;
    const char* action = random_.draw_element({"clock-gain", "clock-loss"});
    const char* target = random_.draw_element({"sender", "sender", "all"});
    add_fault(seconds, action, target, draw_quantity(0.02, 0.1, "%"));
  }
}

void CaseGenerator::draw_bases() {
  add_arguments("--changed {}", draw_quantity(0.5, 30, "%"));
  add_arguments("--source-rate {}", draw_rate(3, 30));
  add_arguments("--read-rate {}", draw_rate(2, 10));
  if (random_.draw_boolean(0.4)) {
    case_.classes.emplace_back("slow-read");
    for (const std::string& member : draw_members()) add_fault(0, "read-rate", member, draw_rate(0.7, 2));
  }
  if (random_.draw_boolean(0.4)) {
    case_.classes.emplace_back("damaged-base");
    for (const std::string& member : draw_members()) add_fault(0, "lose-base", member, draw_quantity(0.5, 30, "%"));
  }
  if (random_.draw_boolean(0.4)) {
    case_.classes.emplace_back("no-base");
    const bool is_rack_empty = rack_count_ > 2 && random_.draw_boolean(0.3);
    for (const std::string& target : is_rack_empty ? std::vector{draw_rack()} : draw_members())
      add_fault(0, "lose-base", target, "100%");
  }
}

void CaseGenerator::add_slow_links() {
  for (const std::string& member : draw_members()) {
    const char* action = random_.draw_element({"link-rate", "link-rate", "input-link-rate", "output-link-rate"});
    add_fault(0, action, member, draw_rate(0.2, 0.8));
  }
}

void CaseGenerator::add_slow_disks() {
  for (const std::string& member : draw_members()) add_fault(0, "disk-rate", member, draw_rate(0.2, 0.8));
}

void CaseGenerator::set_processor_load(double load) {
  const ProcessorOptions defaults;
  const double gigabytes_per_second = rate_mbit_ / 8000 * receivers_per_host_;
  const double factor =
      load / gigabytes_per_second / to_seconds(defaults.receive_cost.per_gigabyte + defaults.storage_cost.per_gigabyte);
  add_arguments("--cores 1");
  for (const auto& [name, cost] : {std::pair{"receive", defaults.receive_cost},
                                   {"send", defaults.send_cost},
                                   {"storage", defaults.storage_cost}}) {
    add_arguments("--{}-cost {:.2f}s,{}ns", name, to_seconds(cost.per_gigabyte) * factor,
                  scale_duration(cost.per_packet, factor) / 1ns);
  }
}

void CaseGenerator::add_slow_processors() {
  set_processor_load(0.5);
  for (const std::string& member : draw_members()) add_fault(0, "cpu-speed", member, draw_quantity(20, 60, "%"));
}

void CaseGenerator::add_busy_hosts() {
  set_processor_load(random_.draw_log_uniform(0.4, 1.3));
  add_arguments("--scheduling-delay {}", draw_quantity(200, 4000, "us"));
  const double pause_ms = random_.draw_log_uniform(5, 150);
  add_arguments("--host-pauses {:.0f}ms,{}", pause_ms, draw_quantity(5 * pause_ms, 50 * pause_ms, "ms"));
  if (random_.draw_boolean(0.3)) add_arguments("--receive-buffer {}", draw_quantity(212, 4000, "kB"));
}

void CaseGenerator::add_pauses() {
  for (const std::string& member : draw_members()) {
    const double seconds = draw_fault_time();
    add_fault(seconds, "pause", member);
    add_fault(seconds + random_.draw_log_uniform(0.3, 5), "resume", member);
  }
}

void CaseGenerator::add_restarts() {
  const bool restarts_rack = rack_count_ > 2 && random_.draw_boolean(0.3);
  for (const std::string& target : restarts_rack ? std::vector{draw_rack()} : draw_members()) {
    const double seconds = random_.draw_boolean(0.25) ? 0 : draw_fault_time();
    add_fault(seconds, "kill", target);
    add_fault(seconds + random_.draw_log_uniform(0.5, 6), "start", target);
  }
  // Spare capacity lets a restarted member catch up.
  if (random_.draw_boolean(0.5)) add_arguments("--max-rate {}", draw_rate(0.5, 0.8));
}

void CaseGenerator::add_crash() {
  const double seconds = draw_fault_time() / 2;
  add_fault(seconds, "kill", draw_member());
  add_arguments("--eject-after 12s");
}

void CaseGenerator::add_loss() {
  add_arguments("--loss {}", draw_quantity(0.2, 5, "%"));
  add_arguments("--burst-length {}", random_.draw_element({1, 1, 4, 16}));
  add_arguments("--lossy-hosts {}", random_.draw_integer(0, 2 + member_count_ / 50));
  add_arguments("--lossy-loss {}", draw_quantity(3, 10, "%"));
  if (site_count_ > 1 && random_.draw_boolean(0.5)) add_arguments("--site-loss {}", draw_quantity(0.1, 2, "%"));
}

void CaseGenerator::add_narrow_link() {
  const std::string target = draw_shared_link();
  add_fault(0, "link-rate", target, draw_rate(0.25, 0.9));
}

void CaseGenerator::add_rate_change() {
  const std::string target = random_.draw_boolean(0.5) ? draw_shared_link() : draw_member();
  const double seconds = draw_fault_time();
  add_fault(seconds, "link-rate", target, draw_rate(0.2, 0.7));
  add_fault(seconds + random_.draw_log_uniform(1, 8), "link-rate", target, fmt::format("{}mbit", rate_mbit_));
}

void CaseGenerator::add_shallow_queue() {
  const std::string target = random_.draw_boolean(0.5) ? draw_shared_link() : "all";
  if (target != "all") add_fault(0, "input-link-rate", target, draw_rate(0.5, 1));
  add_fault(0, "input-queue", target, draw_quantity(24, 100, "kB"));
  add_arguments("--sender-rate {}", draw_rate(2, 10));
}

void CaseGenerator::add_policer() {
  const std::string target = random_.draw_boolean(0.5) ? draw_shared_link() : "all";
  const std::string rate = draw_rate(0.4, 0.9);
  add_fault(0, "input-policer", target, rate + "," + draw_quantity(30, 1000, "kB"));
}

void CaseGenerator::add_tcp_flow() {
  const double seconds = random_.draw_boolean(0.5) ? 0 : draw_fault_time();
  const std::string round_trip = draw_quantity(2, 50, "ms");
  if (random_.draw_boolean(0.3)) return add_fault(seconds, "output-tcp", "sender", round_trip);
  const std::string target = draw_shared_link();
  add_fault(0, "input-link-rate", target, draw_rate(1, 1.6));
  add_fault(0, "input-loss", target, "0%");  // Random loss would keep TCP below its fair share.
  add_fault(seconds, "input-tcp", target, round_trip);
}

}  // namespace

ScoreCase draw_random_case(uint64_t seed, SizeClass size_class, bool has_reuse) {
  return CaseGenerator(seed, kSizeLimits.at(static_cast<size_t>(size_class)), has_reuse).get_case();
}

}  // namespace treecast::sim
