#include "replica_fixture.h"

#include <set>

#include "storage/fs/file_operations.h"
#include "storage/fs/pieces.h"
#include "storage/log/trailer.h"

namespace treecast::replica_test {
namespace {

constexpr size_t kChunksPerFrame = 4;

const Signer& get_signer() {
  static const Signer signer(std::array<uint8_t, 32>{7});
  return signer;
}

void append_chunks(uint64_t size, uint32_t chunk_size, std::vector<Chunk>& chunks) {
  for (; size > 0; size -= chunks.back().size)
    chunks.push_back({static_cast<uint32_t>(std::min<uint64_t>(size, chunk_size))});
}

void expect_entry(FileSystem& file_system, const Path& root, const ManifestEntry& entry, ByteView content) {
  SCOPED_TRACE(entry.path);
  const std::optional<FileStatus> status = file_system.get_status(root / entry.path);
  ASSERT_TRUE(status);
  EXPECT_EQ(status->modification_time_ns, entry.modification_time_ns);
  if (entry.type == EntryType::kSymlink) {
    EXPECT_EQ(file_system.read_symlink(root / entry.path), entry.link_target);
    return;
  }
  EXPECT_EQ(status->mode, entry.mode & 0555U);
  if (entry.type == EntryType::kFile) {
    EXPECT_TRUE(as_text(*read_file(file_system, root / entry.path)) ==
                as_text(content.subspan(entry.content_offset, entry.size)));
  }
}

}  // namespace

Bytes generate_bytes(size_t size, uint64_t seed) {
  Bytes bytes(size);
  std::generate(bytes.begin(), bytes.end(), std::mt19937_64(seed));
  return bytes;
}

Dataset& Dataset::add_file(const std::string& path, const Bytes& bytes, uint16_t mode) {
  add_entry({.path = path, .mode = mode, .size = bytes.size()});
  content.insert(content.end(), bytes.begin(), bytes.end());
  return *this;
}

Dataset& Dataset::add_directory(const std::string& path, uint16_t mode) {
  return add_entry({.path = path, .type = EntryType::kDirectory, .mode = mode});
}

Dataset& Dataset::add_symlink(const std::string& path, const std::string& target) {
  return add_entry({.path = path, .type = EntryType::kSymlink, .mode = 0777, .link_target = target});
}

Dataset& Dataset::add_entry(ManifestEntry entry) {
  entry.content_offset = content.size();
  entry.modification_time_ns = 1'600'000'000'123'456'789 + static_cast<int64_t>(manifest.entries.size());
  manifest.entries.push_back(std::move(entry));
  return *this;
}

Dataset build_sample_dataset(uint64_t seed) {
  Dataset dataset;
  dataset.add_file("empty", {})
      .add_file("genome.fa", generate_bytes(10'000, seed), 0444)
      .add_directory("index", 0555)
      .add_file("index/a b.idx", generate_bytes(1, seed + 100))
      .add_file("index/build.sh", generate_bytes(1'700, seed + 200), 0755)
      .add_symlink("index/link", "../genome.fa")
      .add_directory("unused");
  for (ManifestEntry& entry : dataset.manifest.entries) entry.modification_time_ns += static_cast<int64_t>(1000 * seed);
  return dataset;
}

Transfer::Transfer(Dataset source, TransferId id, const std::string& version, uint32_t chunk_size)
    : dataset(std::move(source)), identity{.id = id, .name = "genome", .version = version} {
  const auto append_section = [&](FrameKind kind, const Bytes& payload) {
    std::vector<Chunk> chunks;
    append_chunks(payload.size(), chunk_size / 10, chunks);
    append_frames(kind, payload, chunks);
  };
  append_section(FrameKind::kManifest, encode_manifest(dataset.manifest));
  std::vector<Chunk> chunks;
  for (const ManifestEntry& entry : dataset.manifest.entries) append_chunks(entry.size, chunk_size, chunks);
  append_frames(FrameKind::kContent, dataset.content, chunks);
  append_section(FrameKind::kTrailer, encode(Trailer{checksum, std::vector<Digest>(dataset.manifest.count_files())}));
}

void Transfer::append_frames(FrameKind kind, ByteView payload, std::vector<Chunk> chunks) {
  hash_chunks(payload, chunks);
  for (size_t first = 0; first < chunks.size(); first += kChunksPerFrame) {
    const size_t last = std::min(first + kChunksPerFrame, chunks.size());
    const FrameHeader header{.kind = kind,
                             .is_section_end = kind != FrameKind::kContent && last == chunks.size(),
                             .log_offset = log.size(),
                             .content_offset = content_ranges.count_values(),
                             .chunks = {chunks.begin() + first, chunks.begin() + last}};
    append_pieces(
        Pieces{sign_frame_header(header, identity.id, get_signer()), payload.first(header.get_payload_size())}, log);
    payload = payload.subspan(header.get_payload_size());
    checksum = extend_checksum(checksum, header);
    if (kind == FrameKind::kContent) content_ranges.insert({header.get_payload_offset(), log.size()});
  }
}

Signed<Announcement> Transfer::sign_announcement(TransferPhase phase) const {
  const LabelBinding binding{.state = binding_state, .generation = identity.id, .checksum = checksum};
  return Signed<Announcement>::create({.transfer = identity,
                                       .generation = identity.id,
                                       .phase = phase,
                                       .binding = Signed<LabelBinding>::create(binding, get_signer())},
                                      get_signer());
}

void ShuffledExecutors::Queue::submit(std::function<void()> work, std::function<void()> completion) {
  pending_work.push_back([this, run = std::move(work), complete = std::move(completion)]() mutable {
    run();
    pending_completions.push_back(std::move(complete));
  });
}

bool ShuffledExecutors::run_step() {
  std::vector<std::deque<std::function<void()>>*> candidates;
  for (Queue& queue : queues_) {
    if (!queue.pending_work.empty()) candidates.push_back(&queue.pending_work);
    if (!queue.pending_completions.empty()) candidates.push_back(&queue.pending_completions);
  }
  if (candidates.empty()) return false;
  auto& functions = *candidates[random_() % candidates.size()];
  const std::function<void()> function = std::move(functions.front());
  functions.pop_front();
  function();
  return true;
}

Process::Process(FileSystem& file_system, uint64_t seed, const Path& data_directory)
    : random_(seed),
      executors_(seed),
      store_(file_system, executors_.get_executors(), Verifier({get_signer().get_public_key()}),
             {.data_directory = data_directory}) {}

void Process::open_transfer(const Transfer& transfer) {
  transfer_ = &transfer;
  replica_.reset();
  replica_ = store_.open_replica(transfer.sign_announcement());
  while (!get_status().is_open && run_step()) continue;
}

bool Process::run_step() {
  store_.poll(now_);
  if (!executors_.run_step()) return false;
  if (step_observer) step_observer();
  return true;
}

void Process::run_jobs() {
  while (run_step()) continue;
}

void Process::run_until_idle() {
  run_jobs();
  now_ += 1s;
  run_jobs();
}

void Process::deliver(Range range) {
  delivered_size_ += replica_->write(range, ByteView(transfer_->log).subspan(range.begin, range.size()));
}

void Process::deliver_packets(Range gap, const RangeSet& skipped) {
  const uint64_t packet_size = 300 + transfer_->log.size() / 100;
  std::vector<Range> packets;
  for (Offset offset = gap.begin; offset < gap.end; offset += packet_size) {
    packets.push_back(gap.intersect({offset, offset + packet_size}));
    std::swap(packets.back(), packets[packets.size() - 1 - random_() % std::min<size_t>(packets.size(), 3)]);
  }
  for (const Range packet : packets) {
    for (const Range range : skipped.get_ranges()) {
      if (!range.intersect(packet).empty()) replica_->skip(range.intersect(packet));
    }
    deliver(packet);
    now_ += 15ms;
    for (uint64_t count = random_() % 8; count > 0; --count) run_step();
  }
}

uint64_t Process::fetch_missing(const RangeSet& skipped) {
  delivered_size_ = 0;
  for (int round = 0; round < 100 && !get_status().published_digest && !get_status().failure; ++round) {
    RangeSet missing{transfer_->get_range()};
    missing.erase_all(replica_->get_received());
    for (const Range gap : missing.get_ranges()) deliver_packets(gap, skipped);
    run_until_idle();
  }
  return delivered_size_;
}

uint64_t Process::receive(const Transfer& transfer, const RangeSet& skipped) {
  open_transfer(transfer);
  return fetch_missing(skipped);
}

void Process::receive_live_range(Range range, const RangeSet& skipped) {
  deliver({0, transfer_->get_frame_begin(1)});
  run_until_idle();
  replica_->set_live_cursor(range.begin);
  deliver_packets(range, skipped);
  run_until_idle();
}

Bytes Process::read(Range range) {
  EXPECT_TRUE(replica_->get_available().contains(range));
  while (!replica_->prefetch(range) && replica_->get_available().contains(range)) run_step();
  Bytes bytes(range.size());
  if (replica_->get_available().contains(range)) replica_->read(range.begin, bytes);
  return bytes;
}

void expect_published(FileSystem& file_system, const Transfer& transfer, const Path& data_directory) {
  const auto version = Catalog(file_system, data_directory).find_usable_version("genome", transfer.identity.version);
  ASSERT_TRUE(version);
  EXPECT_EQ(version->record.checksum, transfer.checksum);
  for (const ManifestEntry& entry : transfer.dataset.manifest.entries) {
    expect_entry(file_system, version->directory, entry, transfer.dataset.content);
  }
  EXPECT_EQ(find_damaged_paths(file_system, transfer.identity.version, data_directory), std::vector<std::string>{});
}

std::vector<std::string> find_damaged_paths(FileSystem& file_system, const std::string& label,
                                            const Path& data_directory) {
  const VersionChecker checker(file_system, data_directory,
                               Catalog(file_system, data_directory).find_version("genome", label).value());
  std::set<std::string> paths;
  for (const Damage& damage : checker.check_structure()) paths.insert(damage.path);
  for (size_t index = 0; index < checker.get_piece_count(); ++index) {
    for (const Damage& damage : checker.check_piece(index)) paths.insert(damage.path);
  }
  return {paths.begin(), paths.end()};
}

}  // namespace treecast::replica_test
