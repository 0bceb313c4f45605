#include "treecast/receiver.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include <set>
#include <utility>

#include "crypto/host_key_file.h"
#include "protocol/doctor/doctor_responder.h"
#include "protocol/inventory/inventory_responder.h"
#include "protocol/receiver/receiver_node.h"
#include "runtime/control/control_server.h"
#include "runtime/doctor/disk_measurement.h"
#include "runtime/input_file.h"
#include "runtime/inventory/inventory_collector.h"
#include "runtime/log.h"
#include "runtime/metrics/http_server.h"
#include "runtime/metrics/prometheus_format.h"
#include "runtime/naming.h"
#include "runtime/node/network_options.h"
#include "runtime/node/node_runtime.h"
#include "runtime/node/reload_event.h"
#include "runtime/receiver/follower_setup.h"
#include "runtime/receiver/hook_runner.h"
#include "runtime/receiver/kept_log_server.h"
#include "runtime/receiver/keyed_replica_store.h"
#include "runtime/receiver/periodic_audit.h"
#include "runtime/receiver/receiver_keys.h"
#include "runtime/receiver/status_file.h"
#include "runtime/system_errors.h"
#include "runtime/unapplied_settings.h"
#include "storage/fs/io_error.h"
#include "storage/fs/posix_file_system.h"
#include "storage/replica/disk_replica_store.h"
#include "treecast/data_directory.h"
#include "treecast/version.h"
#include "wire/capabilities.h"

