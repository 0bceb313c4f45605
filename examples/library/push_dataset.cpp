// Pushes a dataset to a roster of running receivers, and prints each member that publishes it.

#include <treecast/sender.h>

#include <iostream>

int main(int argument_count, char** arguments) {
  if (argument_count != 6) {
    std::cerr << "usage: push_dataset ROSTER_FILE KEY_FILE PATH DATASET VERSION\n";
    return 2;
  }
  try {
    treecast::SenderOptions options;
    options.roster_file = arguments[1];
    options.key_file = arguments[2];
    options.on_event = [](const treecast::SendEvent& event) {
      if (event.event == "published") std::cout << event.member << " holds " << event.version << "\n";
    };
    treecast::Sender sender(options);
    const treecast::SendReport report =
        sender.send_dataset({.path = arguments[3], .name = arguments[4], .version = arguments[5]});
    std::cout << report.error.value_or(to_string(report.result)) << "\n";
    return report.result == treecast::SendResult::kDelivered ? 0 : 1;
  } catch (const std::exception& error) {
    std::cerr << error.what() << "\n";
    return 1;
  }
}
