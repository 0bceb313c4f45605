#pragma once

#include <filesystem>
#include <mutex>

#include "base/time.h"
#include "runtime/metrics/http_server.h"
#include "treecast/status.h"

namespace treecast {

/// Serves a sender's page and metrics. Until the verdict, its thread is a client of the control socket in
/// `transfer_directory`, so it shares no state with the network thread.
class SenderHttpServer {
 public:
  SenderHttpServer(const Address& address, std::filesystem::path transfer_directory);
  /// If a page is open, blocks until it has had the time to fetch the final status.
  ~SenderHttpServer();

  /// Call when the control socket stops answering.
  void set_final_status(const SendStatus& status);

 private:
  std::string query_sender(const std::string& command);
  std::string produce_overview();

  const std::filesystem::path transfer_directory_;
  std::mutex mutex_;  ///< Guards the next three members.
  std::optional<std::string> final_status_;
  TimePoint page_poll_time_ = kInfinitePast;
  TimePoint stop_time_ = kInfinitePast;
  HttpServer server_;
};

}  // namespace treecast
