#include "storage/fs/posix_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <chrono>

#include "base/blocking_scope.h"
#include "base/buffer_pool.h"
#include "base/non_temporal_copy.h"
#include "storage/fs/directory_cache.h"
#include "storage/fs/holes.h"
#include "storage/fs/io_error.h"
#include "storage/fs/pieces.h"
#include "storage/fs/pinned_pages.h"
#include "storage/fs/shared_extents.h"

namespace treecast {
namespace {

constexpr uint64_t kDirectAlignment = 4 * kKiB;
/// One huge page. A device takes few segments per request, so small pages would split a read into many requests.
constexpr uint64_t kDirectReadSize = kHugePageSize;
/// A direct write waits for the device, so smaller writes with partial pages go through the page cache.
constexpr uint64_t kMinDirectSize = 256 * kKiB;
constexpr int64_t kMaxTimeSeconds = kUnrepresentableTimeNs / std::nano::den;

int64_t convert_to_nanoseconds(const timespec& time) {
  const bool is_representable = time.tv_sec > -kMaxTimeSeconds && time.tv_sec < kMaxTimeSeconds;
  return is_representable ? time.tv_sec * std::nano::den + time.tv_nsec : kUnrepresentableTimeNs;
}

/// O_NONBLOCK keeps open() from waiting if a FIFO has replaced the file. It also makes open() fail while the kernel
/// recalls a lease, such as an NFS server's delegation, so that case is repeated as a blocking call.
int open_descriptor(const Path& path, int flags, mode_t creation_mode) {
  const auto [directory, name] = DirectoryCache::locate_path(path.native());
  const int all_flags = flags | O_CLOEXEC | O_NONBLOCK;
  const int descriptor =
      directory == AT_FDCWD ? open(name, all_flags, creation_mode) : openat(directory, name, all_flags, creation_mode);
  if (descriptor >= 0 || errno != EWOULDBLOCK) return descriptor;
  return TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, creation_mode));
}

bool has_direct_alignment(int descriptor) {
  struct statx status {};
  return statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) == 0 && status.stx_dio_offset_align != 0 &&
         status.stx_dio_offset_align <= kDirectAlignment;
}

FileType convert_type(mode_t mode) {
  if (S_ISREG(mode)) return FileType::kRegular;
  if (S_ISDIR(mode)) return FileType::kDirectory;
  return S_ISLNK(mode) ? FileType::kSymlink : FileType::kOther;
}

}  // namespace

FileStatus convert_status(const struct stat& status) {
  return {.type = convert_type(status.st_mode),
          .size = static_cast<uint64_t>(status.st_size),
          .mode = status.st_mode & ALLPERMS,
          .modification_time_ns = convert_to_nanoseconds(status.st_mtim),
          .change_time_ns = convert_to_nanoseconds(status.st_ctim),
          .inode = status.st_ino,
          .group_id = status.st_gid,
          .link_count = static_cast<uint32_t>(status.st_nlink),
          .owner_id = status.st_uid};
}

