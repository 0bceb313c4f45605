#pragma once

#include <string_view>

namespace treecast {

/// Returns `result`, the return value of a system call. If it is negative, throws Error with `operation` and errno.
int check_system_call(int result, std::string_view operation);

/// Owns a socket, epoll or event descriptor.
class Descriptor {
 public:
  /// `result` is the return value of the system call `operation`, and is checked.
  Descriptor(int result, std::string_view operation) : value_(check_system_call(result, operation)) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor();

  int get() const { return value_; }

 private:
  int value_;
};

}  // namespace treecast
