#pragma once

#include "protocol/inventory/release_prober.h"
#include "protocol/sender/sender_session.h"
#include "protocol/sender/withdrawal_session.h"
#include "protocol/standby/ejection_recorder.h"
#include "protocol/timeline/timeline_recorder.h"
#include "runtime/control/control_server.h"
#include "runtime/node/node_runtime.h"
#include "runtime/sender/progress_meter.h"
#include "runtime/sender/quorum_runner.h"
#include "runtime/sender/roster_reloader.h"
#include "runtime/sender/send_archive.h"
#include "runtime/sender/send_configuration.h"
#include "runtime/sender/send_input.h"
#include "runtime/sender/send_observer.h"
#include "runtime/sender/sender_http_server.h"

namespace treecast {

/// Ends a SendRun without a report. The command continues with another one, which has `configuration`.
struct InputReopening : std::exception {
  explicit InputReopening(SendConfiguration next) : configuration(std::move(next)) {}

  SendConfiguration configuration;
};

/// One run of `send` or `stream`: joins a SenderSession to the network, the input and the state directory.
class SendRun final : private PacketSink {
 public:
  using InputFactory = std::function<std::unique_ptr<SendInput>(const InputContext&)>;

  /// Locks the state and opens the input. `options` must outlive this object. Throws UsageError or Error.
  SendRun(const SenderOptions& options, SendConfiguration configuration, TransferKind kind, const std::string& name,
          const InputFactory& open_input, const StopEvent& stop_event, const ReloadEvent& reload_event);
  ~SendRun() override { runtime_.get_workers().stop(); }

  /// Sends until the verdict or `stop_event`, and stores the report. Call once. Throws InputReopening.
  SendReport run(const StopEvent& stop_event);

 private:
  void handle_message(const Message& message, const Address& source_address, TimePoint now) override;
  void handle_data(const DataHeader&, const Payload&, TimePoint) override {}
  void handle_inventory_message(const InventoryMessage& message, const Address&, size_t, TimePoint now) override {
    release_prober_.handle_message(message, now);
  }

  std::unique_ptr<SendInput> create_input(const InputFactory& open_input, const SenderOptions& options,
                                          const StopEvent& stop_event);
  /// Runs on the thread of an InputWatchdog.
  void report_blocked_scan(const SenderOptions& options, const std::string& version, bool is_interrupted) const;
  uint64_t get_start_wall_time_us() const { return static_cast<uint64_t>(start_wall_time_.time_since_epoch() / 1us); }
  /// Returns the start time, which a ClockSurvey may lower, or 0 to continue from the stored generation.
  uint64_t find_generation_floor();
  void start_session(uint64_t generation_floor);
  /// The selected members and their suppliers. Sets Announcement::suppliers.
  std::shared_ptr<const Topology> add_suppliers();
  void follow_address_change();
  void follow_recorded_addresses();
  void create_session(const std::optional<SenderSession::Handover>& handover);
  /// Continues the transfer in a new generation. See RosterReloader::Applier.
  bool switch_configuration(const SendConfiguration& next);
  Verdict run_sessions(const StopEvent& stop_event);
  /// Requires SendConfiguration::leader_run.
  void record_leader_outcome(const Verdict& verdict) const;
  void wait_for_file_digests(const SendSnapshot& snapshot, const StopEvent& stop_event);
  std::optional<TimePoint> poll(TimePoint now);
  /// Returns the input's next deadline.
  TimePoint poll_input(bool checks_progress, TimePoint now);
  /// Throws InputReopening if the input needs it, unless an operator's request would be lost.
  void check_input_reopening() const;
  void answer_eject_requests();
  void report_events(TimePoint now);
  /// Leaves out the timeline, which progress updates do not show.
  SendSnapshot take_snapshot() const;
  SendSnapshot take_full_snapshot() const;
  std::optional<double> estimate_remaining_time(const SessionProgress& progress) const;

  void respond_in_background(std::function<std::string()> format_reply, const ControlResponder& respond);
  void handle_status_request(const ControlRequest& request, const ControlResponder& respond);
  void handle_trees_request(const ControlRequest& request, const ControlResponder& respond);
  void handle_cancel_request(const ControlRequest& request, const ControlResponder& respond);
  void handle_eject_request(const ControlRequest& request, const ControlResponder& respond);

  const SenderOptions& options_;
  SendConfiguration configuration_;
  const TimePoint start_time_ = configuration_.start_time;
  const std::chrono::system_clock::time_point start_wall_time_ = configuration_.start_wall_time;
  const Signer signer_;
  SendArchive archive_;
  NodeRuntime runtime_;
  MemberExchange exchange_;
  QuorumRunner quorum_runner_;
  RosterQuorum quorum_;
  EjectionRecorder ejection_recorder_;
  ReleaseProber release_prober_;
  const bool forces_roster_;
  const bool is_repeated_on_failure_;
  const std::function<void(const SendReport&)> on_blocked_input_;
  std::unique_ptr<SenderHttpServer> http_server_;  ///< Null without --metrics.
  MemberHistory history_{runtime_, exchange_, configuration_, archive_.get_store()};
  bool is_running_ = false;  ///< Opening the input may receive messages before the later members exist.
  const uint64_t generation_floor_ = find_generation_floor();
  std::unique_ptr<SendInput> input_;
  std::optional<ControlServer> control_server_;  ///< Unset once the loop has ended, so that requests fail at once.
  WorkerThread status_worker_;                   ///< Formats status replies, whose size grows with the roster.
  SendObserver observer_;
  RosterReloader reloader_;
  Announcement announcement_;
  std::shared_ptr<const Topology> topology_;  ///< Of operation_.
  TimelineRecorder timeline_{start_time_};
  std::unique_ptr<SenderOperation> operation_;
  SenderSession* session_ = nullptr;  ///< operation_, unless that is a withdrawal.
  Range superseding_generations_;     ///< See SenderPolicy.
  Duration elapsed_time_{};           ///< The part of --deadline that passed before the first session.
  std::optional<TimePoint> reload_deadline_;
  std::multimap<MemberIndex, ControlResponder> eject_responders_;  ///< Wait until their ejection is durable.
  ControlResponder cancel_responder_;                              ///< Set while `cancel` waits for its reply.
  bool has_written_withdrawal_ = false;                            ///< In any session of this run.
  std::vector<ObjectReference> stored_rosters_ = quorum_.get_state().list_voting_rosters();
  ProgressMeter progress_meter_;
  IntervalTimer address_timer_{1s};
  IntervalTimer progress_timer_{200ms};
  uint64_t address_revision_ = 0;                     ///< Of the record, when it was last searched for addresses.
  std::optional<StoredSenderRecord> address_record_;  ///< Awaits follow_recorded_addresses().
};

}  // namespace treecast
