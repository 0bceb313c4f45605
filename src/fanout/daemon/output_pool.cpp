#include "fanout/daemon/output_pool.h"

#include <bit>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/address_hash.h"

namespace treecast {
namespace {

constexpr size_t kOutputsPerCall = 32;
/// Sending this many costs no more than waking the threads.
constexpr size_t kMaxInlineOutputCount = 16;
/// Per thread: a few hundred milliseconds of work.
constexpr size_t kMaxQueueLength = 32'768;

/// Per thread: 2 ms of work.
constexpr uint64_t kCongestedBacklogSize = 8 * kMiB;

uint64_t estimate_size(std::span<const Output> outputs) {
  uint64_t size = 0;
  for (const Output& output : outputs) size += uint64_t{output.batch->segment_size} * std::popcount(output.mask);
  return size;
}

/// The memory that an OutgoingBatch points to, besides the packets.
struct FrameStorage {
  Bytes header;
  std::vector<iovec> buffers;
};

OutgoingBatch frame_output(const Output& output, FrameStorage& storage) {
  const PacketBatch& batch = *output.batch;
  const bool has_header = output.framing == Output::Framing::kEnvelope;
  storage.buffers.clear();
  if (has_header) {
    encode_envelope(EndpointData{batch.route.scope, batch.route.group, batch.route.source, batch.segment_size},
                    storage.header);
    storage.buffers.push_back({storage.header.data(), storage.header.size()});
  }
  for (PacketMask mask = output.mask; mask != 0;) {
    const int first_index = std::countr_zero(mask);
    const int count = std::countr_one(mask >> first_index);
    const ByteView packets = batch.get_packets(first_index, count);
    storage.buffers.push_back({const_cast<uint8_t*>(packets.data()), packets.size()});
    mask &= ~make_prefix_mask(first_index + count);
  }
  return {{output.destination}, storage.buffers, has_header ? kMaxBatchSize : batch.segment_size};
}

void raise_maximum(std::atomic<uint64_t>& maximum, uint64_t value) {
  uint64_t previous = maximum;
  while (previous < value && !maximum.compare_exchange_weak(previous, value)) {
  }
}

}  // namespace

Output make_control_output(const Address& destination, const Envelope& envelope) {
  const auto batch = std::make_shared<PacketBatch>();
  encode_envelope(envelope, batch->packets);
  batch->segment_size = batch->packets.size();
  return {destination, batch, 1, Output::Framing::kDatagrams};
}

/// The queue of one sending thread.
class OutputPool::Shard {
 public:
  Shard(UdpSocket& socket, FanoutCounters& counters, bool has_thread)
      : socket_(socket), counters_(counters), has_thread_(has_thread) {
    if (has_thread) thread_ = std::jthread([this](const std::stop_token& token) { run_thread(token); });
  }

  void add_output(Output output) {
    staged_outputs_.push_back(std::move(output));
    if (staged_outputs_.size() == kOutputsPerCall) flush(/*prefers_thread=*/true);
  }

  void flush(bool prefers_thread) {
    if (staged_outputs_.empty()) return;
    if (has_thread_ && (prefers_thread || backlog_size_ > 0)) {
      enqueue_staged_outputs();
      condition_.notify_one();
    } else {
      backlog_size_ += estimate_size(staged_outputs_);
      send_outputs(staged_outputs_);
    }
    staged_outputs_.clear();
  }

  bool is_congested() const { return backlog_size_ > kCongestedBacklogSize; }

 private:
  void enqueue_staged_outputs() {
    const std::lock_guard lock(mutex_);
    if (queue_.empty()) oldest_enqueue_time_ = std::chrono::steady_clock::now();
    if (queue_.size() >= kMaxQueueLength) {
      counters_.overload_drops += staged_outputs_.size();
    } else {
      backlog_size_ += estimate_size(staged_outputs_);
      std::move(staged_outputs_.begin(), staged_outputs_.end(), std::back_inserter(queue_));
    }
  }

  void run_thread(const std::stop_token& token) {
    pthread_setname_np(pthread_self(), "fanout-send");
    std::vector<Output> outputs;
    std::unique_lock lock(mutex_);
    while (condition_.wait(lock, token, [this] { return !queue_.empty(); })) {
      outputs.swap(queue_);
      raise_maximum(counters_.max_send_delay_us, (std::chrono::steady_clock::now() - oldest_enqueue_time_) / 1us);
      lock.unlock();
      send_outputs(outputs);
      outputs.clear();
      lock.lock();
    }
  }

  void send_outputs(std::span<const Output> outputs) {
    while (!outputs.empty()) {
      const size_t count = std::min(outputs.size(), kOutputsPerCall);
      for (size_t index = 0; index < count; ++index) batches_[index] = frame_output(outputs[index], storage_[index]);
      const size_t sent_count = socket_.send_batches({batches_.data(), count});
      if (sent_count < count) counters_.overload_drops += count - sent_count;
      backlog_size_ -= estimate_size(outputs.first(count));
      outputs = outputs.subspan(count);
    }
  }

  UdpSocket& socket_;
  FanoutCounters& counters_;
  bool has_thread_;
  std::atomic<uint64_t> backlog_size_ = 0;
  std::vector<Output> staged_outputs_;
  std::array<FrameStorage, kOutputsPerCall> storage_;
  std::array<OutgoingBatch, kOutputsPerCall> batches_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<Output> queue_;
  TimePoint oldest_enqueue_time_;
  std::jthread thread_;
};

OutputPool::OutputPool(UdpSocket& socket, uint32_t thread_count, FanoutCounters& counters) {
  while (shards_.size() < std::max(thread_count, 1U)) {
    shards_.push_back(std::make_unique<Shard>(socket, counters, thread_count > 0));
  }
}

OutputPool::~OutputPool() = default;

void OutputPool::add_output(Output output) {
  Shard& shard = *shards_[AddressHash()(output.destination) % shards_.size()];
  shard.add_output(std::move(output));
  ++unflushed_count_;
}

void OutputPool::flush() {
  for (const auto& shard : shards_) shard->flush(unflushed_count_ > kMaxInlineOutputCount);
  unflushed_count_ = 0;
}

bool OutputPool::is_congested() const {
  return std::any_of(shards_.begin(), shards_.end(), [](const auto& shard) { return shard->is_congested(); });
}

}  // namespace treecast
