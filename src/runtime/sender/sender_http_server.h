#pragma once

#include "runtime/metrics/http_server.h"
#include "runtime/sender/send_configuration.h"

namespace treecast {

/// Serves the sender's resources on its metrics address. Returns nullptr if there is none. The server's thread is a
/// client of the control socket in `transfer_directory`, so it shares no state with the network thread.
std::unique_ptr<HttpServer> start_sender_http_server(const SendConfiguration& configuration,
                                                     const std::filesystem::path& transfer_directory);

}  // namespace treecast
