/// Sends full-size UDP packets to DESTINATIONs in rotation, at RATE bit/s, and counts arrivals.
///
/// Usage: udp_load START_UNIX_SECONDS DURATION_SECONDS BATCH_PACKETS RATE GROUP [DESTINATION...]
/// Prints the received rate in bit/s, Ethernet headers included. BATCH_PACKETS above 1 uses segmentation offload.

#include <arpa/inet.h>
#include <err.h>
#include <netinet/udp.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

namespace {

constexpr uint16_t kPort = 9000;
constexpr int kPayloadBytes = 1472;
constexpr int kFrameBytes = 1514;
constexpr int kSocketBufferBytes = 4 << 20;
constexpr double kWarmupSeconds = 0.5;

std::atomic<long> received_packet_count;

template <typename Value>
void set_option(int descriptor, int level, int option, const Value& value) {
  if (setsockopt(descriptor, level, option, &value, sizeof value) < 0) err(1, "cannot set socket option %d", option);
}

sockaddr_in make_address(const char* host) { return {AF_INET, htons(kPort), {inet_addr(host)}, {}}; }

void sleep_until(double unix_seconds) {
  std::this_thread::sleep_until(std::chrono::system_clock::time_point{} + std::chrono::duration<double>(unix_seconds));
}

void receive_packets(const char* group) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  const sockaddr_in local = make_address("0.0.0.0");
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&local), sizeof local) < 0)
    err(1, "cannot bind port %d", kPort);
  set_option(descriptor, SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  set_option(descriptor, IPPROTO_IP, IP_ADD_MEMBERSHIP, ip_mreq{make_address(group).sin_addr, {}});
  for (char buffer[kPayloadBytes]; recv(descriptor, buffer, sizeof buffer, 0) >= 0;) ++received_packet_count;
}

void send_packets(const std::vector<char*>& destinations, size_t batch_packets, double rate) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  set_option(descriptor, SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_LOOP, 0);
  set_option(descriptor, SOL_UDP, UDP_SEGMENT, kPayloadBytes);
  const std::vector<char> batch(batch_packets * kPayloadBytes);
  const std::chrono::nanoseconds interval{
      static_cast<long>(8e9 * kFrameBytes * static_cast<double>(batch_packets) / rate)};
  auto deadline = std::chrono::steady_clock::now();
  for (size_t index = 0;; index = (index + 1) % destinations.size()) {
    std::this_thread::sleep_until(deadline += interval);
    const sockaddr_in address = make_address(destinations[index]);
    if (sendto(descriptor, batch.data(), batch.size(), 0, reinterpret_cast<const sockaddr*>(&address), sizeof address) <
        0) {
      err(1, "cannot send to %s", destinations[index]);
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 6)
    errx(2, "usage: udp_load START_UNIX_SECONDS DURATION_SECONDS BATCH_PACKETS RATE GROUP [DESTINATION...]");
  const double start = std::atof(argv[1]);
  const double duration = std::atof(argv[2]);
  std::thread(receive_packets, argv[5]).detach();
  sleep_until(start);
  if (argc > 6)
    std::thread(send_packets, std::vector<char*>(argv + 6, argv + argc), std::atoi(argv[3]), std::atof(argv[4]))
        .detach();
  sleep_until(start + kWarmupSeconds);
  const auto first_time = std::chrono::steady_clock::now();
  const long first_count = received_packet_count;
  sleep_until(start + kWarmupSeconds + duration);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - first_time;
  std::printf("%.0f\n", static_cast<double>(received_packet_count - first_count) * kFrameBytes * 8 / elapsed.count());
  std::fflush(stdout);
  sleep_until(start + 2 * kWarmupSeconds + duration);  // The other hosts may still be counting.
  std::_Exit(0);
}
