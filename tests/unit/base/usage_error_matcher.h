#pragma once

#include <gmock/gmock.h>

#include "treecast/error.h"

/// Expects `expression` to throw a UsageError whose message contains `substring`.
#define EXPECT_USAGE_ERROR(expression, substring)     \
  EXPECT_THAT([&] { static_cast<void>(expression); }, \
              testing::ThrowsMessage<treecast::UsageError>(testing::HasSubstr(substring)))
