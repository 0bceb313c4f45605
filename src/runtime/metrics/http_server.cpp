#include "runtime/metrics/http_server.h"

#include <httplib.h>
#include <netinet/tcp.h>

#include <csignal>
#include "base/time.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// A client that stalls within a request or a response delays the others by at most this.
constexpr std::chrono::seconds kClientTimeout = 1s;
/// The kernel holds a new connection for this long or until its first byte arrives. Browsers connect in advance, and
/// do not request a script again if its connection is closed.
constexpr int kFirstByteTimeoutSeconds = 60;

constexpr char kContentSecurityPolicy[] =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; "
    "form-action 'none'; require-trusted-types-for 'script'";

/// Replaces the library's thread pool.
class InlineTaskQueue final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> task) override { task(); }
  void shutdown() override {}
};

/// The library's constructor ignores SIGPIPE for the whole process, whose signal actions belong to the application.
std::unique_ptr<httplib::Server> create_server() {
  struct sigaction action {};
  sigaction(SIGPIPE, nullptr, &action);
  auto server = std::make_unique<httplib::Server>();
  sigaction(SIGPIPE, &action, nullptr);
  return server;
}

/// Blocks SIGPIPE in the calling thread, because the library sends without MSG_NOSIGNAL.
void run_server(httplib::Server& server) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  server.listen_after_bind();
}

}  // namespace

HttpServer::HttpServer(const Address& address, const std::vector<HttpResource>& resources) : server_(create_server()) {
  server_->new_task_queue = [] { return new InlineTaskQueue; };
  server_->set_keep_alive_max_count(1)
      .set_keep_alive_timeout(kClientTimeout.count())
      .set_read_timeout(kClientTimeout)
      .set_write_timeout(kClientTimeout)
      .set_payload_max_length(0);
  // The library's default, SO_REUSEPORT, would let two processes share the port and answer alternately.
  server_->set_socket_options([](socket_t descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    setsockopt(descriptor, IPPROTO_TCP, TCP_DEFER_ACCEPT, &kFirstByteTimeoutSeconds, sizeof kFirstByteTimeoutSeconds);
  });
  server_->set_default_headers({{"Content-Security-Policy", kContentSecurityPolicy},
                                {"X-Content-Type-Options", "nosniff"},
                                {"Cache-Control", "no-store"}});
  for (const HttpResource& resource : resources) {
    server_->Get(resource.path, [resource](const httplib::Request& request, httplib::Response& response) {
      response.set_content(resource.produce_body(request.params), resource.content_type);
    });
  }
  if (!server_->bind_to_port(address.format_ip(), address.port)) {
    throw Error("cannot listen on --metrics " + address.to_string() + ": the address is in use or not local");
  }
  thread_ = std::thread([this] { run_server(*server_); });
  // stop() has no effect before the server runs.
  while (!server_->is_running()) std::this_thread::sleep_for(100us);
}

HttpServer::~HttpServer() {
  server_->stop();
  thread_.join();
}

}  // namespace treecast
