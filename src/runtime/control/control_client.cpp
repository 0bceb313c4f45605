#include "runtime/control/control_client.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/bytes.h"
#include "runtime/control/control_address.h"
#include "runtime/log.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// Returns 0 or the errno value of the call that failed.
int exchange_messages(const ControlAddress& address, const std::string& request, timeval timeout, std::string& reply) {
  const Descriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    check_system_call(setsockopt(connection.get(), SOL_SOCKET, option, &timeout, sizeof timeout), "setsockopt");
  }
  if (TEMP_FAILURE_RETRY(connect(connection.get(), address.get_socket_address(), sizeof(sockaddr_un))) < 0 ||
      TEMP_FAILURE_RETRY(send(connection.get(), request.data(), request.size(), MSG_NOSIGNAL)) < 0) {
    return errno;
  }
  std::array<char, 16 * kKiB> buffer;
  while (const ssize_t size = TEMP_FAILURE_RETRY(recv(connection.get(), buffer.data(), buffer.size(), 0))) {
    if (size < 0) return errno;
    reply.append(buffer.data(), static_cast<size_t>(size));
  }
  return reply.ends_with('\n') ? 0 : ECONNRESET;
}

}  // namespace

std::optional<std::string> query_control_socket(const std::filesystem::path& directory, const ControlRequest& request,
                                                timeval timeout) {
  if (access(directory.c_str(), F_OK) < 0 && errno == ENOENT) return std::nullopt;
  std::string reply;
  switch (const int error = exchange_messages(ControlAddress(directory), format_json(request) + "\n", timeout, reply)) {
    case 0:
      return reply;
    case EAGAIN:
      write_log(LogSeverity::kWarning,
                fmt::format("the process that uses {} did not answer within {} s", directory.string(), timeout.tv_sec));
      return std::nullopt;
    case ENOENT:
    case ECONNREFUSED:
    case ECONNRESET:
    case EPIPE:
      return std::nullopt;
    default:
      throw Error(fmt::format("cannot query the control socket in {}: {}", directory.string(), std::strerror(error)));
  }
}

bool is_control_socket_open(const std::filesystem::path& directory) {
  const ControlAddress address(directory);
  const Descriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "socket");
  // EAGAIN means that the listener's backlog is full.
  return connect(connection.get(), address.get_socket_address(), sizeof(sockaddr_un)) == 0 || errno == EAGAIN;
}

}  // namespace treecast
