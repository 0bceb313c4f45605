#pragma once

// Where the time of a send has gone. Field names equal the JSON names in docs/json.md, which also lists the phases and
// the causes. Times are seconds since the start of the run.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace treecast {

using SecondsByCause = std::map<std::string, double>;

/// When half, 90% and all of the members that are not ejected had passed a step. Each is unset until they have.
struct FinishTimes {
  std::optional<double> half_s;
  std::optional<double> ninety_s;
  std::optional<double> all_s;
};

struct TimelinePhase {
  std::string name;
  double start_s = 0;
  FinishTimes finish;  ///< A phase of the sender has only all_s.
};

/// Averages over one Timeline::interval_s.
struct SiteInterval {
  uint64_t rate_bps = 0;
  uint64_t ingress_bps = 0;
  std::optional<std::string> cause;  ///< Unset if no member of the site was receiving.
};

struct SiteTimeline {
  std::string name;
  uint32_t member_count = 0;
  FinishTimes finish;
  uint64_t rate_bps = 0;       ///< What a member received, on average, until it had finished.
  uint64_t ingress_bytes = 0;  ///< From other sites.
  std::string cause;           ///< The longest in limit_s.
  SecondsByCause limit_s;      ///< The mean over the members that have joined.
  std::vector<SiteInterval> intervals;
};

struct LastMember {
  std::string name;
  std::string site;
  std::string rack;
  std::optional<double> finish_s;  ///< The time of its confirmation or its ejection.
  std::optional<std::string> ejection_reason;
  std::string cause;  ///< The one under which it has spent the most time beyond the fleet's mean.
  SecondsByCause limit_s;
};

struct Timeline {
  std::vector<TimelinePhase> phases;
  std::string cause;  ///< The longest of the last member, or of a stream's limit_s. "prepare" if that phase was longer.
  SecondsByCause limit_s;  ///< As in SiteTimeline, for the whole fleet.
  double interval_s = 0;
  std::vector<SiteTimeline> sites;
  std::vector<LastMember> last_members;             ///< The very last comes first.
  std::map<std::string, std::string> descriptions;  ///< Of each cause that occurs, in words.
};

}  // namespace treecast
