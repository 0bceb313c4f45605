#include "runtime/sender/member_history.h"

#include <fmt/format.h>

#include "crypto/random.h"
#include "runtime/log.h"
#include "runtime/sender/leader_run.h"
#include "storage/dataset/kept_logs.h"
#include "storage/fs/file_operations.h"
#include "storage/source/source_history.h"

namespace treecast {
namespace {

constexpr Duration kHolderTimeout = 2500ms;
constexpr uint64_t kWriteSize = 256 * kKiB;

}  // namespace

MemberHistory::MemberHistory(NodeRuntime& runtime, MemberExchange& exchange, const SendConfiguration& configuration,
                             SenderStore& store)
    : runtime_(runtime),
      exchange_(exchange),
      configuration_(configuration),
      topology_(configuration.topology),
      store_(store),
      query_id_(generate_random<TransferId>()) {}

void MemberHistory::start_survey(std::optional<std::string> label, bool includes_unselected) {
  label_ = std::move(label);
  result_time_.reset();
  topology_ = includes_unselected ? configuration_.whole_topology : configuration_.topology;
  survey_.emplace(KeptLogsRequest{store_.get_name(), label_, configuration_.announcement.dscp},
                  topology_->roster.members.size(), query_id_,
                  std::bind_front(&MemberHistory::send_request, this, topology_, query_id_));
}

std::optional<LabelSearch::Result> MemberHistory::import_label(const std::string& label,
                                                               const Digest& configuration_digest, Duration timeout) {
  topology_ = configuration_.whole_topology;
  search_ = std::make_unique<LabelSearch>(
      KeptLogsRequest{store_.get_name(), label, configuration_.announcement.dscp, /*is_label_search=*/true},
      topology_->roster, configuration_.topology->roster, query_id_,
      std::bind_front(&MemberHistory::send_request, this, topology_, ~query_id_));
  const TimePoint deadline = TimePoint::clock::now() + timeout;
  runtime_.run_until(StopEvent(), [&](TimePoint now) {
    PollTimer timer(now);
    const bool has_ended = search_->poll(timer) || (!search_->has_reply() && timer.is_due(deadline));
    return has_ended ? std::nullopt : std::optional(timer.get_next_deadline());
  });
  const LeaderRun* run = configuration_.leader_run;
  std::optional<LabelSearch::Result> result = search_->find_result(run != nullptr && run->is_successor());
  if (!search_->has_reply()) unanswered_search_ = std::move(search_);
  search_.reset();
  if (result) start_import(result->log, configuration_digest);
  wait_for_imports();
  return result;
}

void MemberHistory::start_import(const CommonLog& log, const Digest& configuration_digest) {
  const auto summary = load_log_summary(store_.get_file_system(), store_.get_directory(), log.log.identity.id);
  if (log.holders.empty() || (summary && can_identify_signing_key(store_, *summary))) return;
  configuration_digest_ = configuration_digest;
  imports_.push_back(log);
}

void MemberHistory::wait_until_idle(TimePoint deadline) {
  runtime_.run_until(StopEvent(), [&](TimePoint now) {
    const TimePoint poll_deadline = std::min(poll(now), deadline);
    return is_idle() || now >= deadline ? std::nullopt : std::optional(poll_deadline);
  });
}

void MemberHistory::wait_for_imports() {
  if (is_idle()) return;
  exchange_.wait_until([this](PollTimer& timer) {
    timer.schedule(poll(timer.now));
    return is_idle();
  });
}

void MemberHistory::handle_message(const Message& message, TimePoint now) {
  const auto* logs = std::get_if<KeptLogs>(&message.body);
  if (logs && search_ && message.transfer_id == ~query_id_) search_->handle_reply(message.origin, *logs, now);
  if (message.origin >= topology_->roster.members.size()) return;
  if (survey_ && message.transfer_id != ~query_id_) survey_->add_member(message.origin);
  if (logs && survey_ && message.transfer_id == query_id_) survey_->handle_reply(message.origin, *logs, now);
}

TimePoint MemberHistory::poll(TimePoint now) {
  if (error_) throw Error(*error_);
  if (survey_ && imports_.empty() && topology_ != configuration_.topology && topology_ != configuration_.whole_topology)
    start_survey(label_);
  PollTimer timer(now);
  if (search_ && (search_->poll(timer) || (!search_->has_reply() && timer.is_due(search_deadline_)))) {
    late_search_result_ = search_->find_result();
    search_.reset();
  }
  if (survey_ && survey_->poll(timer)) {
    published_log_ = survey_->find_common_log(&KeptLogs::published);
    unfinished_log_ = survey_->find_common_log(&KeptLogs::unfinished);
    median_log_ = survey_->find_median_log();
    has_only_errors_ = survey_->has_only_errors();
    result_time_ = result_time_.value_or(now);
    if (survey_->is_final()) survey_.reset();
  }
  if (survey_ && result_time_ &&
      timer.is_due(std::max(*result_time_ + configuration_.policy.eject_after, min_survey_end_))) {
    survey_.reset();
  }
  if (!imports_.empty() && !download_file_) start_download(now);
  poll_download(timer);
  return timer.get_next_deadline();
}

void MemberHistory::send_request(const std::shared_ptr<const Topology>& topology, TransferId query_id,
                                 MemberIndex member, MessageBody request) {
  runtime_.get_environment().transport.send_message(
      {.address = topology->roster.members[member].address, .channel = configuration_.announcement.get_channel()},
      {std::move(request), query_id, member});
}

Path MemberHistory::get_download_path() const {
  return get_transfer_directory(store_.get_directory(), imports_.front().log.identity.id) / "download";
}

void MemberHistory::start_download(TimePoint now) {
  const CommonLog& source = imports_.front();
  write_log(LogSeverity::kInfo, fmt::format("{}: copying {} bytes of frame headers of transfer {:016x} from {}",
                                            store_.get_name(), source.log.frame_file_size, source.log.identity.id,
                                            topology_->roster.members[source.holders.front().member].name));
  create_directories(store_.get_file_system(), get_download_path().parent_path());
  download_file_ = store_.get_file_system().open_file(get_download_path(), OpenMode::kWrite);
  store_.get_file_system().remove(get_download_path());
  start_fetch(0, now);
}

void MemberHistory::start_fetch(Offset begin, TimePoint now) {
  CommonLog& source = imports_.front();
  const Announcement& announcement = configuration_.announcement;
  fetcher_.emplace(runtime_.get_environment(),
                   ObjectFetcher::Inputs{.object = {ObjectKind::kFrameFile, source.log.identity.id, store_.get_name()},
                                         .range = {begin, source.log.frame_file_size},
                                         .supplier = topology_->roster.members[source.holders.front().member].address,
                                         .channel = {.id = query_id_, .dscp = announcement.dscp},
                                         .max_packet_size = announcement.max_packet_size,
                                         .timeout = kHolderTimeout,
                                         .max_rate = std::min(announcement.max_rate, announcement.max_site_rate)},
                   now);
  source.holders.erase(source.holders.begin());
}

void MemberHistory::poll_download(PollTimer& timer) {
  while (fetcher_) {
    const bool has_ended = fetcher_->poll(timer);
    if (const Offset offset = fetcher_->get_begin(); has_ended || fetcher_->get_bytes().size() >= kWriteSize) {
      jobs_.submit(
          runtime_.get_workers().get_executors().write,
          [this, offset, bytes = fetcher_->take_bytes()] { download_file_->write(offset, bytes); }, [] {});
    }
    if (!has_ended) return;
    if (fetcher_->is_complete() || imports_.front().holders.empty()) return finish_download();
    start_fetch(fetcher_->get_begin(), timer.now);
  }
}

void MemberHistory::finish_download() {
  fetcher_.reset();
  // Another host may have sent the label again with a key that this one no longer has.
  std::vector<PublicKey> keys = label_ ? list_signing_keys(store_, *label_) : std::vector<PublicKey>();
  keys.insert(keys.end(), configuration_.earlier_keys.begin(), configuration_.earlier_keys.end());
  keys.push_back(derive_receiver_key(configuration_.key).public_key);
  jobs_.submit(
      runtime_.get_workers().get_executors().write,
      [this, identity = imports_.front().log.identity, keys] {
        import_frame_file(store_.get_file_system(), store_.get_directory(), *download_file_, identity,
                          configuration_digest_, keys);
      },
      [this] {
        download_file_.reset();
        const CommonLog& source = imports_.front();
        // A rollback needs the log, and another holder's copy may be intact.
        if (!label_ || source.holders.empty() ||
            load_log_summary(store_.get_file_system(), store_.get_directory(), source.log.identity.id)) {
          imports_.pop_front();
        }
      });
}

}  // namespace treecast
