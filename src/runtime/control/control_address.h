#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <filesystem>

#include "net/descriptor.h"

namespace treecast {

/// The address of DIRECTORY/control.sock. It goes through a descriptor of the directory, because sun_path holds only
/// 107 bytes.
class ControlAddress {
 public:
  /// Throws Error if `directory` cannot be opened.
  explicit ControlAddress(const std::filesystem::path& directory);

  const char* get_path() const { return address_.sun_path; }
  /// Points to sizeof(sockaddr_un) bytes.
  const sockaddr* get_socket_address() const { return reinterpret_cast<const sockaddr*>(&address_); }

 private:
  Descriptor directory_;
  sockaddr_un address_{.sun_family = AF_UNIX};
};

}  // namespace treecast
