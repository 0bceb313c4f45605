// One node of a chain that pulls records over TcpConnector, without hashing or storing them. tcp_relay.sh runs it.
//
//   tcp_relay LISTEN_IP UPSTREAM_IP|- CONNECTION_COUNT RECORD_SIZE RECORD_COUNT HAS_CHILD

#include <fmt/format.h>
#include <sys/resource.h>

#include "net/tcp/tcp_connector.h"

namespace treecast {
namespace {

constexpr uint16_t kPort = 7400;
constexpr uint64_t kWindowSize = 32 * kMiB;

/// Record n travels on link n modulo the number of links.
struct Link {
  std::unique_ptr<Connection> upstream;
  std::unique_ptr<Connection> downstream;
  std::deque<Record> held_records;
  uint64_t requested_count = 0;
  uint64_t received_count = 0;
  uint64_t credit_count = 0;
  uint64_t sent_count = 0;
};

class Relay {
 public:
  explicit Relay(const std::vector<std::string>& arguments)
      : connector_(loop_, {Address::parse_ip(arguments.at(0), kPort).value(), [this]() -> const auto& { return keys_;
}, [this](TransferId, const Address&) { return keys_[0]; }
}  // namespace
),
        upstream_address_(Address::parse_ip(arguments.at(1), kPort)),
        links_(std::stoul(arguments.at(2))),
        record_size_(std::stoul(arguments.at(3))),
        link_record_count_(std::stoul(arguments.at(4)) / links_.size()),
        has_child_(arguments.at(5) == "1"),
        source_(allocate_buffer(upstream_address_ ? 0 : kWindowSize)) {
  std::ranges::fill(source_.bytes, 1);
}

void run() {
  while (true) {
    size_t finished_count = 0;
    for (Link& link : links_) finished_count += poll_link(link);
    if (finished_count == links_.size()) return print_usage();
    loop_.run_once(connector_.flush(TimePoint::clock::now()));
  }
}

private:
/// Returns true once the link has finished.
bool poll_link(Link& link) {
  if (has_child_ && !link.downstream) link.downstream = listener_->accept_connection();
  if (has_child_ && !link.downstream) return false;
  if (!start_time_) start_measurement();
  if (upstream_address_) pull_records(link);
  if (!has_child_) return link.received_count == link_record_count_;
  serve_records(link);
  return link.downstream->get_state() == ConnectionState::kClosed;
}

void pull_records(Link& link) {
  if (!link.upstream) link.upstream = connector_.open_connection(*upstream_address_, {});
  if (link.upstream->get_state() == ConnectionState::kClosed) throw std::runtime_error("the upstream node has closed");
  while (std::optional<Record> record = link.upstream->receive_record()) {
    ++link.received_count;
    if (has_child_) link.held_records.push_back(std::move(*record));
  }
  const uint64_t consumed_count = has_child_ ? link.sent_count : link.received_count;
  const uint64_t window_end = consumed_count + kWindowSize / record_size_ / links_.size();
  for (; link.requested_count < std::min(window_end, link_record_count_); ++link.requested_count) {
    link.upstream->send_record({Bytes(32)});
  }
}

void serve_records(Link& link) {
  while (link.downstream->receive_record()) ++link.credit_count;
  for (; link.sent_count < link.credit_count && link.downstream->is_writable(); ++link.sent_count) {
    if (!upstream_address_) {
      const uint64_t offset = source_count_++ % (kWindowSize / record_size_) * record_size_;
      link.held_records.emplace_back(Record{Bytes(32)}).payload.append(source_.share({offset, offset + record_size_}));
    }
    if (link.held_records.empty()) break;
    link.downstream->send_record(std::move(link.held_records.front()));
    link.held_records.pop_front();
  }
  if (upstream_address_) pull_records(link);
}

static double get_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return to_seconds(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

void start_measurement() {
  start_time_ = TimePoint::clock::now();
  start_cpu_seconds_ = get_cpu_seconds();
}

void print_usage() const {
  const double gigabytes = static_cast<double>(link_record_count_ * links_.size() * record_size_) / 1e9;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{:.3f} Gbit/s, {:.2f} CPU s/GB, {:.1f} wake-ups/MB\n",
             8 * gigabytes / to_seconds(TimePoint::clock::now() - start_time_.value()),
             (get_cpu_seconds() - start_cpu_seconds_) / gigabytes,
             static_cast<double>(usage.ru_nvcsw) / gigabytes / 1000);
}

EventLoop loop_;
std::vector<ClusterKey> keys_{ClusterKey{}};
TcpConnector connector_;
std::unique_ptr<Listener> listener_ = connector_.open_listener({});
std::optional<Address> upstream_address_;
std::vector<Link> links_;
uint64_t record_size_;
uint64_t link_record_count_;
bool has_child_;
Buffer source_;
uint64_t source_count_ = 0;
std::optional<TimePoint> start_time_;
double start_cpu_seconds_ = 0;
};  // namespace treecast

}  // namespace
}  // namespace treecast

int main(int argument_count, char** arguments) { treecast::Relay({arguments + 1, arguments + argument_count}).run(); }