std::array<timespec, 2> build_file_times(int64_t modification_time_ns) {
  const std::chrono::nanoseconds time(modification_time_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {{{0, UTIME_OMIT}, {seconds.count(), (time - seconds).count()}}};
}

void check_stored_time(const Path& path, const FileStatus& status, int64_t time_ns) {
  // Some file systems round times to seconds.
  if (std::abs(status.modification_time_ns / std::nano::den - time_ns / std::nano::den) <= 1) return;
  throw_io_error(fmt::format("store the modification time {} s of", time_ns / std::nano::den), path, ERANGE);
}

PosixFile::PosixFile(Path path, int flags, mode_t creation_mode)
    : path_(std::move(path)),
      descriptor_(check_io_result(open_descriptor(path_, flags, creation_mode), "open", path_)),
      is_read_only_((flags & O_ACCMODE) == O_RDONLY) {}

PosixFile::~PosixFile() {
  close(descriptor_);
  if (direct_descriptor_ >= 0) close(direct_descriptor_);
}

FileStatus PosixFile::get_status() {
  struct stat status {};
  check_io_result(fstat(descriptor_, &status), "stat", path_);
  return convert_status(status);
}

// ext4 with data=journal, and Btrfs for compressed or inline extents, accept O_DIRECT and then use the page cache.
// statx() reports an alignment only for a file with true direct I/O, since Linux 6.1. XFS never falls back for reads.
void PosixFile::bypass_cache_for_reads() {
  const uint32_t type = get_file_system_type();
  if (type == TMPFS_MAGIC) return;
  reads_directly_ = fcntl(descriptor_, F_SETFL, O_DIRECT) == 0;
  evicts_before_reads_ = !reads_directly_ || (type != XFS_SUPER_MAGIC && !has_direct_alignment(descriptor_));
}

// A smaller file was written through the page cache, and is probably still there.
void PosixFile::prefer_direct_reads() {
  reads_directly_ = get_status().size >= kMinDirectSize && has_direct_alignment(descriptor_) &&
                    fcntl(descriptor_, F_SETFL, O_DIRECT) == 0;
}

void PosixFile::evict_range(uint64_t offset, uint64_t size) const {
  // The kernel keeps a folio that is dirty or lies only partly in the range.
  const uint64_t begin = offset - offset % kHugePageSize;
  sync_file_range(descriptor_, begin, size + 2 * kHugePageSize, kWriteAndWaitFlags);
  posix_fadvise(descriptor_, begin, size + 2 * kHugePageSize, POSIX_FADV_DONTNEED);
  posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);  // The next read would evict the read-ahead.
}

std::optional<size_t> PosixFile::read_direct(uint64_t offset, MutableByteView output) {
  const bool is_small = output.size() + 2 * kDirectAlignment <= kMinPooledBufferSize;
  const Buffer aligned_buffer = allocate_buffer(is_small ? kMinPooledBufferSize : kDirectReadSize);
  size_t total = 0;
  while (total < output.size()) {
    const size_t skipped_size = (offset + total) % kDirectAlignment;
    const size_t end = std::min<size_t>(skipped_size + output.size() - total, kDirectReadSize);
    const MutableByteView buffer = aligned_buffer.bytes.first(end + -end % kDirectAlignment);
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(descriptor_, buffer.data(), buffer.size(), offset + total - skipped_size));
    if (count < 0 && errno == EINVAL) return std::nullopt;
    const Range range{skipped_size, std::min<size_t>(end, check_io_result(count, "read", path_))};
    std::copy_n(&buffer[range.begin], range.size(), &output[total]);
    total += range.size();
    // A short count need not be the end of the file: Btrfs can stop before a bad block, and fail only the next read.
    if (range.empty()) break;
  }
  return total;
}

size_t PosixFile::read(uint64_t offset, MutableByteView output) {
  // What this object has written is in the page cache.
  std::optional<BlockingScope> scope;
  if (is_read_only_) scope.emplace();
  if (evicts_before_reads_) evict_range(offset, output.size());
  if (reads_directly_) {
    if (const std::optional<size_t> count = read_direct(offset, output)) return *count;
    check_io_result(fcntl(descriptor_, F_SETFL, 0), "end direct I/O on", path_);
    evicts_before_reads_ = true;
    reads_directly_ = false;
    evict_range(offset, output.size());
  }
  size_t total = 0;
  while (total < output.size()) {
    const ssize_t count = TEMP_FAILURE_RETRY(pread(descriptor_, &output[total], output.size() - total, offset + total));
    if (check_io_result(count, "read", path_) == 0) break;
    total += count;
  }
  return total;
}

void PosixFile::write(uint64_t offset, ByteView bytes) {
  for (size_t total = 0; total < bytes.size();) {
    const ssize_t count = TEMP_FAILURE_RETRY(pwrite(descriptor_, &bytes[total], bytes.size() - total, offset + total));
    total += check_io_result(count, "write", path_);
  }
}

