#include "protocol/sender/vote_collector.h"

namespace treecast {
namespace {

Announcement build_vote_announcement(const TransferContext& push, const Topology& topology) {
  Announcement announcement = push.get_announcement().with_topology(topology);
  announcement.transfer.id = push.environment.generate_random();
  announcement.transfer.directive = Directive::kVote;
  announcement.transfer.log_begin = 0;
  announcement.group = {};
  return announcement;
}

}  // namespace

VoteCollector::VoteCollector(const TransferContext& push, const std::shared_ptr<const Topology>& topology,
                             const Signer& signer)
    : context_{push.environment, Signed<Announcement>::create(build_vote_announcement(push, *topology), signer),
               kSenderIndex, topology},
      signer_(signer),
      parent_role_(context_, [](const Probe& /*probe*/, TimePoint) { return HeadState{.is_attached = true}; }) {}

std::vector<LabelVote> VoteCollector::handle_message(const Message& message, const Address& source_address,
                                                     TimePoint now) {
  parent_role_.handle_message(message, source_address, now);
  const auto* report = std::get_if<Report>(&message.body);
  if (report == nullptr || !parent_role_.collector.handle_report(*report, now)) return {};
  parent_role_.collector.forward_admissions(report->summary.registrations);
  return report->summary.label_votes;
}

void VoteCollector::follow_announcement(const Announcement& push) {
  if (!context_.is_active()) return;
  Announcement announcement = context_.get_announcement();
  announcement.binding = push.binding;
  announcement.phase = push.is_label_committed() ? TransferPhase::kConcluded : push.phase;
  context_.signed_announcement = Signed<Announcement>::create(std::move(announcement), signer_);
  parent_role_.announcer.restart();
}

void VoteCollector::poll(uint64_t tick, PollTimer& timer) {
  context_.sender.tick = tick;
  parent_role_.poll({log_, 0}, timer);
}

}  // namespace treecast
