#include "cli/send_runner.h"

#include <cstring>

#include "cli/commands.h"
#include "cli/hang_up_detector.h"
#include "cli/options.h"
#include "cli/progress_display.h"
#include "cli/sender_options.h"
#include "cli/signal_handler.h"
#include "cli/status_text.h"

namespace treecast {
namespace {

struct SendArguments {
  SenderOptions options;
  std::filesystem::path events_file;
  bool is_stream = false;
  bool reads_stdin = false;
  int permanent_failure_exit_code = kExitFailure;
};

void write_event(std::ostream& output, const SendEvent& event) {
  if (!output) return;
  output << format_json(event) + "\n" << std::flush;
  if (!output) std::cerr << "treecast: cannot write --events: " << std::strerror(errno) << "\n";
}

SendReport send_with_progress(const SendArguments& arguments, const SendFunction& send) {
  SenderOptions options = arguments.options;
  ProgressDisplay display;
  options.on_progress = std::bind_front(&ProgressDisplay::update, &display);
  Sender sender(std::move(options));
  const HangUpDetector hang_up(arguments.is_stream, arguments.reads_stdin);
  const ScopedSignalHandler signal_handler(
      [&](int signal_number) {
        signal_number == SIGHUP && !hang_up.has_lost_input() ? sender.handle_sighup() : sender.stop();
      },
      {SIGINT, SIGTERM, SIGHUP});
  return send(sender);
}

int run_send(SendArguments arguments, const SendFunction& send) {
  std::signal(SIGPIPE, SIG_IGN);  // A closed log or event pipe must not stop the send.
  const bool has_events_on_stdout = arguments.events_file == "-";
  std::ofstream events_file;
  if (has_events_on_stdout) {
    arguments.options.on_event = std::bind_front(write_event, std::ref(std::cout));
  } else if (!arguments.events_file.empty()) {
    events_file.open(arguments.events_file, std::ios::app);
    if (!events_file) {
      throw UsageError("cannot write --events " + arguments.events_file.string() + ": " + std::strerror(errno));
    }
    arguments.options.on_event = std::bind_front(write_event, std::ref(events_file));
  }

  arguments.options.on_blocked_input = [&](const SendReport& report) {
    std::cerr << format_problems(report);
    (has_events_on_stdout ? std::cerr : std::cout) << format_result_line(report) << std::flush;
    std::_Exit(kExitFailure);
  };
  const SendReport report = send_with_progress(arguments, send);
  std::cerr << format_problems(report);
  (has_events_on_stdout ? std::cerr : std::cout) << format_result_line(report);
  if (report.is_failure_permanent) return arguments.permanent_failure_exit_code;
  if (report.result == SendResult::kFailed) return kExitFailure;
  return report.result == SendResult::kDelivered ? kExitSuccess : kExitEjected;
}

}  // namespace

std::shared_ptr<const SenderOptions> add_send_action(CLI::App& command, SendFunction send, bool has_selectors) {
  const auto arguments = std::make_shared<SendArguments>();
  arguments->is_stream = command.get_name() == "stream";
  add_sender_options(command, arguments->options);
  if (has_selectors) {
    command
        .add_option("--only", arguments->options.selectors,
                    "Only members with site=GLOB, rack=SITE/GLOB or name=GLOB; repeatable")
        ->take_all()
        ->allow_extra_args(false)
        ->type_name("SELECTOR");
  }
  command
      .add_option("--permanent-failure-exit-code", arguments->permanent_failure_exit_code,
                  "The exit code if the run is cancelled, or superseded by a later one")
      ->check(CLI::Range(1, 255).description(""))
      ->capture_default_str()
      ->type_name("CODE");
  add_file_option(command, "--events", arguments->events_file, "Append a JSON line per member event; - is stdout");
  set_command_action(command, [&command, arguments, send_input = std::move(send)] {
    arguments->reads_stdin = arguments->is_stream && command.count("COMMAND") + command.count("--end") == 0;
    return run_send(*arguments, send_input);
  });
  return {arguments, &arguments->options};
}

}  // namespace treecast
