#include "runtime/doctor/disk_measurement.h"

#include "crypto/random.h"
#include "storage/fs/mapped_memory.h"
#include "treecast/error.h"
#include "wire/summary.h"

namespace treecast {
namespace {

constexpr uint64_t kWriteSize = 4 * kMiB;
constexpr uint64_t kMaxFileSize = 32 * kMiB;
constexpr Duration kMaxWriteDuration = 500ms;

Rate measure_write_rate(FileSystem& file_system, const Path& path) {
  const MappedMemory buffer(kWriteSize);
  const MappedMemory aligned_buffer(kWriteSize);
  fill_random(buffer.get_bytes());  // A compressing file system would not store zeros.
  const std::array<ByteView, 1> pieces{buffer.get_bytes()};
  const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kWrite);
  file_system.remove(path);

  const TimePoint start_time = TimePoint::clock::now();
  uint64_t size = 0;
  do {
    file->write_uncached(size, pieces, aligned_buffer.get_bytes());
    size += kWriteSize;
  } while (size < kMaxFileSize && TimePoint::clock::now() - start_time < kMaxWriteDuration);
  file->sync();
  return Rate::from_bytes(size, TimePoint::clock::now() - start_time);
}

}  // namespace

DiskMeasurement measure_disk(FileSystem& file_system, const Path& directory, bool tests_writes) {
  DiskMeasurement measurement;
  try {
    measurement.free_size = file_system.get_free_space(directory);
    if (tests_writes && measurement.free_size >= 4 * kMaxFileSize) {
      measurement.write_rate = measure_write_rate(file_system, directory / "doctor.tmp");
    }
  } catch (const Error& error) {
    const std::string_view message = error.what();  // The cause is at its end.
    measurement.error = message.substr(message.size() - std::min(message.size(), kMaxDetailSize));
  }
  return measurement;
}

}  // namespace treecast
