#include "runtime/sender/sender_http_server.h"

#include "runtime/control/control_client.h"
#include "runtime/metrics/prometheus_format.h"
#include "runtime/metrics/status_page.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// The page polls every second, or every two in a background tab.
constexpr Duration kLingerTime = 2500ms;
constexpr Duration kOpenPageTimeout = 5s;

}  // namespace

SenderHttpServer::SenderHttpServer(const Address& address, std::filesystem::path transfer_directory)
    : transfer_directory_(std::move(transfer_directory)),
      server_(address,
              create_page_resources({.produce_overview = [this](const HttpQuery&) { return produce_overview(); },
                                     .produce_status = [this](const HttpQuery&) { return query_sender("status"); },
                                     .produce_trees = [this](const HttpQuery&) { return query_sender("trees"); },
                                     .produce_metrics =
                                         [this](const HttpQuery&) {
                                           return format_metrics(parse_send_status(query_sender("status")));
                                         }})) {}

SenderHttpServer::~SenderHttpServer() { std::this_thread::sleep_until(stop_time_); }

void SenderHttpServer::set_final_status(const SendStatus& status) {
  const std::lock_guard lock(mutex_);
  final_status_ = format_json(status);
  const TimePoint now = TimePoint::clock::now();
  if (page_poll_time_ > now - kOpenPageTimeout) stop_time_ = now + kLingerTime;
}

std::string SenderHttpServer::query_sender(const std::string& command) {
  std::unique_lock lock(mutex_);
  if (!final_status_) {
    lock.unlock();
    if (const std::optional<std::string> reply = query_control_socket(transfer_directory_, {command})) return *reply;
    lock.lock();
  }
  if (final_status_ && command == "status") return *final_status_;
  throw Error("the network thread does not answer");
}

std::string SenderHttpServer::produce_overview() {
  {
    const std::lock_guard lock(mutex_);
    page_poll_time_ = TimePoint::clock::now();
  }
  return R"({"status":)" + query_sender("status") + "}";
}

}  // namespace treecast
