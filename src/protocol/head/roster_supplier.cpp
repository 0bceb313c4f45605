#include "protocol/head/roster_supplier.h"

namespace treecast {
namespace {

class RosterReader final : public LogReader {
 public:
  explicit RosterReader(ByteView bytes) : bytes_(bytes), available_{{0, bytes.size()}} {}

  const RangeSet& get_available() const override { return available_; }
  bool prefetch(Range) override { return true; }
  void read(Offset offset, MutableByteView output) override {
    std::ranges::copy(bytes_.subspan(offset, output.size()), output.begin());
  }
  void set_cache_begin(Offset) override {}
  void release(Offset) override {}

 private:
  ByteView bytes_;
  RangeSet available_;
};

}  // namespace

void RosterSupplier::handle_request(const RosterRequest& request, MemberIndex origin, TimePoint now) {
  const Announcement& announcement = context_.get_announcement();
  const Destination destination{.address = context_.get_address(origin), .channel = announcement.get_channel()};
  const uint32_t max_payload_size =
      compute_payload_size(announcement.max_packet_size, destination.address.get_header_size());
  if (request.generation != announcement.generation || request.payload_size == 0 ||
      request.payload_size > max_payload_size || !context_.topology->roster.members[origin].has_address()) {
    return;
  }
  request_times_[origin] = now;

  RosterReader reader(context_.topology->encoded_roster);
  uint32_t packet_count = 0;
  for (const Range missing : request.missing.get_ranges()) {
    const uint64_t size = std::min(reader.get_available().count_values(missing),
                                   uint64_t{RosterRequest::kMaxPacketCount - packet_count} * request.payload_size);
    const DataHeader header{
        .transfer_tag = request.transfer_tag, .timestamp = request.timestamp + packet_count, .offset = missing.begin};
    if (size == 0 || !context_.environment.transport.send_data(destination, header, size, request.payload_size, reader))
      return;
    packet_count += (size - 1) / request.payload_size + 1;
  }
}

bool RosterSupplier::is_supplying(MemberIndex member, TimePoint now) const {
  const auto request = request_times_.find(member);
  return request != request_times_.end() && now - request->second < 3 * kHeartbeatInterval;
}

}  // namespace treecast
