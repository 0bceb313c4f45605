#include "storage/replica/log_window.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

TEST(LogWindow, RestoresOnlyUnreadableBytesThatItStillHolds) {
  LogWindow window;
  window.write({0, 100}, Bytes(100));
  window.mark_verified({0, 70});
  window.mark_unreadable({0, 200});
  EXPECT_TRUE(window.get_available().empty());

  window.mark_trimmed({0, 20});
  window.discard({70, 100});
  window.restore_unreadable();
  EXPECT_EQ(window.get_available(), RangeSet{(Range{20, 70})});
}

}  // namespace
}  // namespace treecast
