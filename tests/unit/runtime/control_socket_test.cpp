#include <gmock/gmock.h>
#include <sys/resource.h>

#include <future>

#include "runtime/control/control_client.h"
#include "runtime/control/control_server.h"
#include "temporary_directory.h"
#include "treecast/error.h"

namespace treecast {
namespace {

class ControlSocketTest : public TemporaryDirectoryTest {
 public:
  ControlSocketTest() {
    create_directory(socket_directory);
    const auto send_reply = [this](const ControlRequest&, const ControlResponder& respond) { respond(reply); };
    server.emplace(loop, socket_directory, 0600, std::map<std::string, ControlHandler>{{"status", send_reply}});
  }

  std::optional<std::string> run_query(const ControlRequest& request) {
    auto result = std::async(std::launch::async, query_control_socket, socket_directory, request, timeval{.tv_sec = 2});
    while (result.wait_for(0s) != std::future_status::ready) {
      const TimePoint now = TimePoint::clock::now();
      loop.run_once(std::min(server->poll(now), now + 1ms));
    }
    return result.get();
  }

  Path socket_directory = directory / std::string(200, 'd');  ///< Longer than sun_path.
  std::string reply = "{}";
  EventLoop loop;
  std::optional<ControlServer> server;
};

TEST_F(ControlSocketTest, DeliversReplyLargerThanTheSocketBuffer) {
  reply.assign(3 * kMiB, 'x');
  EXPECT_TRUE(run_query({"status"}) == reply + "\n");
}

TEST_F(ControlSocketTest, RefusesUnknownCommand) {
  EXPECT_THAT([&] { check_control_reply(run_query({"restart"}).value()); },
              testing::ThrowsMessage<Error>("unknown command 'restart'"));
}

TEST_F(ControlSocketTest, IdleClientsDoNotBlockOthers) {
  const ControlAddress address(socket_directory);
  std::deque<Descriptor> clients;
  for (int index = 0; index < 200; ++index) {
    clients.emplace_back(socket(AF_UNIX, SOCK_STREAM, 0), "socket");
    ASSERT_EQ(connect(clients.back().get(), address.get_socket_address(), sizeof(sockaddr_un)), 0);
    loop.run_once(kInfinitePast);
  }
  EXPECT_EQ(run_query({"status"}), "{}\n");
}

TEST_F(ControlSocketTest, LoopSleepsWhileNoDescriptorIsFree) {
  // UndefinedBehaviorSanitizer needs a pipe when it first checks a type.
  ASSERT_EQ(run_query({"status"}), "{}\n");
  const ControlAddress address(socket_directory);
  const Descriptor client(socket(AF_UNIX, SOCK_STREAM, 0), "socket");
  ASSERT_EQ(connect(client.get(), address.get_socket_address(), sizeof(sockaddr_un)), 0);
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit zero_limit{0, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &zero_limit), 0);
  int turn_count = 0;
  for (const TimePoint end = TimePoint::clock::now() + 50ms; TimePoint::clock::now() < end; ++turn_count) {
    loop.run_once(std::min(server->poll(TimePoint::clock::now()), end));
  }
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_LT(turn_count, 10);
  EXPECT_EQ(run_query({"status"}), "{}\n");
}

TEST_F(ControlSocketTest, AppliesModeAndRemovesSocket) {
  EXPECT_EQ(get_posix_file_system().get_status(socket_directory / "control.sock").value().mode, 0600);
  server.reset();
  EXPECT_TRUE(is_empty(socket_directory));
  EXPECT_EQ(query_control_socket(socket_directory, {"status"}), std::nullopt);
  EXPECT_EQ(query_control_socket(directory / "missing", {"status"}), std::nullopt);
}

}  // namespace
}  // namespace treecast
