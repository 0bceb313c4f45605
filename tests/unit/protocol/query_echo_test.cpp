#include "protocol/head/query_echo.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

constexpr TimePoint kStart{1h};

TEST(QueryEchoTest, AnswersOnlyQueriesThatArrivedBeforeTheStatement) {
  QueryEcho echo;
  echo.record_query(10, kStart);
  echo.record_query(20, kStart + 1s);
  EXPECT_EQ(echo.answer_queries(kInfinitePast), 0);
  EXPECT_EQ(echo.answer_queries(kStart), 0);
  EXPECT_EQ(echo.answer_queries(kStart + 1s), 10);
  echo.record_query(30, kStart + 24h);
  EXPECT_EQ(echo.answer_queries(kStart + 2s), 20);
}

TEST(QueryEchoTest, LongBacklogKeepsTheOldestAndTheLatestQuery) {
  QueryEcho echo;
  for (int index = 1; index <= 1000; ++index) echo.record_query(index, kStart + index * 1s);
  EXPECT_EQ(echo.answer_queries(kStart + 2s), 1);
  EXPECT_LT(echo.answer_queries(kStart + 1000s), 1000);
  EXPECT_EQ(echo.answer_queries(kStart + 1001s), 1000);
}

}  // namespace
}  // namespace treecast
