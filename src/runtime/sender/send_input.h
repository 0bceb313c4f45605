#pragma once

#include "net/event_loop.h"
#include "protocol/sender/sender_status.h"
#include "protocol/state/roster_quorum.h"
#include "runtime/node/reload_event.h"
#include "runtime/sender/input_watchdog.h"
#include "runtime/sender/leader_run.h"
#include "runtime/sender/member_exchange.h"
#include "runtime/sender/member_history.h"
#include "storage/source/sender_transfer.h"
#include "treecast/sender.h"

namespace treecast {

/// What differs between the operations of a sender.
class SendInput {
 public:
  virtual ~SendInput() = default;

  const SenderTransfer<SenderSource>& get_transfer() const { return transfer_; }
  /// True for `revoke` and `retire`, whose transfer has only a name, a label and an empty source.
  bool is_withdrawal() const { return !transfer_.journal; }
  virtual bool allows_revoked_contents() const { return true; }
  /// True while the members' answers may still show that the source has shrunk too much.
  virtual bool is_size_check_pending() const { return false; }
  /// True while the input has produced nothing, and would continue the members' log if it were opened again.
  virtual bool needs_reopening() const { return false; }
  /// Members outside --only that keep the version.
  virtual std::vector<std::string> list_supplier_names() const { return {}; }
  /// Feeds the source and returns the next deadline. Throws Error if the input cannot be read.
  virtual TimePoint poll(TimePoint now) = 0;
  /// Replaces poll() after a resumable failure: stops the producer, and returns true once its output is stored. Throws
  /// Error.
  virtual bool drain_input(TimePoint /*now*/) { return true; }
  virtual void set_hang_up(HangUp /*hang_up*/) {}
  /// Adds what only the input knows. Returns false if the command goes on to another run, whose report replaces this
  /// one.
  virtual bool complete_report(SendReport& /*report*/) const { return true; }
  /// A dataset's size, or a stream's spooled offset.
  virtual uint64_t get_content_size() const = 0;
  virtual std::optional<StreamBuffer> get_buffer() const { return std::nullopt; }
  /// True while list_files() lacks digests that are being computed.
  virtual bool is_hashing_files() const { return false; }
  virtual std::vector<ReportedFile> list_files() const = 0;
  /// See SendReport::operation.
  virtual std::string get_operation() const { return "send"; }
  /// Called several times a second. Throws Error if the members cannot complete the transfer from this input.
  virtual void check_progress(std::span<const MemberRecord> /*members*/, TimePoint /*now*/) {}
  /// Returns the report's error message for a send that failed with `cause`.
  virtual std::string describe_failure(const std::string& cause) const { return cause; }

 protected:
  /// Takes ownership of `transfer`, and returns its source.
  template <typename Source>
  Source& adopt_transfer(SenderTransfer<Source> transfer) {
    Source& source = *transfer.source;
    transfer_ = {transfer.identity,      transfer.is_resumed, std::move(transfer.source), std::move(transfer.journal),
                 transfer.known_binding, transfer.log_key,    transfer.is_label_reused};
    return source;
  }

 private:
  SenderTransfer<SenderSource> transfer_;
};

struct InputContext {
  EventLoop& loop;
  SenderStore& store;
  MemberHistory& history;
  TransferRequest request;
  Duration eject_after{};
  MemberExchange& exchange;
  RosterQuorum& quorum;
  /// Lets the run's ReleaseProber ask the members, and returns its next deadline.
  std::function<TimePoint(TimePoint now)> probe_releases;
  /// Returns the watchdog for the scan of a source, or nullptr. `version` is empty without --version.
  std::function<std::unique_ptr<InputWatchdog>(const std::string& version)> watch_scan;
  std::function<void()> save_record;      ///< Stores the record of `quorum` in the state directory.
  bool is_reopened = false;               ///< See SendInput::needs_reopening().
  const LeaderRun* leader_run = nullptr;  ///< Set with --standby.
};

/// A run's position in a command with StreamInput::ends_previous.
struct StreamSuccession {
  bool is_previous = false;
  std::vector<std::string> missed_previous_end;
};

/// Throws UsageError if the fields of `input` are invalid or contradict each other.
void check_stream_input(const StreamInput& input);

/// Resume or start a transfer. They block, and throw UsageError or Error.
std::unique_ptr<SendInput> open_dataset_input(const DatasetInput& input, const InputContext& context);
std::unique_ptr<SendInput> open_rollback_input(const std::string& version, const InputContext& context);
/// Revokes `version`, or retires the dataset if that is empty.
std::unique_ptr<SendInput> open_withdrawal_input(const std::string& version, const InputContext& context);
std::unique_ptr<SendInput> open_stream_input(StreamInput input, const StreamSuccession& succession,
                                             const InputContext& context);

}  // namespace treecast
