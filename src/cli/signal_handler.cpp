#include "cli/signal_handler.h"

#include <cerrno>

namespace treecast {
namespace {

std::function<void(int)> active_handler;

void dispatch_signal(int signal_number) {
  const int saved_errno = errno;
  active_handler(signal_number);
  errno = saved_errno;
}

}  // namespace

ScopedSignalHandler::ScopedSignalHandler(std::function<void(int)> handler, std::vector<int> signal_numbers)
    : signal_numbers_(std::move(signal_numbers)) {
  active_handler = std::move(handler);
  for (const int signal_number : signal_numbers_) std::signal(signal_number, dispatch_signal);
}

ScopedSignalHandler::~ScopedSignalHandler() {
  for (const int signal_number : signal_numbers_) std::signal(signal_number, SIG_DFL);
}

}  // namespace treecast
