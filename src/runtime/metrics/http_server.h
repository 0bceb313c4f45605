#pragma once

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "base/address.h"

namespace httplib {
class Server;
}

namespace treecast {

/// A read-only resource.
struct HttpResource {
  std::string path;
  std::string content_type;
  std::function<std::string()> produce_body;  ///< Runs on the server's thread. An exception yields status 500.
};

/// Answers GET requests, one at a time, on one thread of its own.
class HttpServer {
 public:
  /// Throws Error if `address` cannot be bound.
  HttpServer(const Address& address, const std::vector<HttpResource>& resources);
  ~HttpServer();

 private:
  std::unique_ptr<httplib::Server> server_;
  std::thread thread_;
};

}  // namespace treecast
