#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <list>
#include <thread>

#include "net/udp_socket.h"
#include "runtime/input_file.h"
#include "runtime/node/node_runtime.h"
#include "storage/source/sender_state.h"
#include "temporary_directory.h"
#include "treecast/data_directory.h"
#include "treecast/keys.h"
#include "treecast/receiver.h"
#include "treecast/sender.h"
#include "treecast/state_directory.h"
#include "treecast/stream_reader.h"

namespace treecast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class RunningReceiver {
 public:
  explicit RunningReceiver(const ReceiverOptions& options) : receiver_(options), thread_([this] { receiver_.run(); }) {}
  ~RunningReceiver() { receiver_.stop(); }

 private:
  Receiver receiver_;
  std::jthread thread_;
};

/// Answers only the inventory exchange, as a release with another wire version does.
class InventoryOnlyMember final : private PacketSink {
 public:
  InventoryOnlyMember(const Path& key_file, InventoryReply reply)
      : reply_(std::move(reply)),
        runtime_({Address::from_ipv4(0x7f000001, 0)}, parse_receiver_keys(read_input_file(key_file)), *this),
        thread_([this] { runtime_.run_until(stop_event_, [](TimePoint) { return kInfiniteFuture; }); }) {}
  ~InventoryOnlyMember() override { stop_event_.set(); }

  std::string get_address() const { return runtime_.get_local_address().to_string(); }

 private:
  void handle_inventory_message(const InventoryMessage& request, const Address& source_address, size_t key_index,
                                TimePoint) override {
    runtime_.send_inventory_message({reply_, request.query_id, request.member, request.sequence_number}, source_address,
                                    key_index);
  }

  const InventoryReply reply_;
  StopEvent stop_event_;
  NodeRuntime runtime_;
  std::jthread thread_;
};

bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (!condition() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(5ms);
  return condition();
}

/// One receiver named "a" and a sender, in this process, on loopback.
class PublicApiTest : public TemporaryDirectoryTest {
 public:
  PublicApiTest() {
    create_cluster_keys(directory);
    std::ofstream(dataset.path) << content;
    std::ofstream(sender_options.roster_file) << "name,address\na," << receiver_options.listen_address << "\n";
  }

  void add_silent_member() const {
    std::ofstream(sender_options.roster_file, std::ios::app)
        << "silent," << silent_socket.get_local_address().to_string() << "\n";
  }

  size_t count_reports(const ReportFilter& filter) const {
    size_t count = 0;
    visit_reports(sender_options.state_directory, filter, [&](const SendReport&) { ++count; });
    return count;
  }

