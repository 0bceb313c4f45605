#pragma once

#include "protocol/log_store.h"
#include "storage/common/job_scope.h"
#include "storage/replica/log_window.h"

namespace treecast {

/// What the stages of one replica's pipeline share. Outlives them.
struct PipelineContext {
  TransferIdentity transfer;
  Verifier verifier;
  /// For a stream, `write` refers to the stream executor.
  Executors executors;
  /// Verifies payloads, and completes its jobs in order. A dataset's jobs run concurrently, and write the content too.
  Executor& content_executor;
  std::shared_ptr<FrameSink> sink;
  /// Called if content that other versions may hold or share fails verification.
  std::function<void()> request_audit;
  LogWindow window;
  ReplicaStatus status;
};

}  // namespace treecast
