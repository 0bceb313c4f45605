#include "treecast/status.h"

namespace treecast {

std::string describe_limit_cause(const std::string& cause) {
  static const std::map<std::string, std::string> kDescriptions{
      {"probing", "nothing yet"},
      {"queueing", "a saturated link or CPU"},
      {"loss", "packet loss"},
      {"storage", "disk or hashing"},
      {"upstream", "slow parents"},
      {"max_rate", "--max-rate"},
      {"max_site_rate", "--max-site-rate"},
      {"min_rate", "members below --min-rate"},
      {"source", "the source"},
      {"buffer_full", "the full --buffer"},
      {"spool_unread", "--stream-spool, full of data that no reader has read"},
      {"spool_window", "--stream-spool, full of data not yet confirmed"},
      {"majority", "waiting for a majority of the roster"},
      {"local_network", "this host's network"},
      {"no_feedback", "missing feedback"}};
  return kDescriptions.contains(cause) ? kDescriptions.at(cause) : cause;
}

}  // namespace treecast