void PosixFile::write_uncached(uint64_t offset, std::span<const ByteView> pieces, MutableByteView aligned_buffer) {
  Range rest{offset, offset + count_bytes(pieces)};
  const auto write_until = [&](uint64_t end) {
    write_dense(rest.begin, slice_pieces(pieces, {rest.begin - offset, end - offset}), aligned_buffer);
  };
  for (const Range hole : find_holes(offset, pieces)) {
    if (!try_punch_hole(hole)) break;
    write_until(hole.begin);
    rest.begin = hole.end;
    if (rest.empty() && get_status().size < rest.end) resize(rest.end);
  }
  write_until(rest.end);
}

std::vector<Range> PosixFile::list_holes() {
  // A cached page of an unwritten extent would count as data.
  posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
  std::vector<Range> holes;
  for (Range rest{0, get_status().size}; !rest.empty();) {
    rest.begin = check_io_result(lseek(descriptor_, rest.begin, SEEK_HOLE), "find a hole in", path_);
    if (rest.empty()) break;
    const off_t end = lseek(descriptor_, rest.begin, SEEK_DATA);
    holes.push_back({rest.begin, end < 0 && errno == ENXIO ? rest.end : check_io_result(end, "find data in", path_)});
    rest.begin = holes.back().end;
  }
  return holes;
}

Bytes PosixFile::describe_shared_extents(Range range) { return encode_shared_extents(descriptor_, range); }

bool PosixFile::try_punch_hole(Range hole) {
  // Only whole blocks are freed, so the hole grows to the block boundaries if the file has zeros there.
  const auto holds_zeros = [this](uint64_t offset, size_t size) {
    Bytes bytes(size);
    read(offset, bytes);
    return is_zero_block(bytes);
  };
  if (const size_t size = hole.begin % kHoleBlockSize; holds_zeros(hole.begin - size, size)) hole.begin -= size;
  if (const size_t size = -hole.end % kHoleBlockSize; holds_zeros(hole.end, size)) hole.end += size;
  return fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, hole.begin, hole.size()) == 0;
}

// Whole pages are written directly, and the partial pages at both ends through the page cache. The kernel keeps both
// coherent, provided that no concurrent write shares a page; see journal/direct-io.md.
void PosixFile::write_dense(uint64_t offset, std::span<const ByteView> pieces, MutableByteView aligned_buffer) {
  const auto write_buffered = [&](Range range) {
    if (range.empty()) return;
    const std::lock_guard lock(buffered_mutex_);
    for (const ByteView piece : slice_pieces(pieces, range)) {
      write(offset + range.begin, piece);
      range.begin += piece.size();
    }
  };
  const uint64_t size = count_bytes(pieces);
  const bool prefers_direct = size >= kMinDirectSize || (offset | size) % kDirectAlignment == 0;
  if (size == 0 || aligned_buffer.empty() || !prefers_direct || !prepare_direct_io()) return write_buffered({0, size});

  const Range aligned{-offset % kDirectAlignment, size - (offset + size) % kDirectAlignment};
  write_buffered({0, aligned.begin});  // In order, because a stream's reader takes the file's size for the written one.
  for (uint64_t begin = aligned.begin; begin < aligned.end; begin += aligned_buffer.size()) {
    const Range range = aligned.intersect({begin, begin + aligned_buffer.size()});
    const MutableByteView buffer = aligned_buffer.first(range.size());
    uint8_t* output = buffer.data();
    for (const ByteView piece : slice_pieces(pieces, range)) {
      copy_non_temporal(piece, output);
      output += piece.size();
    }
    write_direct(offset + begin, buffer);
  }
  write_buffered({aligned.end, size});
}

