#include "protocol/inventory/release_prober.h"

#include <fmt/format.h>

#include "crypto/datagram.h"

namespace treecast {
namespace {

/// About 2,000 requests per second, so that a round over 5,000 members ends well before the default --eject-after.
constexpr Rate kProbeRate = Rate::from_mbit(10);
/// The sender's vote requests use the whole NeighbourBudget at the same time.
constexpr size_t kBudgetDivisor = 4;
constexpr size_t kMaxReleaseSize = 32;

}  // namespace

TimePoint ReleaseProber::poll(const std::shared_ptr<const Topology>& topology, std::span<const MemberRecord> records,
                              TimePoint now) {
  if (topology != topology_) {
    topology_ = topology;
    budget_.reset();
    round_.reset();
    round_time_ = now + inputs_.min_silence;
  }
  PollTimer timer(now);
  if (!round_ && timer.renew_if_due(round_time_, inputs_.min_silence)) start_round(records, now);
  if (!round_) return timer.get_next_deadline();
  while (const std::optional<MemberIndex> index = round_->poller.take_due_member(timer)) {
    inputs_.send_request({InventoryRequest{}, round_->query_id, *index, round_->poller.get_sequence_number(*index)},
                         topology_->roster.members[round_->members[*index]].address);
  }
  if (round_->poller.is_finished()) {
    round_.reset();
    timer.schedule(round_time_);
  }
  return timer.get_next_deadline();
}

void ReleaseProber::handle_message(const InventoryMessage& message, TimePoint now) {
  const auto* reply = std::get_if<InventoryReply>(&message.body);
  if (reply == nullptr || !round_ || message.query_id != round_->query_id ||
      !round_->poller.accept_reply(message.member, message.sequence_number, now)) {
    return;
  }
  const Member& member = topology_->roster.members[round_->members[message.member]];
  Answer& answer = answers_[member.address] = {.time = now};
  if (reply->wire_version == kWireVersion) return;
  answer.incompatible_release = reply->software_version.substr(0, kMaxReleaseSize);
  if (!logged_releases_.insert(*answer.incompatible_release).second) return;
  inputs_.log_warning(fmt::format(
      "{} runs treecast {}, whose wire version differs from the sender's; `treecast inventory` lists each release",
      member.name, *answer.incompatible_release));
}

std::optional<std::string> ReleaseProber::find_incompatible_release(const Address& address) const {
  const auto entry = answers_.find(address);
  return entry == answers_.end() ? std::nullopt : entry->second.incompatible_release;
}

std::optional<std::string> ReleaseProber::describe_incompatible_members() const {
  if (!topology_) return std::nullopt;
  const std::vector<Member>& members = topology_->roster.members;
  const auto is_incompatible = [this](const Member& member) {
    return find_incompatible_release(member.address).has_value();
  };
  const auto first = std::ranges::find_if(members, is_incompatible);
  if (first == members.end()) return std::nullopt;
  return fmt::format("{} member(s) run a release with another wire version, such as {} with treecast {}",
                     std::ranges::count_if(members, is_incompatible), first->name,
                     find_incompatible_release(first->address).value());
}

void ReleaseProber::start_round(std::span<const MemberRecord> records, TimePoint now) {
  std::vector<MemberIndex> members;
  for (MemberIndex index = 0; index < records.size(); ++index) {
    const MemberRecord& record = records[index];
    const Member& member = topology_->roster.members[index];
    if (const auto answer = answers_.find(member.address); answer != answers_.end()) {
      if (record.last_seen_time <= answer->second.time) continue;
      answers_.erase(answer);
    }
    const bool is_silent = record.last_seen_time <= now - inputs_.min_silence;
    if (is_silent && member.has_address() && !record.is_ejected() && !record.published_time) members.push_back(index);
  }
  if (members.empty()) return;
  round_ = Round{inputs_.generate_random(), members, FleetPoller(members.size(), kProbeRate, select_budget(members))};
}

NeighbourBudget ReleaseProber::select_budget(const std::vector<MemberIndex>& members) {
  if (!budget_) budget_ = inputs_.find_neighbour_budget(topology_->roster);
  NeighbourBudget budget{.entry_count = std::max<size_t>(budget_->entry_count / kBudgetDivisor, 1)};
  for (size_t index = 0; index < members.size(); ++index) {
    if (budget_->members.contains_value(members[index])) budget.members.insert_value(index);
  }
  return budget;
}

}  // namespace treecast
