#include "cli/send_runner.h"

#include <atomic>

#include "cli/commands.h"
#include "cli/config_file.h"
#include "cli/event_writer.h"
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
  int stop_exit_code = kExitFailure;
};

void print_result(const SendArguments& arguments, const SendReport& report) {
  std::cerr << format_problems(report);
  (arguments.events_file == "-" ? std::cerr : std::cout) << format_result_line(report) << std::flush;
}

int select_exit_code(const SendArguments& arguments, const SendReport& report) {
  if (report.is_failure_permanent) return arguments.permanent_failure_exit_code;
  if (report.is_stopped) return arguments.stop_exit_code;
  if (report.result == SendResult::kFailed) return kExitFailure;
  return report.result == SendResult::kDelivered ? kExitSuccess : kExitEjected;
}

SendReport send_with_progress(const SendArguments& arguments, const SendFunction& send) {
  SenderOptions options = arguments.options;
  const TimePoint start_time = TimePoint::clock::now();
  std::atomic<bool> is_interrupted = false;
  std::optional<EventWriter> events;
  if (!arguments.events_file.empty()) {
    events.emplace(arguments.events_file);
    options.on_event = [&](const SendEvent& event) { events->enqueue_line(format_json(event) + "\n"); };
  }
  const auto finish_events = [&] {
    if (!events) return;
    events->finish_writing([&] {
      return is_interrupted ||
             TimePoint::clock::now() - start_time >= arguments.options.deadline.value_or(Duration::max());
    });
  };
  options.on_blocked_input = [&](const SendReport& report) {
    finish_events();
    print_result(arguments, report);
    std::_Exit(select_exit_code(arguments, report));
  };
  ProgressDisplay display;
  options.on_progress = std::bind_front(&ProgressDisplay::update, &display);
  Sender sender(std::move(options));
  const HangUpDetector hang_up(arguments.is_stream, arguments.reads_stdin);
  const ScopedSignalHandler signal_handler(
      [&](int signal_number) {
        if (signal_number == SIGHUP && !hang_up.has_lost_input()) return sender.handle_sighup();
        is_interrupted = true;
        sender.stop();
      },
      {SIGINT, SIGTERM, SIGHUP});
  try {
    SendReport report = send(sender);
    finish_events();
    return report;
  } catch (const Error&) {
    finish_events();
    throw;
  }
}

int run_send(const SendArguments& arguments, const SendFunction& send) {
  std::signal(SIGPIPE, SIG_IGN);  // A closed log or event pipe must not stop the send.
  const SendReport report = send_with_progress(arguments, send);
  print_result(arguments, report);
  return select_exit_code(arguments, report);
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
  if (arguments->is_stream) {
    command
        .add_option("--stop-exit-code", arguments->stop_exit_code,
                    "The exit code if a signal stops the run without another failure")
        ->check(CLI::Range(1, 255).description(""))
        ->capture_default_str()
        ->type_name("CODE");
  }
  add_file_option(command, "--events", arguments->events_file, "Append a JSON line per member event; - is stdout");
  set_command_action(command, [&command, arguments, send_input = std::move(send)] {
    arguments->reads_stdin = arguments->is_stream && command.count("COMMAND") + command.count("--end") == 0;
    arguments->options.is_repeated_on_failure = arguments->permanent_failure_exit_code != kExitFailure;
    watch_sender_config_files(command, arguments->options);
    return run_send(*arguments, send_input);
  });
  return {arguments, &arguments->options};
}

}  // namespace treecast
