#pragma once

#include <deque>
#include <memory>

#include "net/event_loop.h"
#include "runtime/control/control_address.h"
#include "runtime/json_codec.h"

namespace treecast {

/// Sends the reply, which is one line of JSON. Call it once, on the event loop, at any later time.
using ControlResponder = std::function<void(std::string reply)>;
/// Throws Error to refuse the request.
using ControlHandler = std::function<void(const ControlRequest& request, const ControlResponder& respond)>;

/// Serves DIRECTORY/control.sock on the event loop without blocking: one request and one reply per connection.
class ControlServer {
 public:
  /// Replaces a stale socket file, so the caller must hold the directory's lock. `mode` holds the socket's permission
  /// bits. `handlers` is keyed by ControlRequest::command. On a full disk, poll() creates the socket later. Throws
  /// Error.
  ControlServer(EventLoop& loop, const std::filesystem::path& directory, mode_t mode,
                std::map<std::string, ControlHandler> handlers);
  ~ControlServer();

  /// Writes replies and closes stalled connections. Call in every loop turn. Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  struct Connection;

  /// Does nothing but set bind_retry_time_ if the disk is full.
  void start_listening();
  void watch_listener();
  void accept_connections();
  void read_request(const std::shared_ptr<Connection>& connection);
  void dispatch_request(const std::shared_ptr<Connection>& connection);

  EventLoop& loop_;
  ControlAddress address_;
  Descriptor listener_;
  mode_t mode_;
  std::string operation_;                          ///< For error messages.
  TimePoint bind_retry_time_ = kInfiniteFuture;    ///< Finite while the socket file does not exist.
  TimePoint accept_retry_time_ = kInfiniteFuture;  ///< Finite while listener_ is not watched.
  std::map<std::string, ControlHandler> handlers_;
  std::deque<std::shared_ptr<Connection>> connections_;  ///< Oldest first.
};

}  // namespace treecast
