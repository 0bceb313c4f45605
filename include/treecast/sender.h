#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>

#include "treecast/error.h"
#include "treecast/report.h"

namespace treecast {

/// Addresses are "host:port" or "[v6]:port". Rates are in bits per second. An empty string selects the default.
struct SenderOptions {
  std::filesystem::path roster_file;
  std::filesystem::path key_file;
  std::filesystem::path state_directory;  ///< Default: get_default_state_directory().
  std::filesystem::path report_file;      ///< If set, the report is also written here, atomically.
  std::string listen_address;             ///< Default: a free port.
  std::string interface_name;             ///< For multicast. Default: the interface of the route to the roster.
  std::string metrics_address;

  /// At most one of `multicast_group` and `fanout_address` may be set. With neither, the heads relay all data.
  std::string multicast_group;
  std::string fanout_address;
  bool is_source_specific = false;
  uint32_t ttl = 16;
  uint32_t dscp = 0;
  std::optional<uint32_t> mtu;  ///< The largest IP packet. Default: the MTU of the route to the roster.

  std::string site;  ///< The sender's site in the roster. Default: that of the member with the most similar address.
  uint32_t stripe_count = 8;
  uint32_t max_children = 0;  ///< Per head and stripe. 0 selects the default.
  /// Lets remote sites relay to each other, which lowers the upload of the sender's site. It adds a WAN hop and makes
  /// remote sites depend on each other, so it is off with a group (journal/tree-planner.md). Without a group, sites are
  /// chained unless has_independent_sites is set.
  bool chains_sites = false;

  std::optional<uint64_t> max_rate;
  std::optional<uint64_t> max_site_rate;  ///< Caps the data that enters a site from another.
  uint64_t catch_up_rate = 200'000'000;   ///< Caps each receiver that catches up after the verdict.
  /// Members that stay below this rate for `rate_window` are ejected. If unset, a dataset ejects nobody for slowness,
  /// and a stream ejects a small minority that falls a whole buffer behind.
  std::optional<uint64_t> min_rate;
  std::chrono::nanoseconds rate_window = std::chrono::seconds(10);
  std::chrono::nanoseconds eject_after = std::chrono::seconds(60);
  /// A member that the dataset's previous push could not reach, and that is still silent, is ejected once all others
  /// are done, at the earliest after 5 s. Applies only while `eject_after` has its default value.
  bool ejects_absent_members_early = true;
  double max_ejected_fraction = 0.5;
  uint32_t max_ejected_floor = 0;             ///< `max_ejected_fraction` allows at least this many ejections.
  std::optional<uint32_t> max_ejected_count;  ///< Overrides `max_ejected_fraction`.
  std::optional<std::chrono::nanoseconds> deadline;

  /// The callbacks run in order on one worker thread, so a slow callback does not delay the transfer. They must not
  /// throw. `on_progress` is called at the start, when the version is known, about five times a second, and at the end.
  std::function<void(const SendStatus&)> on_progress;
  std::function<void(const SendEvent&)> on_event;

