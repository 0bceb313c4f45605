#include "treecast/monitor.h"

#include <fmt/format.h>
#include <poll.h>

#include <condition_variable>

#include "runtime/client/sender_query.h"
#include "runtime/control/control_client.h"
#include "runtime/log.h"
#include "runtime/metrics/status_page.h"
#include "runtime/monitor/fleet_view.h"
#include "runtime/naming.h"
#include "runtime/node/network_options.h"
#include "runtime/node/stop_event.h"
#include "runtime/system_errors.h"
#include "treecast/state_directory.h"

namespace treecast {
namespace {

MonitorOptions validate_options(MonitorOptions options) {
  if (options.metrics_address.empty()) throw UsageError("--metrics is empty");
  if (options.inventory_interval < 100ms || options.inventory_interval > 24h) {
    throw UsageError("--interval must be between 100ms and 24h");
  }
  if (options.state_directory.empty()) options.state_directory = get_default_state_directory();
  // A query that is already stopped only reads the roster and the key.
  const std::stop_source stop_source;
  stop_source.request_stop();
  query_inventory({.roster_file = options.roster_file,
                   .key_file = options.key_file,
                   .stop_token = stop_source.get_token(),
                   .max_lag = options.max_lag,
                   .sites_file = options.sites_file,
                   .site = options.site});
  return options;
}

std::string select_key(const FleetView& view, const HttpQuery& query) {
  const auto parameter = query.find("transfer");
  return parameter == query.end() ? view.select_default_key() : parameter->second;
}

}  // namespace

class Monitor::Implementation {
 public:
  explicit Implementation(MonitorOptions options)
      : options_(validate_options(std::move(options))),
        history_reader_(options_.state_directory),
        server_(*resolve_address_option("--metrics", options_.metrics_address),
                create_page_resources(create_documents())) {
    write_log(LogSeverity::kInfo, fmt::format("serving http://{}/ for the state directory {}", options_.metrics_address,
                                              options_.state_directory.string()));
  }

  void run() {
    const std::jthread inventory_thread(std::bind_front(&Implementation::poll_inventory, this));
    pollfd request{.fd = stop_event_.get_descriptor(), .events = POLLIN};
    while (!stop_event_.is_set()) poll(&request, 1, -1);
  }

  void stop() { stop_event_.set(); }

 private:
  PageDocuments create_documents() {
    return {
        .produce_overview =
            [this](const HttpQuery& query) {
              const FleetView view = read_view();
              return view.format_overview(select_key(view, query));
            },
        .produce_status = [this](const HttpQuery& query) { return format_json(query_send_status(find_state(query))); },
        .produce_trees =
            [this](const HttpQuery& query) {
              return query_control_socket(find_state(query).directory, {"trees"}).value_or("null");
            },
        .produce_metrics = [this](const HttpQuery&) { return read_view().format_metrics(); }};
  }

  SenderStateSummary find_state(const HttpQuery& query) {
    const FleetView view = read_view();
    const TransferHistory* history = view.find_history(select_key(view, query));
    if (history == nullptr) throw Error("the state directory has no such transfer");
    return history->state;
  }

  FleetView read_view() {
    std::vector<TransferHistory> histories;
    std::vector<std::string> errors;
    try {
      histories = history_reader_.read_histories(errors);
    } catch (const Error& error) {
      errors.push_back(fmt::format("Cannot read --state-dir: {}", error.what()));
    }
    const std::lock_guard lock(mutex_);
    if (inventory_error_) errors.push_back(*inventory_error_);
    FleetView view(std::move(histories), inventory_, std::move(errors));
    is_inventory_outdated_ = view.has_verdict_after_inventory();
    inventory_condition_.notify_one();
    return view;
  }

  void poll_inventory(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      auto sample = std::make_shared<InventorySample>(InventorySample{
          .started_at = format_timestamp(std::chrono::system_clock::now()), .start_time = TimePoint::clock::now()});
      std::optional<std::string> failure;
      try {
        sample->fleet = query_inventory({.roster_file = options_.roster_file,
                                         .key_file = options_.key_file,
                                         .stop_token = stop_token,
                                         .max_lag = options_.max_lag,
                                         .sites_file = options_.sites_file,
                                         .site = options_.site});
      } catch (const Error& error) {
        failure = fmt::format("Cannot take the inventory: {}", error.what());
        write_log(LogSeverity::kWarning, *failure);
      }
      if (stop_token.stop_requested()) return;
      std::unique_lock lock(mutex_);
      inventory_ = failure ? nullptr : std::move(sample);
      inventory_error_ = failure;
      is_inventory_outdated_ = false;
      inventory_condition_.wait_for(lock, stop_token, options_.inventory_interval,
                                    [this] { return is_inventory_outdated_; });
    }
  }

  const MonitorOptions options_;
  StopEvent stop_event_;
  HistoryReader history_reader_;  ///< Used on the server's thread.
  std::mutex mutex_;              ///< Guards the next three members.
  std::shared_ptr<const InventorySample> inventory_;
  std::optional<std::string> inventory_error_;
  bool is_inventory_outdated_ = false;
  std::condition_variable_any inventory_condition_;
  HttpServer server_;
};

Monitor::Monitor(MonitorOptions options)
    : implementation_(convert_system_errors([&] { return std::make_unique<Implementation>(std::move(options)); })) {}
Monitor::~Monitor() = default;
void Monitor::run() {
  convert_system_errors([this] { implementation_->run(); });
}
void Monitor::stop() { implementation_->stop(); }

}  // namespace treecast
