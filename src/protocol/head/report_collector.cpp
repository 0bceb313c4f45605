#include "protocol/head/report_collector.h"

#include "protocol/head/aggregation.h"

namespace treecast {
namespace {

constexpr Duration kSummaryLifetime = 1s;
constexpr uint32_t kMaxPartCount = 4096;

}  // namespace

bool ReportCollector::handle_report(const Report& report, TimePoint now) {
  if (report.generation != context_.sender.generation || report.part_index >= kMaxPartCount ||
      head_.find_binding(report.parent_token) == nullptr) {
    return false;
  }
  const bool is_stale = std::any_of(parts_.begin(), parts_.end(), [&](const Part& part) {
    return part.parent_token == report.parent_token &&
           (part.sequence_number > report.sequence_number ||
            (part.sequence_number == report.sequence_number && part.index == report.part_index));
  });
  if (is_stale) return false;
  std::erase_if(parts_, [&](const Part& part) {
    return part.parent_token == report.parent_token &&
           (part.index == report.part_index || part.index >= report.part_count);
  });
  parts_.push_back({report.parent_token, report.part_index, report.sequence_number, now, report.summary});
  return true;
}

void ReportCollector::collect_summaries(Summary& summary, TimePoint now) {
  std::erase_if(parts_, [&](const Part& part) { return head_.find_binding(part.parent_token) == nullptr; });
  for (Part& part : parts_) {
    if (now - part.arrival_time > kSummaryLifetime) part.summary = {};
    merge_summary(summary, part.summary);
  }
  if (context_.self != kSenderIndex) bundler_.bundle_registrations(summary.registrations, now);
}

void ReportCollector::forward_rejections(const RangeSet& rejected_members) const {
  if (rejected_members.empty()) return;
  std::map<Token, RangeSet> named_members;
  for (const Part& part : parts_) {
    const auto add_members = [&](const auto& entry) {
      if (entry.mac) named_members[part.parent_token].insert_all(entry.members);
    };
    std::ranges::for_each(part.summary.claims, add_members);
    std::ranges::for_each(part.summary.votes, add_members);
  }
  for (const auto& [parent_token, members] : named_members) {
    RangeSet unnamed_members = rejected_members;
    unnamed_members.erase_all(members);
    Admission admission{.rejected_members = rejected_members};
    admission.rejected_members.erase_all(unnamed_members);
    if (!admission.rejected_members.empty()) send_admission(parent_token, std::move(admission));
  }
}

void ReportCollector::acknowledge_receipts(const RangeSet& members) {
  if (members.empty()) return;
  for (Part& part : parts_) {
    Admission admission;
    std::erase_if(part.summary.receipts, [&](const Receipt& receipt) {
      const bool is_acknowledged = members.contains_value(receipt.member);
      if (is_acknowledged) admission.receipt_members.insert_value(receipt.member);
      return is_acknowledged;
    });
    if (!admission.receipt_members.empty()) send_admission(part.parent_token, std::move(admission));
  }
}

void ReportCollector::send_admission(Token parent_token, Admission admission) const {
  const ChildBinding* binding = head_.find_binding(parent_token);
  if (binding == nullptr) return;
  admission.child_token = binding->get_request().child_token;
  admission.generation = context_.sender.generation;
  admission.epoch = context_.sender.epoch;
  context_.send(binding->get_member(), std::move(admission));
}

void ReportCollector::forward_admissions(const std::vector<Registration>& admitted) {
  if (admitted.empty()) return;
  std::vector<Registration::Key> keys;
  std::ranges::transform(admitted, std::back_inserter(keys), &Registration::get_key);
  std::ranges::sort(keys);
  bundler_.expand_admissions(keys);
  for (Part& part : parts_) {
    std::vector<Registration>& reported = part.summary.registrations;
    const auto first_admitted = std::partition(reported.begin(), reported.end(), [&](const Registration& registration) {
      return !std::ranges::binary_search(keys, registration.get_key());
    });
    for (Registration& registration : std::span(first_admitted, reported.end())) registration.bundled_members.clear();
    if (first_admitted != reported.end())
      send_admission(part.parent_token, {.registrations = {first_admitted, reported.end()}});
    reported.erase(first_admitted, reported.end());
  }
}

}  // namespace treecast