namespace treecast {
namespace {

constexpr Duration kRefreshInterval = 100ms;
/// While the transfers are idle, only the result of a hook can change the status.
constexpr Duration kIdleRefreshInterval = 5s;
/// The status file lists every name, so the more there are, the less often it follows a transfer's progress.
constexpr Duration kRefreshDelayPerDormantName = 10ms;
/// `verify` requests a check through the control socket; the timer covers a request that was lost.
constexpr Duration kDamageCheckInterval = 30s;
/// Jobs of every user run `wait`. No request changes stored data.
constexpr mode_t kControlSocketMode = 0666;

ReceiverOptions normalize_options(ReceiverOptions options) {
  if (options.name.empty()) {
    utsname system{};
    check_system_call(uname(&system), "uname");
    options.name = system.nodename;
  }
  if (options.name.size() > kMaxMemberNameSize) {
    throw UsageError(fmt::format("--name is longer than {} bytes", kMaxMemberNameSize));
  }
  if (options.data_directory.empty()) throw UsageError("--data-dir is empty");
  if (options.kept_version_count == 0) throw UsageError("--keep-versions must be at least 1");
  if (options.stream_spool_size == 0) throw UsageError("--stream-spool must be above 0");
  if (options.audit_interval != 0s && options.audit_interval < 1s)
    throw UsageError("--audit-interval must be 0s or at least 1s");
  if (options.listen_address.empty()) options.listen_address = ReceiverOptions{}.listen_address;
  check_follower_options(options);
  options.data_directory = std::filesystem::absolute(options.data_directory);
  return options;
}

std::shared_ptr<const Identity> load_identity(const Path& path) {
  if (path.empty()) return nullptr;
  const SigningSeed seed = parse_input_file("--identity", path, parse_host_key);
  warn_if_world_readable(path);
  return std::make_shared<Identity>(Signer(seed));
}

EndpointOptions resolve_endpoint_options(const ReceiverOptions& options) {
  return {*resolve_address_option("--listen", options.listen_address), options.interface_name,
          resolve_address_option("--fanout", options.fanout_address)};
}

std::vector<std::string> list_member_names(const TransferSnapshot& snapshot, const std::vector<MemberIndex>& members) {
  std::vector<std::string> names;
  names.reserve(members.size());
  for (const MemberIndex member : members) names.push_back(get_member_name(snapshot.topology->roster, member));
  return names;
}

bool will_retry(const TransferSnapshot& snapshot) {
  const ReplicaStatus& replica = snapshot.replica;
  return replica.failure && replica.failure->reason == EjectionReason::kStorageError &&
         !replica.is_aborted(snapshot.announcement.phase);
}

std::optional<StreamProgress> convert_stream_progress(const TransferSnapshot& snapshot) {
  const Announcement& announcement = snapshot.announcement;
  if (announcement.transfer.kind != TransferKind::kStream) return std::nullopt;
  StreamProgress progress{.transfer_id = fmt::format("{:016x}", announcement.transfer.id),
                          .sender_offset = snapshot.stream.input_offset,
                          .released_offset = snapshot.stream.released_offset};
  if (snapshot.statement_age) progress.sender_offset_age_s = to_seconds(*snapshot.statement_age);
  if (snapshot.state != TransferState::kComplete && announcement.phase != TransferPhase::kCancelled)
    progress.lag_s = to_seconds(snapshot.lag);
  if (!snapshot.gap.empty()) progress.gap = {snapshot.gap.begin, snapshot.gap.end};
  return progress;
}

TransferStatus convert_snapshot(const TransferSnapshot& snapshot) {
  const TransferIdentity& transfer = snapshot.announcement.transfer;
  return {
      .kind = get_kind_name(transfer.kind),
      .name = transfer.name,
      .version = transfer.version,
      .state = std::string(to_string(snapshot.state)),
      .durable_offset = snapshot.replica.durable_content_size,
      .reused_bytes = snapshot.replica.reused_byte_count,
      .parents = list_member_names(snapshot, snapshot.parents),
      .children = list_member_names(snapshot, snapshot.children),
      .ejection_reason = get_reason_name(snapshot.ejection_reason),
      .detail = snapshot.detail,
      .relayed_stripes = snapshot.relayed_stripe_count,
      .rate_bps = snapshot.receive_rate.bits_per_second,
      .limit_cause = std::string(to_string(snapshot.cause)),
      .lagging = snapshot.is_lagging,
      .base = transfer.base.empty() ? std::nullopt : std::optional(transfer.base),
      .cancelled = snapshot.state == TransferState::kFailed && snapshot.replica.is_aborted(snapshot.announcement.phase),
      .generation = snapshot.announcement.generation,
      .partial = !snapshot.announcement.is_fleet_wide(),
      .will_retry = will_retry(snapshot),
      .stream = convert_stream_progress(snapshot)};
}

AuditStatus load_audit_status(const Path& data_directory) try {
  return load_stored_status(get_posix_file_system(), data_directory).value_or(ReceiverStatus()).audit;
} catch (const IoError&) {
  return {};  // The next write replaces the unreadable block.
}

using TransferSummary = std::array<std::string, 3>;

TransferSummary summarize_transfer(const TransferStatus& transfer) {
  return {transfer.name, transfer.version, transfer.state};
}

/// An ejected member may still be catching up.
bool is_receiving(const TransferSnapshot& snapshot) {
  return snapshot.state == TransferState::kReceiving ||
         (snapshot.state == TransferState::kEjected && !snapshot.replica.failure);
}

}  // namespace

class Receiver::Implementation final : private PacketSink {
 public:
  explicit Implementation(ReceiverOptions options)
      : is_named_after_host_(options.name.empty()),
        options_(normalize_options(std::move(options))),
        keys_(load_receiver_keys(options_)),
        identity_(load_identity(options_.identity_file)),
        status_file_(get_posix_file_system(), options_.data_directory),
        runtime_(resolve_endpoint_options(options_), keys_.ring, *this, identity_),
        executors_(runtime_.get_workers().get_executors()),
        disk_store_(get_posix_file_system(), executors_, runtime_.get_key_ring().get_verifier(),
                    {.data_directory = options_.data_directory,
                     .kept_version_count = options_.kept_version_count,
                     .uses_hard_links = options_.uses_hard_links,
                     .stream_spool_size = options_.stream_spool_size,
                     .stream_retention_size = options_.stream_retention_size,
                     .has_public_streams = options_.has_public_streams}),
        keyed_store_(disk_store_, runtime_.get_key_ring()),
        hook_runner_(options_, Catalog(get_posix_file_system(), options_.data_directory), executors_.background,
                     [this] { disk_store_.check_files(); }),
        metrics_server_(start_metrics_server()),
        control_server_(runtime_.get_loop(), options_.data_directory, kControlSocketMode, create_control_handlers()),
        doctor_responder_(runtime_.get_environment(), create_doctor_inputs()),
        node_(create_node()),
        follower_server_(runtime_.get_environment(), *node_, keys_.follower_access) {
    runtime_.get_forwarding().enable_relay();  // A gateway must forward before it has any roster.
    disk_store_.audit_versions();
    reload_event_.watch(runtime_.get_loop(), [this] { reload_keys(); });
    write_log(LogSeverity::kInfo,
              fmt::format("receiver {} is listening on {}, with data directory {}", options_.name,
                          runtime_.get_local_address().to_string(), options_.data_directory.string()));
  }