  /// Limits a push or rollback to the members that match any of these: "site=GLOB", "rack=SITE/GLOB" or "name=GLOB".
  std::vector<std::string> selectors;
  /// Keeps remote sites from relaying to each other. Off because the sender's site then limits a push without a group;
  /// turn it on if the paths between remote sites are slow or costly (journal/tree-planner.md).
  bool has_independent_sites = false;
  /// Accepts `roster_file` without a majority of the previous roster. Only for members that are gone for good.
  bool forces_roster = false;
  /// Called, on any thread, if a push has ended but a system call on its source has not returned, as on a hung NFS
  /// mount. The report is written. The function may end the process; send_dataset() cannot return before that call
  /// does.
  std::function<void(const SendReport&)> on_blocked_input;
  /// A supervisor repeats the push after a temporary failure. The repetition is then superseded by every command that
  /// began after the first attempt.
  bool is_repeated_on_failure = false;
  /// If set, called at each reload. Returns the names of the settings that have changed in their source, such as a
  /// configuration file, and that a reload does not apply. The reload names them, or the Error that this throws.
  std::function<std::vector<std::string>()> list_changed_settings;
  /// Each site's `ingress-rate`, `upstream` and `gateways`, in TOML. A reload reads it again.
  std::filesystem::path sites_file;
  /// If set, called at each reload to update the caps. If it throws Error, the reload changes nothing.
  std::function<void(std::optional<uint64_t>& max_rate, std::optional<uint64_t>& max_site_rate)> update_rates;
};

struct DatasetInput {
  std::filesystem::path path;  ///< A file or a directory.
  std::string name;
  std::string version;  ///< Default: the label of an unfinished send of the same source, or else a UTC timestamp.
  std::vector<std::string> exclude_patterns{};  ///< As rsync's --exclude, relative to `path` if that is a directory.
  bool copies_links = false;                    ///< Sends the file or directory that each symbolic link refers to.
  /// Accepts a source without files, one that fell to 0 bytes, or under half of a previous version of 100 MB or more.
  bool allows_shrink = false;
  /// Further lists like `exclude_patterns`. An entry is omitted if any list excludes it.
  std::vector<std::vector<std::string>> exclude_lists{};
  bool ignores_parent_modes = false;  ///< The copies also admit the users whom only a parent of the source denies.
  bool allows_revoked = false;        ///< Accepts a source that has the contents of a revoked version.
  /// Leaves ReportedFile::sha256 unset. That saves a third of the sender's CPU time, and the wait for the digests of
  /// large files after the verdict. Off by default, so that a report can be checked with sha256sum; see
  /// journal/file-digests.md.
  bool omits_file_digests = false;
  /// Several hosts run this push. One leads, and another continues it once a majority of the members has lost that one.
  bool is_standby = false;
};

struct PreviewedFile {
  std::string path;
  uint64_t bytes = 0;
  uint64_t reused_bytes = 0;  ///< Of `bytes`: those that an earlier version has, or that repeat within this one.
};

/// What a push would send.
struct SendPreview {
  std::string version;
  std::string checksum;     ///< In hexadecimal.
  bool is_resumed = false;  ///< The members may already hold some or all of the bytes to send.
  size_t member_count = 0;
  std::vector<PreviewedFile> files;
};

struct StreamInput {
  std::string name;
  int descriptor = 0;  ///< Read until end of file. The caller keeps ownership.
  uint64_t buffer_size = 2'000'000'000;
  std::optional<uint64_t> input_offset;  ///< The stream offset of the first input byte. Required to resume a stream.
  /// If not empty, a program and its arguments, whose stdout is read instead of `descriptor`. The stream ends only if
  /// the program exits with code 0. Otherwise the send fails, and can be resumed.
  std::vector<std::string> command;
  /// Replaces `input_offset` with the spooled offset. `command` must start at $TREECAST_INPUT_OFFSET.
  bool starts_at_spooled_offset = false;
  std::string base;         ///< "DATASET@LABEL", the dataset version that the stream updates. May be empty.
  bool takes_over = false;  ///< Continues the unfinished stream of a lost sender from the receivers' copies.
  bool only_ends = false;   ///< Ends the unfinished stream at its spooled offset, and reads no input.
  /// If the unfinished stream has another base than `base`, first ends and delivers it, and then starts a new one.
  bool ends_previous = false;
  /// Like DatasetInput::is_standby. Needs a `command` that replays the stream from $TREECAST_INPUT_OFFSET.
  bool is_standby = false;
};

/// Sends datasets and streams to a roster of running receivers, one at a time.
///
/// The functions that return a report block until the verdict. They throw UsageError or Error if the send cannot start;
/// any later failure is returned in the report. Repeating a failed or interrupted send resumes it.
class Sender {
 public:
  explicit Sender(SenderOptions options);
  ~Sender();

  SendReport send_dataset(const DatasetInput& input);
  /// Reads the whole source and asks the members what they keep. It sends no data and decides nothing, but passes
  /// earlier decisions on to members that have missed them. Throws UsageError or Error.
  SendPreview preview_dataset(const DatasetInput& input);
  SendReport send_stream(const StreamInput& input);
  /// Makes a recently delivered version current again, from the receivers' own copies.
  SendReport roll_back_dataset(const std::string& name, const std::string& version);
  /// Closes a version's job gate at every receiver, for good. Throws UsageError for the fleet's version.
  SendReport revoke_version(const std::string& name, const std::string& version);
  /// Closes all gates of a dataset at every receiver, which deletes each version once no job holds it.
  SendReport retire_dataset(const std::string& name);

  /// Makes the running send, and every later one, return a failed report. Thread-safe and async-signal-safe.
  void stop();
  /// Makes the running send read `roster_file` again. A bad file is logged, and changes nothing. Safe like stop().
  void reload_roster();
  /// Like reload_roster(), for a SIGHUP that may also have killed a piped producer: unless the roster has changed, an
  /// end of that pipe within a minute leaves the stream unfinished.
  void handle_sighup();

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace treecast
