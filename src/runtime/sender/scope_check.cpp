#include "runtime/sender/scope_check.h"

#include <fmt/format.h>

#include "protocol/state/scope_survey.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// Members that refuse the key later are ejected as out_of_scope.
constexpr Duration kSurveyTimeout = 500ms;

}  // namespace

void apply_key_scopes(SendConfiguration& configuration, const std::string& name) {
  if (const KeyScope& scope = configuration.key.scope; !scope.contains(name)) {
    throw UsageError(fmt::format("the name {:?} is outside the scope of the first key in --key, which is '{}'", name,
                                 fmt::join(scope.patterns, "', '")));
  }
  configuration.earlier_keys.clear();
  for (const ScopedKey& key : configuration.scoped_earlier_keys) {
    if (key.scope.contains(name)) configuration.earlier_keys.push_back(key.public_key);
  }
}

void check_scope_at_members(MemberExchange& exchange, const SendConfiguration& configuration, const std::string& name) {
  ScopeSurvey survey(exchange.get_environment(), configuration.whole_topology->roster,
                     {.name = name,
                      .signing_key = derive_receiver_key(configuration.key).public_key,
                      .dscp = configuration.announcement.dscp});
  exchange.run_session(survey, TimePoint::clock::now() + kSurveyTimeout);
  if (!survey.is_refused()) return;
  throw UsageError(fmt::format(
      "the name {:?} is outside the scope that the receivers' key files give this key: most of the {} member(s) asked "
      "refuse it, such as {:?}; `treecast inventory` lists each member's keys and scopes",
      name, survey.get_sample_size(), survey.get_refusing_names().front()));
}

}  // namespace treecast