  ~Implementation() override {
    runtime_.get_workers().stop();
    status_file_.save(get_transfer_statuses(TimePoint::clock::now()));
  }

  void run() { runtime_.run_until(stop_event_, std::bind_front(&Implementation::poll, this)); }
  void stop() { stop_event_.set(); }
  void request_reload() const { reload_event_.trigger(); }

 private:
  std::unique_ptr<ResidentNode> create_node() {
    if (!options_.followed_addresses.empty())
      return follower_setup_.emplace(options_, runtime_, keys_.follow_services).create_node(disk_store_, disk_store_);
    const auto get_wall_time_us = [] {
      return static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1us);
    };
    return std::make_unique<ReceiverNode>(
        runtime_.get_environment(),
        ReceiverNode::Inputs{options_.name, runtime_.get_key_ring().get_verifier(), keyed_store_, disk_store_,
                             get_wall_time_us, is_named_after_host_},
        TimePoint::clock::now());
  }

  void reload_keys() {
    try {
      require_regular_file("--key", options_.key_file);
      const ReceiverKeys keys = load_receiver_keys(options_);
      runtime_.get_key_ring().replace_keys(keys.ring);
      follower_server_.replace_access(keys.follower_access);
      if (follower_setup_) follower_setup_->replace_services(keys.follow_services);
      node_->stop_untrusted_transfers(TimePoint::clock::now());
      write_log(LogSeverity::kInfo,
                fmt::format("reloaded {} key(s) from {}", keys.ring.size(), options_.key_file.string()));
    } catch (const Error& error) {
      write_log(LogSeverity::kError, fmt::format("keeping the previous keys: {}", error.what()));
    }
    report_unapplied_settings(options_.list_changed_settings);
  }

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override {
    if (!node_->is_member()) return;  // Only another follower could have sealed the message.
    doctor_responder_.handle_message(message, source_address, now);
    kept_log_server_.handle_message(message, source_address);
    node_->handle_message(message, source_address, now);
  }

  void handle_data(const DataHeader& header, const Payload& payload, TimePoint now) override {
    node_->handle_data(header, payload, now);
  }

  void handle_inventory_message(const InventoryMessage& message, const Address& source_address, size_t key_index,
                                TimePoint now) override {
    if (!node_->is_member()) return;
    inventory_collector_.fail_blocked_collections(now);
    const std::optional<InventoryMessage> reply = inventory_responder_.handle_message(message);
    if (reply) runtime_.send_inventory_message(*reply, source_address, key_index);
  }

  void collect_inventory(const std::string& name, const InventoryResponder::Callback& callback) {
    const auto complete_inventory = [this, callback](Inventory inventory) {
      for (const ScopedKey& key : runtime_.get_key_ring().get_verifier().list_keys())
        inventory.keys.push_back({key.public_key, key.scope.patterns});
      inventory.capabilities = list_capability_names(get_local_capabilities());
      callback(inventory);
    };
    inventory_collector_.collect_inventory(get_transfer_statuses(TimePoint::clock::now()), name, complete_inventory);
  }

