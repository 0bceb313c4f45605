#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>

#include "base/bytes.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/output_pipe.h"
#include "net/descriptor.h"
#include "treecast/stream_reader.h"

namespace treecast {
namespace {

constexpr uint64_t kPipeSize = kMiB;
/// A parent process may await the exit before it reads an output that fits the pipe.
constexpr Duration kShortOutputTimeout = 1s;

struct TailArguments {
  std::string name;
  std::filesystem::path data_directory;
  uint64_t offset = 0;
  StreamReaderOptions options;
  bool lists_transfers = false;
};

void parse_start(TailArguments& arguments, const std::string& text) {
  const bool is_offset = text != "earliest" && text != "latest";
  arguments.offset = is_offset ? parse_offset(text) : 0;
  arguments.options.start = text == "earliest" ? StreamStart::kEarliest : StreamStart::kLatest;
  if (is_offset) arguments.options.start = StreamStart::kOffset;
}

int print_transfers(const TailArguments& arguments) {
  for (const StoredStream& stream : list_stored_streams(arguments.data_directory, arguments.name)) {
    print_output(fmt::format("{} {} {} {}\n", stream.transfer_id, stream.begin_offset, stream.end_offset,
                             stream.is_current ? "current" : "replaced"));
  }
  return kExitSuccess;
}

/// Lets this process exit before its output is consumed. A child keeps the segment locked, and returns true once the
/// consumer has emptied the pipe. Returns false in the parent.
bool wait_in_child_process() {
  if (check_system_call(fork(), "fork") != 0) return false;
  // Only the parent reports the result. The caller may also await the end of stderr before it reads stdout.
  const Descriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC), "/dev/null");
  for (const int descriptor : {STDIN_FILENO, STDERR_FILENO}) dup2(null_device.get(), descriptor);
  if (wait_until_drained(STDOUT_FILENO, kInfiniteFuture) != PipeState::kDrained) _exit(kExitSuccess);
  return true;
}

int copy_stream(const TailArguments& arguments, bool& is_child_process) {
  uint64_t output_size = 0;
  StreamReaderOptions options = arguments.options;
  options.wait_until_consumed = [&](bool is_last) {
    if (output_size == 0) return true;
    const bool is_short = is_last && output_size <= kPipeSize;
    const PipeState state =
        wait_until_drained(STDOUT_FILENO, is_short ? TimePoint::clock::now() + kShortOutputTimeout : kInfiniteFuture);
    if (state != PipeState::kUnread) return state == PipeState::kDrained;
    is_child_process = wait_in_child_process();
    return is_child_process;
  };
  StreamReader reader(arguments.data_directory, arguments.name, arguments.offset, options);
  // A buffered stdout would split each write in two, and wake the consumer twice.
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  // Lets the consumer drain one frame while the next is verified. Fails harmlessly unless stdout is a pipe.
  fcntl(STDOUT_FILENO, F_SETPIPE_SZ, static_cast<int>(kPipeSize));
  try {
    auto bytes = reader.read();
    if (arguments.options.start != StreamStart::kOffset) {
      fmt::print(stderr, "treecast: reading transfer {} from offset {}\n", reader.get_transfer_id(),
                 reader.get_offset() - bytes.size());
    }
    for (; !bytes.empty(); bytes = reader.read()) {
      print_output(as_text(bytes));
      output_size += bytes.size();
    }
  } catch (const EjectedError& error) {
    return print_error(error.what(), kExitEjected);
  }
  return kExitSuccess;
}

int run_tail(const TailArguments& arguments) {
  bool is_child_process = false;
  try {
    const int exit_code = copy_stream(arguments, is_child_process);
    if (!is_child_process) return exit_code;
  } catch (const Error&) {
    if (!is_child_process) throw;
  }
  _exit(kExitSuccess);  // The destructors would join threads that only the parent has.
}

}  // namespace

void add_tail_command(CLI::App& application) {
  CLI::App& command = add_command(application, "tail", "Copy a received stream to stdout");
  command.footer(
      "Exit codes: 0 the stream ended normally, 1 failed, 2 usage error, 3 this receiver was ejected.\n\n"
      "Example:\n"
      "  treecast tail updates --data-dir /data/treecast | apply-updates");
  const auto arguments = std::make_shared<TailArguments>();
  command.add_option("NAME", arguments->name, "The stream, which need not have begun")->required()->type_name("");
  add_data_directory_option(command, arguments->data_directory)->required();
  add_parsed_option(command, "--from-offset", std::bind_front(parse_start, std::ref(*arguments)),
                    "Offset of the first byte to print, earliest or latest (default: 0)")
      ->type_name("N");
  add_version_option(command, arguments->options.base, "Read only the stream that was started with this base", "--base")
      ->type_name("DATASET@LABEL");
  command.add_flag("--mark-skipped-read", arguments->options.marks_skipped_as_read,
                   "Let the receiver delete the bytes below --from-offset");
  command.add_option("--transfer", arguments->options.transfer_id, "Read this transfer, which may be a replaced one")
      ->type_name("ID");
  command.add_flag("--list", arguments->lists_transfers,
                   "Print each stored transfer's ID, offsets and state, and exit");
  set_command_action(
      command, [arguments] { return arguments->lists_transfers ? print_transfers(*arguments) : run_tail(*arguments); });
}

}  // namespace treecast
