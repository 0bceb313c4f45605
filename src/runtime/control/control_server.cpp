#include "runtime/control/control_server.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "runtime/log.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kMaxRequestSize = 4096;
constexpr size_t kMaxConnectionCount = 128;
constexpr size_t kMaxAcceptsPerTurn = 16;
constexpr Duration kConnectionTimeout = 10s;
constexpr Duration kWriteRetryInterval = 2ms;
constexpr Duration kAcceptRetryInterval = 100ms;
constexpr Duration kBindRetryInterval = 1s;

}  // namespace

struct ControlServer::Connection {
  Connection(EventLoop& event_loop, int descriptor) : loop(event_loop), socket(descriptor, "accept") {}
  ~Connection() { stop_reading(); }

  void stop_reading() {
    if (std::exchange(is_reading, false)) loop.unwatch_descriptor(socket.get());
  }

  /// Writes as much of the reply as the socket takes.
  void write_reply() {
    const ssize_t size = send(socket.get(), reply.data() + written_size, reply.size() - written_size, MSG_NOSIGNAL);
    if (size > 0) written_size += static_cast<size_t>(size);
    if (written_size == reply.size() || (size < 0 && errno != EAGAIN)) close_time = kInfinitePast;
  }

  EventLoop& loop;
  Descriptor socket;
  TimePoint close_time = TimePoint::clock::now() + kConnectionTimeout;
  bool is_reading = true;
  std::string request;
  std::string reply;
  size_t written_size = 0;
};

ControlServer::ControlServer(EventLoop& loop, const std::filesystem::path& directory, mode_t mode,
                             std::map<std::string, ControlHandler> handlers)
    : loop_(loop),
      address_(directory),
      listener_(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"),
      mode_(mode),
      operation_("create the control socket in " + directory.string()),
      handlers_(std::move(handlers)) {
  unlink(address_.get_path());
  start_listening();
}

ControlServer::~ControlServer() {
  if (std::min(accept_retry_time_, bind_retry_time_) == kInfiniteFuture) loop_.unwatch_descriptor(listener_.get());
  unlink(address_.get_path());
}

void ControlServer::start_listening() {
  const bool is_retry = bind_retry_time_ != kInfiniteFuture;
  const int result = bind(listener_.get(), address_.get_socket_address(), sizeof(sockaddr_un));
  // Only a running receiver can free the space that its transfers occupy.
  if (result < 0 && (is_retry || errno == ENOSPC || errno == EDQUOT)) {
    if (!is_retry) write_log(LogSeverity::kWarning, "cannot " + operation_ + " until the disk has free space");
    bind_retry_time_ = TimePoint::clock::now() + kBindRetryInterval;
    return;
  }
  check_system_call(result, operation_);
  // Nobody can connect before listen(), so the mode applies to every client.
  check_system_call(chmod(address_.get_path(), mode_), operation_);
  check_system_call(listen(listener_.get(), SOMAXCONN), operation_);
  watch_listener();
  bind_retry_time_ = kInfiniteFuture;
}

TimePoint ControlServer::poll(TimePoint now) {
  if (now >= bind_retry_time_) start_listening();
  if (now >= accept_retry_time_) watch_listener();
  TimePoint deadline = std::min(accept_retry_time_, bind_retry_time_);
  std::erase_if(connections_, [&](const std::shared_ptr<Connection>& connection) {
    if (!connection->reply.empty()) connection->write_reply();
    if (now >= connection->close_time) return true;
    deadline = std::min(deadline, connection->reply.empty() ? connection->close_time : now + kWriteRetryInterval);
    return false;
  });
  return deadline;
}

void ControlServer::watch_listener() {
  loop_.watch_descriptor(listener_.get(), [this] { accept_connections(); });
  accept_retry_time_ = kInfiniteFuture;
}

void ControlServer::accept_connections() {
  for (size_t count = 0; count < kMaxAcceptsPerTurn; ++count) {
    const int descriptor = accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (descriptor < 0 && errno != EAGAIN) {
      // After an error such as EMFILE the listener stays readable, so the loop would not sleep.
      loop_.unwatch_descriptor(listener_.get());
      accept_retry_time_ = TimePoint::clock::now() + kAcceptRetryInterval;
    }
    if (descriptor < 0) return;
    if (connections_.size() == kMaxConnectionCount) connections_.pop_front();
    const std::weak_ptr connection = connections_.emplace_back(std::make_shared<Connection>(loop_, descriptor));
    loop_.watch_descriptor(descriptor, [this, connection] { read_request(connection.lock()); });
  }
}

void ControlServer::read_request(const std::shared_ptr<Connection>& connection) {
  std::array<char, kMaxRequestSize> buffer;
  const ssize_t size = recv(connection->socket.get(), buffer.data(), buffer.size(), 0);
  if (size < 0 && errno == EAGAIN) return;
  if (size > 0) connection->request.append(buffer.data(), static_cast<size_t>(size));
  if (size > 0 && !connection->request.ends_with('\n') && connection->request.size() < kMaxRequestSize) return;
  connection->stop_reading();
  dispatch_request(connection);
}

void ControlServer::dispatch_request(const std::shared_ptr<Connection>& connection) {
  const ControlResponder respond = [reference = std::weak_ptr(connection)](std::string reply) {
    const std::shared_ptr<Connection> target = reference.lock();
    if (!target) return;
    target->reply = std::move(reply) + "\n";
    target->close_time = TimePoint::clock::now() + kConnectionTimeout;
  };
  connection->close_time = kInfiniteFuture;  // The timeout is for a slow client, not for a slow handler.
  try {
    const ControlRequest request = parse_control_request(connection->request);
    const auto handler = handlers_.find(request.command);
    if (handler == handlers_.end()) throw Error("unknown command '" + request.command + "'");
    handler->second(request, respond);
  } catch (const Error& error) {
    respond(format_control_error(error.what()));
  }
}

}  // namespace treecast
