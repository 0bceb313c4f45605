#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "treecast/error.h"

namespace treecast {

/// Addresses are "host:port" or "[v6]:port". An empty string selects the default.
struct ReceiverOptions {
  std::string name;  ///< The name in the roster. Default: the host name.
  std::string listen_address = "0.0.0.0:7400";
  std::filesystem::path key_file;
  std::filesystem::path data_directory;
  /// For multicast. Default: the interface that holds `listen_address`, or else that of the route to the sender.
  std::string interface_name;
  std::string fanout_address;
  std::string metrics_address;
  /// A shell command that runs asynchronously, at least once, after each dataset version is published.
  /// A version that is deleted while an earlier version's command runs gets none.
  std::string completion_command;
  uint32_t kept_version_count = 2;
  /// Without reflinks, versions share unchanged files through hard links, each of which changes the file's ctime.
  bool uses_hard_links = true;
  uint64_t stream_spool_size = 16'000'000'000;
  /// Lets every local user read the streams, not only this process's user and group. Off because a reader can also have
  /// unread data deleted; turn it on if the host's users are trusted (journal/design-review.md).
  bool has_public_streams = false;
  /// Beyond this size, a spool deletes confirmed data that no running reader needs. By default, unread data is kept.
  std::optional<uint64_t> stream_retention_size;

  /// If set, called on the network thread every `watchdog_interval`, which proves that the thread is not blocked.
  std::function<void()> on_watchdog;
  std::chrono::nanoseconds watchdog_interval = std::chrono::seconds(10);

  /// All kept versions are hashed again this often, so that corruption is found and repaired. Zero disables that.
  std::chrono::nanoseconds audit_interval = std::chrono::hours(7 * 24);
  /// If set, called at each reload, which applies only the keys. Returns the names of the other settings that have
  /// changed in their source, such as a configuration file. The reload names them, or the Error that this throws.
  std::function<std::vector<std::string>()> list_changed_settings;
  std::filesystem::path identity_file;  ///< The host key, if the receiver has one. See create_host_key().

  /// With the address of a member, this receiver is a follower: it has no roster row, and keeps only these datasets and
  /// streams up to date. `key_file` may then be that of create_follower_key().
  std::vector<std::string> followed_addresses;
  std::vector<std::string> followed_datasets;
  std::vector<std::string> followed_streams;
};

/// A resident receiver: accepts every transfer that names it, and serves its neighbours in the trees.
class Receiver {
 public:
  /// Locks the data directory and binds the sockets. Throws UsageError or Error.
  explicit Receiver(ReceiverOptions options);
  ~Receiver();

  /// Serves on the calling thread until stop() is called.
  void run();
  /// Thread-safe and async-signal-safe.
  void stop();
  /// Makes run() read `key_file` again. A bad file is logged, and changes nothing. Thread-safe and async-signal-safe.
  void reload_keys();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace treecast
