#pragma once

#include <functional>
#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "base/address.h"

namespace httplib {
class Server;
}

namespace treecast {

/// The parameters of a request's URL.
using HttpQuery = std::multimap<std::string, std::string>;
/// Returns a response's body. Runs on the server's thread. An exception yields status 500.
using HttpHandler = std::function<std::string(const HttpQuery&)>;

/// A read-only resource.
struct HttpResource {
  std::string path;
  std::string content_type;
  HttpHandler produce_body;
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
