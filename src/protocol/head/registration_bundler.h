#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/time.h"
#include "wire/summary.h"

namespace treecast {

/// Replaces many registrations with few *bundles*, so that the reports of a joining fleet do not grow with its size.
///
/// A bundle is a registration of a set of members under one random incarnation. It never changes, and is made after the
/// incarnations that it replaces, so the sender's record of it voids every claim that theirs would. Its admission
/// admits them. Bundles nest.
///
/// A head passes each registration on in only one form, because the sender takes another incarnation for a restart.
class RegistrationBundler {
 public:
  /// About one datagram. Beyond that, new registrations are bundled.
  static constexpr size_t kMaxPlainCount = 64;

  /// `generate_random` is as in Environment.
  explicit RegistrationBundler(std::function<uint64_t()> generate_random)
      : generate_random_(std::move(generate_random)) {}

  /// `registrations` are all that the children currently report.
  void bundle_registrations(std::vector<Registration>& registrations, TimePoint now);
  /// Appends the keys of the registrations that the bundles in `admitted` have replaced. `admitted` is sorted before
  /// and after.
  void expand_admissions(std::vector<Registration::Key>& admitted) const;

 private:
  struct Entry {
    std::shared_ptr<const Registration> bundle;  ///< Null if the registration was passed on as it is.
    TimePoint report_time;
  };

  void create_bundles(std::vector<Registration> registrations);

  std::function<uint64_t()> generate_random_;
  std::map<Registration::Key, Entry> entries_;
  TimePoint sweep_time_ = kInfinitePast;
};

}  // namespace treecast
