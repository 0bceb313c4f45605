#include "protocol/inventory/inventory_session.h"

#include <utility>

namespace treecast {
namespace {

/// A reply with such a part fits an IP packet of 1,280 or 576 bytes.
constexpr uint32_t kPartSize = 1100;
constexpr uint32_t kSmallPartSize = 400;
/// After this many, the path may be dropping large replies.
constexpr uint32_t kMaxLargeRetransmissionCount = 3;
constexpr uint64_t kMaxInventorySize = 4 * kMiB;
constexpr Duration kMinCollectionDelay = 20ms;
constexpr Duration kMaxCollectionDelay = 1s;
constexpr Duration kDownloadTimeout = 60s;

}  // namespace

InventorySession::InventorySession(Inputs inputs)
    : inputs_(std::move(inputs)),
      poller_(inputs_.member_count, kUnlimitedRate, inputs_.neighbour_budget),
      downloads_(inputs_.member_count) {}

void InventorySession::handle_message(const InventoryMessage& message, size_t key_index, TimePoint now) {
  const auto* reply = std::get_if<InventoryReply>(&message.body);
  if (reply == nullptr || message.query_id != inputs_.query_id) return;
  const auto timing = poller_.accept_reply(message.member, message.sequence_number, now);
  if (!timing) return;
  Download& download = downloads_[message.member];
  download.key_index = key_index;
  if (download.add_reply(*reply)) return;
  if (!download.bytes.empty() && !reply->part.empty()) {
    poller_.schedule_request(message.member, now);
  } else if (timing->since_first_reply < kDownloadTimeout) {
    poller_.schedule_request(message.member,
                             now + std::clamp(timing->since_first_reply / 2, kMinCollectionDelay, kMaxCollectionDelay));
  } else {
    download.result.inventory.error = "timed out reading its data directory";
  }
}

bool InventorySession::Download::add_reply(const InventoryReply& reply) {
  result = {reply.software_version, {.error = "stopped replying"}};
  if (reply.total_size > kMaxInventorySize) {
    result.inventory.error = "its inventory exceeds 4 MiB; select a name";
    return true;
  }
  // After a restart, the member answers the old offset from a new snapshot.
  if (std::exchange(snapshot_id, reply.snapshot_id) != reply.snapshot_id && !bytes.empty()) {
    bytes.clear();
    return false;
  }
  if (snapshot_id == 0) return false;
  bytes.insert(bytes.end(), reply.part.begin(), reply.part.end());
  if (bytes.size() < reply.total_size) return false;
  result.inventory = decode_tagged<Inventory>(std::exchange(bytes, {})).value_or(Inventory{.error = "malformed reply"});
  return true;
}

std::optional<TimePoint> InventorySession::poll(TimePoint now) {
  PollTimer timer(now);
  while (const std::optional<MemberIndex> member = poller_.take_due_member(timer)) {
    Download& download = downloads_[*member];
    const uint32_t retransmission_count = poller_.get_retransmission_count(*member);
    download.needs_small_parts |= retransmission_count > kMaxLargeRetransmissionCount;
    const InventoryRequest request{inputs_.name, download.bytes.size(),
                                   download.needs_small_parts ? kSmallPartSize : kPartSize};
    inputs_.send_request({request, inputs_.query_id, *member, poller_.get_sequence_number(*member)},
                         download.key_index.value_or(retransmission_count % inputs_.key_count));
  }
  return poller_.is_finished() ? std::nullopt : std::optional(timer.get_next_deadline());
}

}  // namespace treecast
