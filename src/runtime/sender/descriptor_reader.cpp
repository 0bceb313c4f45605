#include "runtime/sender/descriptor_reader.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstring>

#include "treecast/error.h"

namespace treecast {

DescriptorReader::DescriptorReader(EventLoop& loop, int descriptor)
    : descriptor_(descriptor), buffer_(kMiB), worker_(loop, "input") {
  // Lets the producer continue while the buffer is consumed. Fails harmlessly unless the descriptor is a pipe.
  fcntl(descriptor_, F_SETPIPE_SZ, static_cast<int>(buffer_.size()));
}

void DescriptorReader::consume(size_t size) {
  pending_bytes_ = pending_bytes_.subspan(size);
  buffered_size_ -= size;
  consumed_size_ += size;
  if (is_reading_ || !pending_bytes_.empty() || result_.is_end_of_file) return;
  if (result_.error != 0) throw Error(std::string("cannot read the stream's input: ") + std::strerror(result_.error));
  is_reading_ = true;
  worker_.submit([this] { result_ = fill_buffer(); },
                 [this] {
                   is_reading_ = false;
                   pending_bytes_ = ByteView(buffer_).first(result_.size);
                 });
}

uint64_t DescriptorReader::count_unconsumed_bytes() const {
  const uint64_t buffered_size = buffered_size_;  // First, so that a concurrent read is not counted twice.
  int piped_size = 0;
  ioctl(descriptor_, FIONREAD, &piped_size);
  return buffered_size + static_cast<uint64_t>(piped_size);
}

DescriptorReader::ReadResult DescriptorReader::fill_buffer() {
  ReadResult result;
  while (result.size < buffer_.size() && !result.is_end_of_file && result.error == 0) {
    std::array<pollfd, 2> descriptors{{{descriptor_, POLLIN}, {stop_event_.get_descriptor(), POLLIN}}};
    poll(descriptors.data(), descriptors.size(), result.size == 0 ? -1 : 0);
    if (descriptors.front().revents == 0) break;
    const ssize_t size = read(descriptor_, buffer_.data() + result.size, buffer_.size() - result.size);
    if (size > 0) {
      result.size += static_cast<size_t>(size);
      buffered_size_ += static_cast<size_t>(size);
    }
    if (size < 0 && errno != EINTR && errno != EAGAIN) result.error = errno;
    // A terminal that has hung up also reads as end of file, but fails every ioctl with EIO.
    if (size == 0 && isatty(descriptor_) == 0 && errno == EIO) result.error = EIO;
    result.is_end_of_file = size == 0 && result.error == 0;
  }
  return result;
}

}  // namespace treecast
