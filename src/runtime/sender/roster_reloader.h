#pragma once

#include "net/worker_thread.h"
#include "runtime/control/control_server.h"
#include "runtime/node/reload_event.h"
#include "runtime/sender/send_configuration.h"

namespace treecast {

/// Reads a running sender's roster, sites and rates again, off the event loop because host names may resolve slowly.
class RosterReloader {
 public:
  /// Switches the sender to the new configuration and returns true, or returns false to be called again later.
  /// Throws Error if the sender cannot switch.
  using Applier = std::function<bool(const SendConfiguration& next)>;

  /// The arguments outlive this object. `configuration` is the one in force.
  RosterReloader(EventLoop& loop, const ReloadEvent& event, const SenderOptions& options,
                 const SendConfiguration& configuration);
  ~RosterReloader() { event_.unwatch(loop_); }

  /// Responds once the roster is in force or refused.
  void request_reload(const ControlResponder& respond);
  void poll(const Applier& apply);
  /// A SIGHUP is suspected for a while, unless it has changed anything.
  HangUp get_hang_up(TimePoint now) const { return event_.get_hang_up(now); }

 private:
  struct Reload {
    std::vector<ControlResponder> responders;
    SendConfiguration configuration;
    uint32_t signal_count = 0;
    std::optional<std::string> error;
    std::optional<std::string> warning;
    bool is_loaded = false;
  };

  /// Returns the reply, or nullopt if `apply` must be called again.
  std::optional<std::string> finish_reload(const Applier& apply) const;

  EventLoop& loop_;
  const ReloadEvent& event_;
  const SenderOptions& options_;
  const SendConfiguration& configuration_;
  std::vector<ControlResponder> waiting_responders_;  ///< The file may have changed since reload_ read it.
  std::optional<Reload> reload_;
  WorkerThread worker_{loop_, "reload"};
};

}  // namespace treecast
