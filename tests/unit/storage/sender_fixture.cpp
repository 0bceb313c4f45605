#include "sender_fixture.h"

#include "storage/fs/file_operations.h"

namespace treecast::sender_test {

const Signer& get_signer() {
  static const Signer signer(SigningSeed{3});
  return signer;
}

void write_file(FileSystem& file_system, const Path& path, ByteView contents) {
  create_directories(file_system, path.parent_path());
  const auto file = file_system.open_file(path, OpenMode::kWrite);
  file->write(0, contents);
  file->resize(contents.size());
  file_system.sync_paths(std::array{path, path.parent_path()});
}

std::vector<FrameHeader> verify_log(ByteView log, TransferId transfer_id) {
  const Verifier verifier({get_signer().get_public_key()});
  std::vector<FrameHeader> headers;
  for (Offset offset = 0; offset < log.size(); offset = headers.back().get_log_end()) {
    const FrameHeader header = verify_frame_header(log.subspan(offset), transfer_id, offset, verifier).value();
    EXPECT_TRUE(verify_frame_payload(header, log.subspan(header.get_payload_offset(), header.get_payload_size())));
    EXPECT_EQ(header.content_offset, headers.empty() ? 0 : headers.back().get_content_end());
    headers.push_back(header);
  }
  return headers;
}

Bytes extract_section(ByteView log, FrameKind kind) {
  Bytes section;
  while (!log.empty()) {
    const FrameHeader header = decode_frame_header(log).value();
    const ByteView payload = log.subspan(header.get_header_size(), header.get_payload_size());
    if (header.kind == kind) section.insert(section.end(), payload.begin(), payload.end());
    log = log.subspan(header.get_header_size() + payload.size());
  }
  return section;
}

std::vector<Digest> list_file_digests(const DatasetSource& source) {
  std::vector<Digest> digests;
  for (size_t index = 0, count = source.get_manifest().count_files(); index < count; ++index) {
    if (const std::optional<Digest> digest = source.find_file_digest(index)) digests.push_back(*digest);
  }
  return digests;
}

SenderProcess::SenderProcess(FileSystem& file_system, TransferKind kind, uint64_t seed)
    : executors(seed), store(file_system, "/state", kind, "genome") {}

TransferRequest SenderProcess::build_request() {
  static TransferId last_transfer_id = 0;
  return {executors.get_executors(), get_signer(), ++last_transfer_id, {1024, 128}};
}

template <typename Source>
Source& SenderProcess::adopt_transfer(SenderTransfer<Source> transfer) {
  Source& result = *transfer.source;
  identity = transfer.identity;
  is_resumed = transfer.is_resumed;
  source = std::move(transfer.source);
  journal = std::move(transfer.journal);
  return result;
}

DatasetSource& SenderProcess::open_dataset(std::optional<std::string> version, const Path& path) {
  const DatasetRequest dataset{.source_path = path,
                               .version = std::move(version),
                               .default_version = "today",
                               .allows_shrink = true,
                               .omits_file_digests = omits_file_digests};
  DatasetSource& result = adopt_transfer(open_dataset_transfer(store, build_request(), dataset));
  result.start_production(store.get_transfer()->list_base_ids());
  return result;
}

StreamSource& SenderProcess::open_stream(std::optional<uint64_t> input_offset, uint64_t buffer_size) {
  stream_ = &adopt_transfer(open_stream_transfer(store, build_request(), {buffer_size, input_offset}));
  return *stream_;
}

bool SenderProcess::run_step() {
  now += 1ms;
  if (stream_) stream_->poll(now);
  return executors.run_step();
}

void SenderProcess::run_until_idle() {
  while (true) {
    if (run_step()) continue;
    const TimePoint deadline = stream_ ? stream_->poll(now) : kInfiniteFuture;
    if (deadline == kInfiniteFuture) return;
    now = deadline;
  }
}

size_t SenderProcess::feed(ByteView input) {
  size_t total_size = 0;
  while (const size_t size =
             stream_->append(input.subspan(total_size, std::min<size_t>(500, input.size() - total_size)))) {
    total_size += size;
    run_until_idle();
  }
  return total_size;
}

Bytes SenderProcess::read(Range range) {
  constexpr uint64_t kRunSize = 700;
  Bytes bytes(range.size());
  for (Offset offset = range.begin; offset < range.end; offset += kRunSize) {
    const Range run = range.intersect({offset, offset + kRunSize});
    EXPECT_TRUE(source->get_available().contains(run));
    while (!source->prefetch(run)) {
      if (get_status().error) return {};
      run_step();
    }
    source->read(offset, MutableByteView(bytes).subspan(offset - range.begin, run.size()));
  }
  return bytes;
}

Bytes SenderProcess::read_log() {
  source->set_read_ahead_end(kMaxOffset);
  run_until_idle();
  return read({0, get_status().produced_end});
}

ReceiverProcess::ReceiverProcess(FileSystem& file_system, SenderProcess& sender, uint64_t spool_size)
    : store(file_system, executors.get_executors(), Verifier({get_signer().get_public_key()}),
            {.data_directory = "/data", .stream_spool_size = spool_size}),
      replica(store.open_replica(Signed<Announcement>::create(
          {.transfer = sender.identity, .generation = sender.identity.id, .phase = TransferPhase::kConcluded},
          get_signer()))),
      sender_(sender) {
  run_until_idle();
}

void ReceiverProcess::run_until_idle() {
  for (int idle_turn_count = 0; idle_turn_count < 10; now_ += 20ms) {
    store.poll(now_);
    // A full spool retries for ever, so the idle turns need not be consecutive.
    if (executors.run_step()) continue;
    ++idle_turn_count;
    now_ += 1s;
  }
}

uint64_t ReceiverProcess::fetch_missing() {
  for (const Range range : sender_.source->get_reusable().get_ranges()) replica->skip(range);
  uint64_t byte_count = 0;
  for (Range gap; !(gap = replica->get_received().find_first_gap({0, sender_.get_status().produced_end})).empty();) {
    gap.end = std::min(gap.end, gap.begin + 1000);
    byte_count += replica->write(gap, sender_.read(gap));
    run_until_idle();
    if (replica->get_status().failure) break;
  }
  return byte_count;
}

}  // namespace treecast::sender_test
