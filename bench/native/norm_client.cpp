/// Sends or receives one file with libnorm, at a fixed rate. Runs until it is killed.
///
/// Usage: norm_client receive NODE_ID OUTPUT_PATH
///        norm_client send INPUT_PATH RATE SEGMENT_BYTES BLOCK_SEGMENTS PARITY PROACTIVE_PARITY SOCKET_BYTES RTT
///        BACKOFF
/// A receiver prints "ready" when it has joined the group and "complete" when OUTPUT_PATH is whole.

#include <err.h>
#include <normApi.h>

#include <cstdio>
#include <filesystem>
#include <string>
#include <vector>

namespace {

constexpr const char* kGroup = "239.77.0.2";
constexpr UINT16 kPort = 6003;
constexpr NormNodeId kSenderId = 1;
constexpr UINT32 kParityBufferBytes = 64 << 20;
constexpr unsigned kReceiveSocketBytes = 4 << 20;

NormSessionHandle create_session(NormInstanceHandle instance, NormNodeId node_id) {
  const NormSessionHandle session = NormCreateSession(instance, kGroup, kPort, node_id);
  if (!NormSetMulticastInterface(session, "eth0")) errx(1, "cannot use interface eth0");
  return session;
}

void receive_file(NormInstanceHandle instance, NormNodeId node_id, const std::filesystem::path& output_path) {
  const NormSessionHandle session = create_session(instance, node_id);
  if (!NormSetCacheDirectory(instance, output_path.parent_path().c_str()) ||
      !NormStartReceiver(session, kParityBufferBytes)) {
    errx(1, "cannot start a receiver for %s", output_path.c_str());
  }
  NormSetRxSocketBuffer(session, kReceiveSocketBytes);
  std::puts("ready");
  for (NormEvent event; NormGetNextEvent(instance, &event);) {
    if (event.type == NORM_RX_OBJECT_ABORTED) errx(1, "the transfer was aborted");
    if (event.type != NORM_RX_OBJECT_COMPLETED) continue;
    if (!NormFileRename(event.object, output_path.c_str())) errx(1, "cannot create %s", output_path.c_str());
    std::puts("complete");
  }
}

void send_file(NormInstanceHandle instance, const std::vector<std::string>& arguments) {
  const auto get_count = [&](size_t index) { return static_cast<UINT16>(std::stoul(arguments[index])); };
  const NormSessionHandle session = create_session(instance, kSenderId);
  NormSetTxRate(session, std::stod(arguments[2]));
  NormSetGrttEstimate(session, std::stod(arguments[8]));
  NormSetGrttMax(session, std::stod(arguments[8]));  // Otherwise one late reply lengthens every repair timer.
  NormSetBackoffFactor(session, std::stod(arguments[9]));
  NormSetTxRobustFactor(session, -1);  // Repeat the end-of-file flush forever, so that no receiver misses it.
  if (!NormStartSender(session, NormGetRandomSessionId(), kParityBufferBytes, get_count(3), get_count(4),
                       get_count(5))) {
    errx(1, "cannot start the sender");
  }
  NormSetAutoParity(session, static_cast<unsigned char>(get_count(6)));
  NormSetTxSocketBuffer(session, static_cast<unsigned>(std::stoul(arguments[7])));
  if (NormFileEnqueue(session, arguments[1].c_str()) == NORM_OBJECT_INVALID) {
    errx(1, "cannot read %s", arguments[1].c_str());
  }
  for (NormEvent event; NormGetNextEvent(instance, &event);) {
  }
}

}  // namespace

int main(int argc, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.size() == 3 && arguments[0] == "receive") {
    receive_file(NormCreateInstance(), static_cast<NormNodeId>(std::stoul(arguments[1])), arguments[2]);
  } else if (arguments.size() == 10 && arguments[0] == "send") {
    send_file(NormCreateInstance(), arguments);
  } else {
    errx(2, "expected 'receive' with 2 arguments or 'send' with 9");
  }
}