  SocketCounters counters;
  SocketOptions loopback{Address::from_ipv4(0x7f000001, 0)};
  UdpSocket silent_socket{loopback, counters};
  std::string content = std::string(300'000, 'x');
  DatasetInput dataset{directory / "source.bin", "reference", "v1"};
  DatasetQuery query{directory / "data", dataset.name, dataset.version};
  ReceiverOptions receiver_options{.name = "a",
                                   .listen_address = UdpSocket(loopback, counters).get_local_address().to_string(),
                                   .key_file = directory / "receiver.key",
                                   .data_directory = query.data_directory};
  SenderOptions sender_options{.roster_file = directory / "roster.csv",
                               .key_file = directory / "sender.key",
                               .state_directory = directory / "state",
                               .deadline = 60s};
  SendReference send{sender_options.state_directory, dataset.name};
};

TEST_F(PublicApiTest, GateAndStatusWorkAfterBothProcessesStop) {
  EXPECT_EQ(wait_for_dataset(query, 0s).outcome, WaitOutcome::kTimedOut);
  std::vector<std::string> events;
  sender_options.on_event = [&](const SendEvent& event) { events.push_back(event.member + " " + event.event); };
  {
    const RunningReceiver receiver(receiver_options);
    EXPECT_EQ(Sender(sender_options).send_dataset(dataset).result, SendResult::kDelivered);
    EXPECT_TRUE(get_receiver_status(query.data_directory).running);
  }
  EXPECT_THAT(events, ElementsAre("a joined", "a published"));
  EXPECT_EQ(read_input_file(wait_for_dataset(query, 0s).directory / "source.bin"), content);
  const ReceiverStatus status = get_receiver_status(query.data_directory);
  EXPECT_FALSE(status.running);
  EXPECT_EQ(status.transfers.at(0).state, "complete");
  EXPECT_EQ(status.transfers.at(0).durable_offset, content.size());
  EXPECT_EQ(get_send_statuses(send.state_directory).at(0).members.at(0).confirmed_offset, content.size());
}

TEST_F(PublicApiTest, MemberOfAnotherWireVersionIsEjectedWithItsRelease) {
  const InventoryOnlyMember outdated(receiver_options.key_file, {.software_version = "0.4.0"});
  const InventoryOnlyMember compatible(receiver_options.key_file,
                                       {.software_version = "0.5.9", .wire_version = kWireVersion});
  std::ofstream roster(sender_options.roster_file, std::ios::app);
  roster << "compatible," << compatible.get_address() << "\noutdated," << outdated.get_address() << "\n";
  std::list<RunningReceiver> receivers;
  receivers.emplace_back(receiver_options);
  for (const std::string name : {"b", "c"}) {
    const std::string address = UdpSocket(loopback, counters).get_local_address().to_string();
    receivers.emplace_back(ReceiverOptions{name, address, receiver_options.key_file, directory / name});
    roster << name << "," << address << std::endl;
  }
  sender_options.eject_after = 4s;
  Sender sender(sender_options);

  for (const SendReport& report : {sender.send_dataset(dataset), sender.retire_dataset(dataset.name)}) {
    ASSERT_EQ(report.ejected.size(), 2) << report.operation;
    EXPECT_EQ(report.ejected[0].reason, "never_seen");
    EXPECT_EQ(report.ejected[1].reason, "wrong_version");
    EXPECT_THAT(report.ejected[1].detail, HasSubstr("treecast 0.4.0"));
  }
}

TEST_F(PublicApiTest, FailureNamesTheReleaseOfAFleetWithAnotherWireVersion) {
  const InventoryOnlyMember outdated(receiver_options.key_file, {.software_version = "0.3.0"});
  std::ofstream(sender_options.roster_file) << "name,address\noutdated," << outdated.get_address() << "\n";
  sender_options.eject_after = 4s;

  EXPECT_THAT(Sender(sender_options).send_dataset(dataset).error.value(), HasSubstr("outdated with treecast 0.3.0"));
}

TEST_F(PublicApiTest, StatelessRollbackNamesTheReleaseOfAFleetWithAnotherWireVersion) {
  const InventoryOnlyMember outdated(receiver_options.key_file, {.software_version = "0.4.0"});
  std::ofstream(sender_options.roster_file) << "name,address\noutdated," << outdated.get_address() << "\n";
  sender_options.eject_after = 4s;

  EXPECT_THAT([&] { Sender(sender_options).roll_back_dataset(dataset.name, "v1"); },
              testing::ThrowsMessage<UsageError>(HasSubstr("outdated with treecast 0.4.0")));
}

TEST_F(PublicApiTest, DamageClosesTheGateWithoutReceiver) {
  {
    const RunningReceiver receiver(receiver_options);
    Sender(sender_options).send_dataset(dataset);
  }
  EXPECT_TRUE(verify_dataset(query).damage.empty());
  const Path copy = wait_for_dataset(query, 0s).directory / "source.bin";
  get_posix_file_system().set_mode(copy, 0600);
  std::fstream(copy) << 'y';

  EXPECT_EQ(verify_dataset(query).damage.at(0).path, "source.bin");
  EXPECT_EQ(wait_for_dataset(query, 0s).outcome, WaitOutcome::kFailed);
}

TEST_F(PublicApiTest, InterruptedSendIsReportedAndResumesUnderItsLabel) {
  dataset.version.clear();
  Sender stopped_sender(sender_options);
  stopped_sender.stop();
  const SendReport interrupted = stopped_sender.send_dataset(dataset);
  EXPECT_THAT(interrupted.error.value(), HasSubstr("interrupted"));
  EXPECT_THAT(interrupted.unconfirmed, ElementsAre("a"));

  const RunningReceiver receiver(receiver_options);
  const SendReport resumed = Sender(sender_options).send_dataset(dataset);
  EXPECT_EQ(resumed.result, SendResult::kDelivered);
  EXPECT_EQ(resumed.version, interrupted.version);
  EXPECT_EQ(count_reports({.member_name = "a", .first_date = interrupted.finished_at.substr(0, 10)}), 2);
  EXPECT_EQ(count_reports({.member_name = "b"}), 0);
  EXPECT_EQ(count_reports({.last_date = "2000-01-01"}), 0);
  EXPECT_THROW(count_reports({.last_date = "2027-02-30"}), UsageError);
}

TEST_F(PublicApiTest, OperatorEjectsMember) {
  add_silent_member();
  ReceiverOptions voter_options = receiver_options;
  voter_options.name = "b";
  voter_options.listen_address =
      UdpSocket({Address::from_ipv4(0x7f000002, 0)}, counters).get_local_address().to_string();
  voter_options.data_directory = directory / "voter";
  std::ofstream(sender_options.roster_file, std::ios::app) << "b," << voter_options.listen_address << "\n";
  const RunningReceiver voter(voter_options);
  sender_options.on_event = [&](const SendEvent& event) {
    if (event.event != "joined" || event.member != "a") return;
    EXPECT_THROW(eject_member(send, "unknown"), Error);
    eject_member(send, "silent");
  };
  const RunningReceiver receiver(receiver_options);
  const SendReport report = Sender(sender_options).send_dataset(dataset);
  EXPECT_EQ(report.result, SendResult::kDeliveredWithEjections);
  EXPECT_THAT(report.delivered, ElementsAre("a", "b"));
  EXPECT_EQ(find_member_outcome(report, "silent"), "operator");
}

TEST_F(PublicApiTest, OperatorCancelsSendOfAnExplicitLabel) {
  sender_options.max_rate = 80'000;  // The push would take 30 s.
  const RunningReceiver receiver(receiver_options);
  std::jthread canceller;
  sender_options.on_event = [&](const SendEvent& event) {
    if (event.event == "joined" && !canceller.joinable()) canceller = std::jthread([&] { cancel_send(send); });
  };
  EXPECT_THAT(Sender(sender_options).send_dataset(dataset).error.value(), HasSubstr("cancel"));
}

TEST_F(PublicApiTest, OperatorCancelsSend) {
  dataset.version.clear();  // No earlier run can have committed a new label, so the cancellation needs no member.
  std::once_flag first_call;
  sender_options.on_progress = [&](const SendStatus&) { std::call_once(first_call, cancel_send, send); };
  EXPECT_THAT(Sender(sender_options).send_dataset(dataset).error.value(), HasSubstr("cancel"));
  EXPECT_THROW(cancel_send(send), Error);
}

TEST_F(PublicApiTest, SenderWithoutStateRetriesAboveTheHeldGeneration) {
  const Path transfer_directory = send.state_directory / "datasets" / dataset.name;
  create_directories(transfer_directory);
  save_record(get_posix_file_system(), transfer_directory / "generation", GenerationRecord{uint64_t{1} << 55});
  const RunningReceiver receiver(receiver_options);
  ASSERT_EQ(Sender(sender_options).send_dataset(dataset).result, SendResult::kDelivered);

  sender_options.state_directory = directory / "new-state";
  dataset.version = "v2";
  EXPECT_EQ(Sender(sender_options).send_dataset(dataset).result, SendResult::kDelivered);
}

TEST_F(PublicApiTest, KilledHookRunsAgainAfterRestart) {
  const Path log_path = query.data_directory / "hook.log";
  const auto has_log = [&](const std::string& expected) {
    return wait_until([&] { return exists(log_path) && read_input_file(log_path) == expected; });
  };
  receiver_options.completion_command = R"(echo "$TREECAST_VERSION" >> "$TREECAST_DATA_DIR/hook.log"; kill $$)";
  {
    const RunningReceiver receiver(receiver_options);
    Sender(sender_options).send_dataset(dataset);
    EXPECT_TRUE(has_log("v1\n"));
  }
  const RunningReceiver receiver(receiver_options);
  EXPECT_TRUE(has_log("v1\nv1\n"));
}

TEST_F(PublicApiTest, StreamReaderGetsEachWriteBeforeTheEnd) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const Descriptor read_end(descriptors[0], "pipe");
  std::optional<Descriptor> write_end(std::in_place, descriptors[1], "pipe");
  const RunningReceiver receiver(receiver_options);
  Sender sender(sender_options);
  auto report = std::async(std::launch::async, [&] { return sender.send_stream({"updates", read_end.get()}); });
  StreamReader reader(query.data_directory, "updates");
  // read() has no timeout, so it is called only once the receiver holds the bytes.
  const auto has_unread_bytes = [&] {
    const ReceiverStatus status = get_receiver_status(query.data_directory);
    return !status.transfers.empty() && status.transfers.front().durable_offset > reader.get_offset();
  };

