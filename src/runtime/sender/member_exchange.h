#pragma once

#include "protocol/timing.h"
#include "runtime/node/node_runtime.h"
#include "runtime/sender/send_configuration.h"

namespace treecast {

/// Lets a sender query its members, through its own socket, before the transfer is opened.
class MemberExchange {
 public:
  MemberExchange(NodeRuntime& runtime, const SendConfiguration& configuration, const StopEvent& stop_event)
      : runtime_(runtime), configuration_(configuration), stop_event_(stop_event) {}

  Environment& get_environment() { return runtime_.get_environment(); }
  const Roster& get_roster() const { return configuration_.topology->roster; }
  const Announcement& get_announcement() const { return configuration_.announcement; }
  Address get_sender_address() const {
    Address address = configuration_.announcement.sender_address;
    address.port = runtime_.get_local_address().port;
    return address;
  }

  /// Runs the event loop until session.poll() returns true or `deadline` passes. Returns false if the sender is
  /// stopped. After an exception, the event loop must not run again.
  bool run_session(auto& session, TimePoint deadline = kInfiniteFuture) {
    handler_ = [&session](const Message& message, TimePoint now) { session.handle_message(message, now); };
    runtime_.run_until(stop_event_, [&](TimePoint now) {
      PollTimer timer(now);
      return session.poll(timer) || timer.is_due(deadline) ? std::nullopt : std::optional(timer.get_next_deadline());
    });
    handler_ = nullptr;
    return !stop_event_.is_set();
  }

  /// Like run_session(), for a wait that may be long. Throws like wait_until().
  void wait_for_session(auto& session, TimePoint deadline, std::string_view advice = "") {
    handler_ = [&session](const Message& message, TimePoint now) { session.handle_message(message, now); };
    wait_until([&](PollTimer& timer) { return session.poll(timer) || timer.is_due(deadline); }, advice);
    handler_ = nullptr;
  }

  /// Runs the event loop until `is_done` returns true. Throws Error, which ends with `advice`, if the sender is stopped
  /// or its --deadline passes first.
  void wait_until(const std::function<bool(PollTimer&)>& is_done, std::string_view advice = "");
  /// The total time in wait_until().
  Duration get_wait_duration() const { return wait_duration_; }

  void handle_message(const Message& message, TimePoint now) const {
    if (handler_) handler_(message, now);
  }

 private:
  NodeRuntime& runtime_;
  const SendConfiguration& configuration_;
  const StopEvent& stop_event_;
  std::function<void(const Message&, TimePoint)> handler_;
  Duration wait_duration_{};
};

}  // namespace treecast
