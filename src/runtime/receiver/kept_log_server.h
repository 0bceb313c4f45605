#pragma once

#include "protocol/environment.h"
#include "storage/common/job_scope.h"
#include "storage/fs/file_system.h"

namespace treecast {

/// Answers each KeptLogsRequest, and each ObjectQuery for a frame file, from the data directory.
class KeptLogServer {
 public:
  KeptLogServer(Environment& environment, const Verifier& verifier, Executor& executor, Path data_directory)
      : environment_(environment),
        verifier_(verifier),
        executor_(executor),
        data_directory_(std::move(data_directory)) {}

  void handle_message(const Message& message, const Address& source_address);

 private:
  Environment& environment_;
  const Verifier& verifier_;
  Executor& executor_;
  const Path data_directory_;
  size_t pending_request_count_ = 0;
  JobScope jobs_{[this](const std::exception_ptr&) { --pending_request_count_; }};
};

}  // namespace treecast