  TimePoint poll(TimePoint now) {
    if (damage_check_timer_.restart_if_due(now)) maintain_storage();
    if (watchdog_timer_.restart_if_due(now) && options_.on_watchdog) options_.on_watchdog();
    if (disk_store_.take_state_change()) hook_runner_.request_scan();
    // The members that request a stream from this one may have readers.
    const bool relays_stream = disk_store_.has_open_stream() && runtime_.is_relaying(now);
    runtime_.allow_bulk_mode(!disk_store_.is_latency_sensitive() && !relays_stream);
    return std::min({node_->poll(now), follower_server_.poll(now), disk_store_.poll(now),
                     audit_.poll(now, disk_store_.is_rehashing()), refresh_status(now), hook_runner_.poll(now),
                     control_server_.poll(now), doctor_responder_.poll(now), damage_check_timer_.get_deadline(),
                     watchdog_timer_.get_deadline()});
  }

  void handle_damage_report(const std::string& name) {
    disk_store_.handle_damage_report(name);
    node_->apply_desired_states();
    disk_store_.check_damage_marks();
  }

  void maintain_storage() {
    disk_store_.check_damage_marks();
    disk_store_.run_maintenance();
    const std::vector<std::string> previous_warnings = std::exchange(storage_warnings_, disk_store_.list_warnings());
    for (const std::string& warning : storage_warnings_) {
      if (std::ranges::count(previous_warnings, warning) == 0) write_log(LogSeverity::kWarning, warning);
    }
  }

  /// Follows every loop turn within the refresh interval, and causes no further turn if nothing changed.
  TimePoint refresh_status(TimePoint now) {
    IntervalTimer& timer = node_->is_idle() ? idle_refresh_timer_ : refresh_timer_;
    if (!timer.restart_if_due(now)) return timer.get_deadline();
    if (now < full_refresh_time_ && !has_active_transfer_changed(now)) return full_refresh_time_;
    full_refresh_time_ = now + static_cast<int64_t>(node_->get_dormant_count()) * kRefreshDelayPerDormantName;
    const ReceiverStatus status = get_transfer_statuses(now);
    status_file_.save_in_background(status, executors_.background);
    std::multiset<TransferSummary> states;
    for (const TransferStatus& transfer : status.transfers) states.insert(summarize_transfer(transfer));
    if (std::exchange(transfer_states_, states) != states) hook_runner_.request_scan();
    return kInfiniteFuture;
  }

  bool has_active_transfer_changed(TimePoint now) const {
    return std::ranges::any_of(node_->get_active_snapshots(now), [&](const TransferSnapshot& snapshot) {
      return !transfer_states_.contains(summarize_transfer(convert_snapshot(snapshot)));
    });
  }

  ReceiverStatus get_transfer_statuses(TimePoint now) const {
    ReceiverStatus status{.name = options_.name, .running = true, .failed_hooks = hook_runner_.get_failed_hooks()};
    status.rehashing = disk_store_.is_rehashing();
    status.audit = audit_.get_status();
    for (const TransferSnapshot& snapshot : node_->get_snapshots(now)) {
      status.transfers.push_back(convert_snapshot(snapshot));
    }
    return status;
  }

  std::map<std::string, ControlHandler> create_control_handlers() {
    const auto handle_status = [this](const ControlRequest&, const ControlResponder& respond) {
      const TimePoint now = TimePoint::clock::now();
      ReceiverStatus status = get_transfer_statuses(now);
      status.warnings = runtime_.get_warnings(now);
      std::ranges::copy(disk_store_.list_warnings(), std::back_inserter(status.warnings));
      std::ranges::copy(node_->list_warnings(), std::back_inserter(status.warnings));
      status.counters = runtime_.get_counters();
      for (const WithdrawalNotice& notice : node_->list_withdrawal_notices()) {
        status.withdrawal_ejections.push_back(
            {notice.dataset, notice.get_operation(), notice.label, std::string(to_string(notice.reason))});
      }
      respond(format_json(status));
    };
    const auto handle_damage_check = [this](const ControlRequest& request, const ControlResponder& respond) {
      handle_damage_report(/*name=*/request.member);
      respond(kEmptyControlReply);
    };
    const auto handle_file_check = [this](const ControlRequest&, const ControlResponder& respond) {
      disk_store_.check_files();
      node_->apply_desired_states();
      respond(kEmptyControlReply);
    };
    return {{"status", handle_status}, {"check_damage", handle_damage_check}, {"check_files", handle_file_check}};
  }

