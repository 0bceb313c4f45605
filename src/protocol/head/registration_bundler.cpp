#include "protocol/head/registration_bundler.h"

#include <set>

#include "protocol/timing.h"

namespace treecast {
namespace {

/// A bundle cannot be split, so it must fit into a packet of kMinPacketSize.
constexpr size_t kMaxRangeCount = 48;

}  // namespace

void RegistrationBundler::bundle_registrations(std::vector<Registration>& registrations, TimePoint now) {
  if (now >= sweep_time_) {
    std::erase_if(entries_, [&](const auto& entry) { return now - entry.second.report_time > kContactTimeout; });
    sweep_time_ = now + kContactTimeout;
  }
  std::vector<Registration> added;
  for (const Registration& registration : registrations) {
    // A bundle has no room for each member's first offset.
    if (entries_.try_emplace(registration.get_key()).second && registration.first_offset == 0)
      added.push_back(registration);
  }
  if (registrations.size() > kMaxPlainCount) create_bundles(std::move(added));

  std::set<const Registration*> bundles;
  std::vector<Registration> reported;
  for (Registration& registration : registrations) {
    Entry& entry = entries_.at(registration.get_key());
    entry.report_time = now;
    if (!entry.bundle) {
      reported.push_back(std::move(registration));
    } else if (bundles.insert(entry.bundle.get()).second) {
      reported.push_back(*entry.bundle);
    }
  }
  registrations = std::move(reported);
}

void RegistrationBundler::create_bundles(std::vector<Registration> registrations) {
  std::ranges::sort(registrations, {}, &Registration::get_key);
  std::shared_ptr<Registration> bundle;
  for (const Registration& registration : registrations) {
    const RangeSet members = registration.get_members();
    if (!bundle || bundle->bundled_members.get_ranges().size() + members.get_ranges().size() > kMaxRangeCount)
      bundle = std::make_shared<Registration>(Registration{registration.member, generate_random_()});
    bundle->bundled_members.insert_all(members);
    entries_.at(registration.get_key()).bundle = bundle;
  }
}

void RegistrationBundler::expand_admissions(std::vector<Registration::Key>& admitted) const {
  const auto own_count = std::ssize(admitted);
  for (const auto& [key, entry] : entries_) {
    if (entry.bundle && std::binary_search(admitted.begin(), admitted.begin() + own_count, entry.bundle->get_key()))
      admitted.push_back(key);
  }
  std::inplace_merge(admitted.begin(), admitted.begin() + own_count, admitted.end());
}

}  // namespace treecast
