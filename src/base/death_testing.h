// For tests that expect a broken invariant to end the process.
#pragma once

#include <gtest/gtest.h>

#include <csignal>

// AddressSanitizer reports every abort that it catches, and a report fails the whole run. So the
// dying process first restores the signal's default action.
#define NJ_EXPECT_BROKEN_INVARIANT(statement, condition) \
  EXPECT_DEATH((std::signal(SIGABRT, SIG_DFL), statement), "invariant broken: .*" condition)
