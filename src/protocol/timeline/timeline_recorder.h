#pragma once

#include "protocol/sender/sender_status.h"
#include "protocol/timeline/account_relay.h"

namespace treecast {

/// What a sender has learned about the time of one run. Its size is bounded by the roster's, however long the run is.
struct TimelineRecord {
  static constexpr size_t kMaxIntervalCount = 48;

  struct MemberEntry {
    TimeAccount time;
    TimePoint report_time;  ///< When `time` last grew.
  };

  std::optional<TimePoint> announcement_time;
  std::optional<TimePoint> transmission_start_time;
  std::optional<TimePoint> transmission_end_time;
  std::vector<TimePoint> join_times;  ///< Ascending.
  Duration interval = 500ms;          ///< Doubles whenever the run exceeds kMaxIntervalCount of them.
  /// By site name, the sums of each interval since the run's start. Their ingress_size includes the group's data.
  std::map<std::string, std::vector<SiteAccount>> sites;

  TimePoint session_time;  ///< The announcement of the latest generation. The fields below concern only that one.
  std::map<std::string, MemberEntry> members;  ///< Those that have been among the last.
  std::map<std::string, TimePoint> ejection_times;
};

/// Builds a TimelineRecord over all sessions of a run. Only start_session() takes time in proportion to the roster.
class TimelineRecorder {
 public:
  explicit TimelineRecorder(TimePoint start_time) : start_time_(start_time) {}

  /// Call when a session is announced. The member indexes of later calls refer to `topology`.
  void start_session(std::shared_ptr<const Topology> topology, TimePoint now);
  /// Call periodically once the transmission has started.
  void record_transmission(bool is_complete, TimePoint now);
  /// Takes a report that is not stale. `sent_size` is what the session has transmitted.
  void record_report(const Report& report, uint64_t sent_size, TimePoint now);
  void record_event(const MemberEvent& event, TimePoint now);

  const TimelineRecord& get_record() const { return record_; }

 private:
  void record_increment(SiteAccount increment, TimePoint now);
  /// Returns the bytes that have crossed into `site`, whose members have received `remote_group_size` together.
  uint64_t take_group_ingress(uint32_t site, uint64_t remote_group_size);
  void double_interval();
  /// Drops the sites that `roster` lacks, and scales the sums to its member counts, which keeps the means.
  void convert_sites(const Roster& roster);

  const TimePoint start_time_;
  TimelineRecord record_;
  std::shared_ptr<const Topology> topology_;
  AccountReader reader_;
  uint64_t sent_size_ = 0;
  std::vector<uint64_t> settled_sizes_;  ///< By site, the part of sent_size_ that is counted or has not reached it.
};

}  // namespace treecast
