#include "io/blob/open_tries.h"

namespace nightjar {
namespace {

// A machine that takes longer to reach the server may be cut off, and another could do better.
constexpr Duration kLongestConnecting = 2s;
// Only the newest try can end a sleep, so the others are looked at this often.
constexpr Duration kGlanceInterval = 100ms;

}  // namespace

std::unique_ptr<HttpTransfer> OpenTries::Add(HttpRequest request, const std::stop_token& stop) {
  const Duration patience = request.read_stall;
  HttpTransfer* newest =
      tries_.emplace_back(std::make_unique<HttpTransfer>(std::move(request))).get();
  newest->StopOn(stop);
  for (const Time began = Time::clock::now();;) {
    const Duration waited = Time::clock::now() - began;
    if (waited >= kLongestConnecting && !newest->was_sent()) {
      awaiting_.reset();
    } else if (!awaiting_ && newest->was_sent()) {
      awaiting_.emplace();
    }
    for (auto next = tries_.begin(); next != tries_.end(); ++next) {
      if (!(*next)->AwaitResponse(next->get() == newest ? kGlanceInterval : Duration{})) continue;
      std::unique_ptr<HttpTransfer> first = std::move(*next);
      tries_.erase(next);
      awaiting_.reset();
      return first;
    }
    if (waited > patience) return nullptr;
  }
}

}  // namespace nightjar
