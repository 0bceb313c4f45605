#pragma once

#include "protocol/transport.h"
#include "storage/common/job_scope.h"
#include "storage/fs/file_system.h"

namespace treecast {

/// Answers the requests of wire/history_messages.h from the data directory.
class KeptLogServer {
 public:
  KeptLogServer(Transport& transport, Executor& executor, Path data_directory)
      : transport_(transport), executor_(executor), data_directory_(std::move(data_directory)) {}

  void handle_message(const Message& message, const Address& source_address);

 private:
  Transport& transport_;
  Executor& executor_;
  const Path data_directory_;
  size_t pending_request_count_ = 0;
  JobScope jobs_{[this](const std::exception_ptr&) { --pending_request_count_; }};
};

}  // namespace treecast
