#include <absl/strings/str_cat.h>

#include "learn/client/forked_child.h"
#include "learn/client/task_state.h"

namespace nightjar {

Pulled::Pulled(std::unique_ptr<State> state) : state_(std::move(state)) {}
Pulled::Pulled(Pulled&&) noexcept = default;
Pulled& Pulled::operator=(Pulled&&) noexcept = default;
Pulled::~Pulled() { LeakInForkedChild(state_); }

bool Pulled::ready() const {
  return state_->read ||
         state_->worker->Use([this](Session& session) { return session.Answered(state_->id); });
}

void Pulled::Wait() {
  if (state_->read) return;
  Worker& worker = *state_->worker;
  const ReadId id = state_->id;
  const bool unsent = worker.Use([&](Session& session) {
    if (session.Answered(id)) return false;
    for (const auto& [matrix, clock] : state_->clocks) {
      if (clock <= session.clocks()[matrix] + worker.job().staleness()) continue;
      throw Error(absl::StrCat("a pull of matrix ", matrix, " at clock ", clock,
                               " would wait for this task itself: commit first"));
    }
    return session.SendReads(id);
  });
  if (unsent) worker.Flush();
  worker.Await([id](const Session& session) { return session.Answered(id); });
  state_->read = worker.Use([id](Session& session) { return session.TakeRead(id); });
  *state_->pace = {state_->read->parked_reads(), state_->read->parked_micros() * 1us,
                   state_->read->job_rows(), state_->read->mean_steps()};
}

void Pulled::Get(size_t index, std::span<float> values) {
  Wait();
  ThrowIfError(state_->read->Get(index, values));
}

void Pulled::Get(size_t index, std::span<int64_t> values) {
  Wait();
  ThrowIfError(state_->read->Get(index, values));
}

}  // namespace nightjar
