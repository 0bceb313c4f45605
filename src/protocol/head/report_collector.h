#pragma once

#include "protocol/head/registration_bundler.h"
#include "protocol/head/report_head.h"

namespace treecast {

/// Holds each child's latest summary for a short time, and passes admissions back down the same way.
/// A child that falls silent only drops out of the merged summary.
class ReportCollector {
 public:
  ReportCollector(const TransferContext& context, const ReportHead& head) : context_(context), head_(head) {}

  /// Returns false for a report that is stale or belongs to no binding.
  bool handle_report(const Report& report, TimePoint now);
  /// Merges the children's unexpired summaries into `summary`, which has no registrations.
  void collect_summaries(Summary& summary, TimePoint now);
  /// Sends each admitted registration to the children that reported it.
  void forward_admissions(const std::vector<Registration>& admitted);
  /// The same for the receipts of `members`.
  void acknowledge_receipts(const RangeSet& members);
  /// Tells each child which of `rejected_members` it has named under a MAC. See Admission.
  void forward_rejections(const RangeSet& rejected_members) const;

 private:
  struct Part {
    Token parent_token = 0;
    uint32_t index = 0;
    uint64_t sequence_number = 0;
    TimePoint arrival_time;
    Summary summary;
  };

  /// Adds the binding's token and the sender's state. Sends nothing if the binding has ended.
  void send_admission(Token parent_token, Admission admission) const;

  const TransferContext& context_;
  const ReportHead& head_;
  RegistrationBundler bundler_{std::ref(context_.environment.generate_random)};
  std::vector<Part> parts_;  ///< An expired part is emptied, and kept as long as its binding to reject replays.
};

}  // namespace treecast