  for (const std::string_view line : {"first\n", "second\n"}) {
    ASSERT_EQ(write(write_end->get(), line.data(), line.size()), line.size());
    ASSERT_TRUE(wait_until(has_unread_bytes));
    EXPECT_EQ(as_text(reader.read()), line);
  }
  write_end.reset();
  ASSERT_EQ(report.get().result, SendResult::kDelivered);
  EXPECT_TRUE(reader.read().empty());

  const std::vector<StoredStream> streams = list_stored_streams(query.data_directory, "updates");
  ASSERT_THAT(streams, testing::ElementsAre(testing::FieldsAre(testing::_, 0, 13, true)));
  EXPECT_EQ(as_text(StreamReader(query.data_directory, "updates", 6, {streams[0].transfer_id}).read()), "second\n");
  EXPECT_THROW(StreamReader(query.data_directory, "updates", 0, {"unknown"}), UsageError);
}

TEST_F(PublicApiTest, DataDirectoryIsLocked) {
  const Receiver receiver(receiver_options);
  EXPECT_THAT([&] { const Receiver second(receiver_options); },
              testing::ThrowsMessage<UsageError>(HasSubstr("locked")));
}

TEST_F(PublicApiTest, InvalidSenderOptionIsNamedAndChangesNothing) {
  const std::map<std::string, std::function<void(SenderOptions&)>> changes{
      {"--stripes", [](SenderOptions& options) { options.stripe_count = 0; }},
      {"--mtu", [](SenderOptions& options) { options.mtu = 100; }},
      {"--dscp", [](SenderOptions& options) { options.dscp = 64; }},
      {"--max-rate", [](SenderOptions& options) { options.max_rate = 0; }},
      {"--site", [](SenderOptions& options) { options.site = "west"; }},
      {"--multicast", [](SenderOptions& options) { options.multicast_group = "127.0.0.1:7401"; }},
      {"--key", [&](SenderOptions& options) { options.key_file = receiver_options.key_file; }},
      {"--roster", [&](SenderOptions& options) { options.roster_file = directory; }},
      {"--report", [&](SenderOptions& options) { options.report_file = directory / "missing" / "report.json"; }}};
  for (const auto& [option_name, apply_change] : changes) {
    SenderOptions options = sender_options;
    apply_change(options);
    EXPECT_THAT([&] { Sender(options).send_dataset(dataset); },
                testing::ThrowsMessage<UsageError>(HasSubstr(option_name)));
  }
  EXPECT_FALSE(exists(sender_options.state_directory));
}

}  // namespace
}  // namespace treecast
