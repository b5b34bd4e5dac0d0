#include <absl/strings/str_cat.h>

#include "learn/client/forked_child.h"
#include "learn/client/task_state.h"

namespace nightjar {
namespace {

Pace PaceOf(const Session& session, const Read& read) {
  return {read.parked_reads(), read.parked_micros() * 1us,   read.job_rows(), read.mean_steps(),
          read.workers(),      session.RowsLaggingHere(read)};
}

}  // namespace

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
  worker.Use([&](Session& session) {
    *state_->pace = PaceOf(session, state_->read.emplace(session.TakeRead(id)));
  });
}

Pulled Pulled::Latest(std::span<const Pulled> pulls) {
  std::vector<ReadId> ids;
  for (const Pulled& pull : pulls) ids.push_back(pull.state_->id);
  auto latest = std::make_unique<State>();
  latest->worker = pulls.back().state_->worker;
  Worker& worker = *latest->worker;
  if (worker.Use([&](Session& session) { return session.SendReads(ids.back()); })) worker.Flush();
  worker.Await([&](const Session& session) { return session.Served(Time::clock::now(), ids); });
  worker.Use([&](Session& session) {
    *pulls.back().state_->pace =
        PaceOf(session, latest->read.emplace(session.CopyRead(Time::clock::now(), ids)));
  });
  return Pulled(std::move(latest));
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