void PosixFile::allocate(uint64_t size) {
  // XFS requires free space for the whole range, even for blocks that the file has already.
  const Range extension{get_status().size, size};
  if (extension.empty()) return;
  // On tmpfs, fallocate() takes time in proportion to the size, during which nothing could be written.
  // Btrfs frees no part of an allocated extent for a hole.
  if (!is_memory_backed() && get_file_system_type() != BTRFS_SUPER_MAGIC) {
    if (TEMP_FAILURE_RETRY(fallocate(descriptor_, 0, extension.begin, extension.size())) == 0) return;
    if (const int error_number = errno; error_number != EOPNOTSUPP) {
      throw_io_error(fmt::format("allocate {} bytes for", size), path_, error_number);
    }
  }
  resize(size);
}

void PosixFile::resize(uint64_t size) {
  check_io_result(TEMP_FAILURE_RETRY(ftruncate(descriptor_, size)), "resize", path_);
}

void PosixFile::set_mode(uint32_t mode) { check_io_result(fchmod(descriptor_, mode), "set the mode of", path_); }

void PosixFile::set_modification_time(int64_t time_ns) {
  check_io_result(futimens(descriptor_, build_file_times(time_ns).data()), "set the time of", path_);
  check_stored_time(path_, get_status(), time_ns);
}

void PosixFile::sync() { check_io_result(fdatasync(descriptor_), "sync", path_); }

void PosixFile::evict_cache(uint64_t size) { posix_fadvise(descriptor_, 0, size, POSIX_FADV_DONTNEED); }

bool PosixFile::has_pinned_pages() { return evicts_before_reads_ && detect_pinned_pages(descriptor_, path_); }

bool PosixFile::try_lock(LockMode mode) {
  if (flock(descriptor_, (mode == LockMode::kShared ? LOCK_SH : LOCK_EX) | LOCK_NB) == 0) return true;
  if (errno != EWOULDBLOCK) throw_io_error("lock", path_, errno);
  return false;
}

bool PosixFile::try_lock_record(LockMode mode) {
  const struct flock lock { .l_type = static_cast<int16_t>(mode == LockMode::kShared ? F_RDLCK : F_WRLCK) };
  if (fcntl(descriptor_, F_OFD_SETLK, &lock) == 0) return true;
  if (errno != EAGAIN && errno != EACCES) throw_io_error("lock", path_, errno);
  return false;
}

bool PosixFile::has_record_lock() {
  struct flock lock {
    .l_type = F_WRLCK
  };
  check_io_result(fcntl(descriptor_, F_OFD_GETLK, &lock), "test the locks of", path_);
  return lock.l_type != F_UNLCK;
}

uint32_t PosixFile::get_file_system_type() const {
  struct statfs status {};
  check_io_result(fstatfs(descriptor_, &status), "stat the file system of", path_);
  return static_cast<uint32_t>(status.f_type);
}

bool PosixFile::is_memory_backed() const { return get_file_system_type() == TMPFS_MAGIC; }

bool PosixFile::prepare_direct_io() {
  std::call_once(direct_io_flag_, [this] {
    // The file may have been renamed or unlinked since it was opened.
    const std::string link = fmt::format("/proc/self/fd/{}", descriptor_);
    // tmpfs accepts O_DIRECT since Linux 6.6, but the aligned copy would gain nothing there.
    direct_descriptor_ = is_memory_backed() ? -1 : open(link.c_str(), O_WRONLY | O_CLOEXEC);
    // An open() that refuses O_DIRECT raises IN_CLOSE_WRITE, which detect_other_writer() would report.
    has_direct_writes_ = direct_descriptor_ >= 0 && fcntl(direct_descriptor_, F_SETFL, O_DIRECT) == 0;
  });
  return has_direct_writes_;
}

void PosixFile::write_direct(uint64_t offset, ByteView bytes) {
  const BlockingScope scope;
  const ssize_t result = TEMP_FAILURE_RETRY(pwrite(direct_descriptor_, bytes.data(), bytes.size(), offset));
  // EINVAL means that the device needs a larger alignment.
  const size_t written_size = result < 0 && errno == EINVAL ? 0 : check_io_result(result, "write", path_);
  write(offset + written_size, bytes.subspan(written_size));
}

}  // namespace treecast
