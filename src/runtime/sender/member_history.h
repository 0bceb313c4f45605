#pragma once

#include <deque>
#include <utility>

#include "protocol/history/label_search.h"
#include "protocol/objects/object_fetcher.h"
#include "runtime/node/node_runtime.h"
#include "runtime/sender/member_exchange.h"
#include "runtime/sender/send_configuration.h"
#include "storage/common/job_scope.h"
#include "storage/source/sender_state.h"

namespace treecast {

/// Asks the members which logs of a dataset they keep, and copies those that the sender's state lacks into it.
class MemberHistory {
 public:
  MemberHistory(NodeRuntime& runtime, MemberExchange& exchange, const SendConfiguration& configuration,
                SenderStore& store);

  /// `label` selects the published version; the default is the current one.
  void start_survey(std::optional<std::string> label, bool includes_unselected = false);
  /// Runs the event loop to copy the members' log of `label`. Gives up if no member answers within `timeout`. Call it
  /// while no survey runs. The holders are indexes into get_surveyed_roster().
  std::optional<LabelSearch::Result> import_label(const std::string& label, const Digest& configuration_digest,
                                                  Duration timeout);
  /// Resumes the search of import_label() in poll(), if no member had answered it.
  void resume_unanswered_search() { search_ = std::exchange(unanswered_search_, nullptr); }
  /// A resumed search ends at `time` unless a member has answered it.
  void limit_search(TimePoint time) { search_deadline_ = std::min(search_deadline_, time); }
  /// Call it after the survey. See TransferRecord for `configuration_digest`.
  void start_import(const CommonLog& log, const Digest& configuration_digest);
  void cancel_survey() { survey_.reset(); }
  /// Lets is_idle() hold without a result. The survey continues.
  void skip_survey_result(TimePoint now) { result_time_ = result_time_.value_or(now); }
  /// The survey does not time out before `time`.
  void extend_survey(TimePoint time) { min_survey_end_ = time; }
  /// Runs the event loop until is_idle() or `deadline`.
  void wait_until_idle(TimePoint deadline);
  /// Runs the event loop until is_idle(). Throws like MemberExchange::wait_until().
  void wait_for_imports();

  void handle_message(const Message& message, TimePoint now);
  /// Returns the next deadline. Throws Error if the state cannot be written.
  TimePoint poll(TimePoint now);

  const Roster& get_surveyed_roster() const { return topology_->roster; }
  bool has_unselected_members() const { return configuration_.topology != configuration_.whole_topology; }
  /// True if the survey has a result, and no import is in progress. An import also ends if no holder answers.
  bool is_idle() const { return (!survey_ || result_time_) && imports_.empty(); }
  /// True while too few members have answered to show the version or that there is none, for at most --eject-after.
  bool is_survey_inconclusive() const { return survey_ && !(result_time_ && survey_->is_conclusive()); }
  const std::optional<CommonLog>& get_published_log() const { return published_log_; }
  const std::optional<CommonLog>& get_unfinished_log() const { return unfinished_log_; }
  /// See KeptLogSurvey. Returns nullopt while is_survey_inconclusive().
  std::optional<KeptLog> get_median_log() const { return is_survey_inconclusive() ? std::nullopt : median_log_; }
  bool is_searching() const { return search_ != nullptr; }
  /// The log that a resumed search has found. It is not imported.
  const std::optional<LabelSearch::Result>& get_late_search_result() const { return late_search_result_; }
  bool has_only_errors() const { return has_only_errors_; }

 private:
  void send_request(const std::shared_ptr<const Topology>& topology, TransferId query_id, MemberIndex member,
                    MessageBody request);
  Path get_download_path() const;
  void start_download(TimePoint now);
  /// Fetches the rest of the frame file from its first holder, and removes that holder from the list.
  void start_fetch(Offset begin, TimePoint now);
  void poll_download(PollTimer& timer);
  void finish_download();

  NodeRuntime& runtime_;
  MemberExchange& exchange_;
  const SendConfiguration& configuration_;
  std::shared_ptr<const Topology> topology_;  ///< Of the survey. A reload replaces that of configuration_.
  SenderStore& store_;
  const TransferId query_id_;
  std::optional<std::string> label_;
  std::optional<KeptLogSurvey> survey_;
  std::unique_ptr<LabelSearch> search_;  ///< Its messages have the complement of query_id_.
  std::unique_ptr<LabelSearch> unanswered_search_;
  TimePoint search_deadline_ = kInfiniteFuture;
  std::optional<LabelSearch::Result> late_search_result_;
  std::optional<TimePoint> result_time_;  ///< Of the survey's first result.
  TimePoint min_survey_end_ = kInfinitePast;
  std::optional<CommonLog> published_log_;
  std::optional<CommonLog> unfinished_log_;
  std::optional<KeptLog> median_log_;
  bool has_only_errors_ = false;
  Digest configuration_digest_{};
  std::deque<CommonLog> imports_;
  std::unique_ptr<File> download_file_;  ///< Set while the first import is in progress.
  std::optional<ObjectFetcher> fetcher_;
  std::optional<std::string> error_;
  JobScope jobs_{error_};
};

}  // namespace treecast