  DoctorResponder::Inputs create_doctor_inputs() {
    const auto may_join_group = [this](TimePoint now) {
      return std::ranges::none_of(node_->get_snapshots(now), &TransferSnapshot::is_lagging);
    };
    return {options_.name,
            get_software_version(),
            runtime_.get_receive_buffer_size(),
            runtime_.get_key_ring().get_verifier().without_scopes(),
            may_join_group,
            std::bind_front(&Implementation::start_disk_measurement, this),
            is_named_after_host_};
  }

  void start_disk_measurement(TimePoint now, const DoctorResponder::DiskCallback& callback) {
    const bool tests_writes = std::ranges::none_of(node_->get_snapshots(now), is_receiving);
    const auto result = std::make_shared<DiskMeasurement>();
    executors_.background.submit(
        [=, this] { *result = measure_disk(get_posix_file_system(), options_.data_directory, tests_writes); },
        [=] { callback(*result); });
  }

  /// The server's thread is a client of the control socket, so it shares no state with the network thread.
  std::unique_ptr<HttpServer> start_metrics_server() const {
    const std::optional<Address> address = resolve_address_option("--metrics", options_.metrics_address);
    if (!address) return nullptr;
    const auto produce_metrics = [directory = options_.data_directory](const HttpQuery&) {
      const ReceiverStatus status = get_receiver_status(directory);
      if (!status.running) throw Error("the network thread does not answer");
      return format_metrics(status);
    };
    return std::make_unique<HttpServer>(*address,
                                        std::vector<HttpResource>{{"/metrics", kMetricsContentType, produce_metrics}});
  }

  const bool is_named_after_host_;
  const ReceiverOptions options_;
  const ReceiverKeys keys_;  ///< Those at the start.
  const std::shared_ptr<const Identity> identity_;
  StopEvent stop_event_;
  ReloadEvent reload_event_;
  StatusFile status_file_;
  NodeRuntime runtime_;
  Executors executors_;
  DiskReplicaStore disk_store_;
  KeyedReplicaStore keyed_store_;
  HookRunner hook_runner_;
  std::unique_ptr<HttpServer> metrics_server_;
  ControlServer control_server_;
  DoctorResponder doctor_responder_;
  InventoryResponder inventory_responder_{{get_software_version(), runtime_.get_environment().generate_random,
                                           std::bind_front(&Implementation::collect_inventory, this)}};
  InventoryCollector inventory_collector_{runtime_.get_loop(), options_.data_directory, is_named_after_host_};
  KeptLogServer kept_log_server_{runtime_.get_environment(), runtime_.get_key_ring().get_verifier(), executors_.read,
                                 options_.data_directory};
  PeriodicAudit audit_{runtime_.get_loop(), options_, load_audit_status(options_.data_directory),
                       std::bind_front(&Implementation::handle_damage_report, this)};
  std::optional<FollowerSetup> follower_setup_;
  std::unique_ptr<ResidentNode> node_;  ///< Constructed after the stores, because it submits the first jobs.
  FollowerServer follower_server_;
  IntervalTimer refresh_timer_{kRefreshInterval};
  IntervalTimer idle_refresh_timer_{kIdleRefreshInterval};
  IntervalTimer damage_check_timer_{kDamageCheckInterval};
  IntervalTimer watchdog_timer_{options_.watchdog_interval};
  std::vector<std::string> storage_warnings_;       ///< Those that were logged.
  std::multiset<TransferSummary> transfer_states_;  ///< At the latest full refresh.
  TimePoint full_refresh_time_ = kInfinitePast;
};

Receiver::Receiver(ReceiverOptions options)
    : implementation_(convert_system_errors([&] { return std::make_unique<Implementation>(std::move(options)); })) {}
Receiver::~Receiver() = default;
void Receiver::run() {
  convert_system_errors([this] { implementation_->run(); });
}
void Receiver::stop() { implementation_->stop(); }
void Receiver::reload_keys() { implementation_->request_reload(); }

}  // namespace treecast
