#include "protocol/head/group_source.h"

namespace treecast {
namespace {

constexpr Duration kBusyBeaconInterval = 25ms;
constexpr Duration kTailBeaconInterval = 3ms;

}  // namespace

GroupSource::GroupSource(const TransferContext& context, const ParentRole& role, uint8_t path_tag,
                         uint32_t offered_stripes)
    : context_(context),
      role_(role),
      beacon_{.generation = context.sender.generation,
              .path_tag = path_tag,
              .offered_stripes = offered_stripes,
              .active_stripes = path_tag == kSenderPathTag ? offered_stripes : 0} {}

bool GroupSource::send_data(LogReader& reader, Range offsets, uint32_t payload_size, TimePoint now) {
  // A member that has just joined cannot open data packets before a beacon has named their session.
  if (beacon_.sent_byte_count == 0) send_beacon(now);
  const DataHeader header{.is_from_group = true,
                          .path_tag = beacon_.path_tag,
                          .transfer_tag = context_.get_announcement().get_data_tag(),
                          .timestamp = timestamps_.allocate(now),
                          .offset = offsets.begin,
                          .path_count = to_path_count(beacon_.sent_byte_count)};
  Transport& transport = context_.environment.transport;
  if (!transport.send_data(context_.get_group_destination(), header, offsets.size(), payload_size, reader))
    return false;
  beacon_.sent_byte_count += offsets.size();
  advance_sent_end(offsets.end);
  return true;
}

void GroupSource::poll(bool is_idle, PollTimer& timer) {
  if (beacon_.offered_stripes == 0) return;
  const auto get_interval = [&] {
    if (!is_idle) return kBusyBeaconInterval;
    return std::min(kTailBeaconInterval * (1 << std::min(repeat_count_, 6U)), kHeartbeatInterval);
  };
  if (beacon_.sent_end != announced_end_) repeat_count_ = 0;
  if (!timer.is_due(beacon_time_ + get_interval())) return;
  update_active_stripes();
  send_beacon(timer.now);
  announced_end_ = beacon_.sent_end;
  ++repeat_count_;
  beacon_time_ = timer.now;
  timer.schedule(beacon_time_ + get_interval());
}

uint32_t GroupSource::get_payload_size(uint32_t min_packet_size) const {
  const Announcement& announcement = context_.get_announcement();
  return compute_payload_size(compute_group_packet_size(announcement, min_packet_size),
                              announcement.sender_address.get_header_size());
}

void GroupSource::send_beacon(TimePoint now) {
  beacon_.timestamp = timestamps_.allocate(now);
  beacon_.frame_begin = context_.sender.frame_begin;
  context_.send_to_group(beacon_);
}

void GroupSource::update_active_stripes() {
  uint32_t silent = 0;
  uint32_t from_parent = 0;
  uint32_t from_other = 0;
  for (const auto& [member, child] : role_.server.get_children()) {
    silent |= child.group.silent_stripes;
    from_parent |= child.group.direct_stripes;
    from_other |= child.group.indirect_stripes;
  }
  // A stripe on which no child has an opinion keeps its state.
  beacon_.active_stripes = ((beacon_.active_stripes & ~silent) | from_parent) & ~from_other & beacon_.offered_stripes;
  if (context_.sender.is_group_suspended) beacon_.active_stripes = 0;
}

}  // namespace treecast
