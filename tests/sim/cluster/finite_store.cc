#include "sim/cluster/finite_store.h"

namespace nightjar::sim {
namespace {

// journal/simulator.md derives these.
constexpr Duration kEtcdRequest = 700us;
constexpr Duration kEtcdAccept = 300us;
constexpr Duration kEtcdWrite = 100us;
constexpr Duration kEtcdWrittenKibibyte = 30us;
constexpr uint32_t kEtcdBacklog = 4096;  // The kernel drops further connections.
constexpr Duration kEtcdElectionTimeout = 1s;
constexpr Duration kEtcdUnreachable = 3s;  // Until a client finds out.

// As in cluster/store/etcd_gateway.cc.
constexpr Duration kStoreCallLimit = 6s;
constexpr Duration kStoreLeastPatience = 700ms;
constexpr Duration kStorePromptAnswer = 50ms;
constexpr Duration kStoreFirstBackoff = 200ms;
constexpr Duration kStoreLongestBackoff = 2s;
constexpr Duration kStoreShortestGrace = 2s;
constexpr Duration kStoreLongestGrace = 12s;
constexpr int kStoreAnswersInGrace = 8;
constexpr Duration kStoreLongestLoginLife = 2min;

}  // namespace

FiniteStore::FiniteStore(World& world, const Scenario& scenario, const bool& up)
    : world_(world), up_(up) {
  if (!world.costs()) return;
  for (size_t member = 0; member < kMembers; ++member)
    processor(member).cores = scenario.store_cores;
  CheckHeartbeats();
}

// Raft's messages wait in the same queues as the clients' requests.
void FiniteStore::CheckHeartbeats() {
  size_t prompt = 0;
  for (size_t member = 0; member < kMembers; ++member) {
    prompt += processor(member).backlog() < kEtcdElectionTimeout ? 1 : 0;
  }
  has_leader_ = up_ && prompt > kMembers / 2;
  if (!has_leader_) world_.Trace("the store holds election ", ++elections_);
  world_.After(world_.random().Between(kEtcdElectionTimeout, 2 * kEtcdElectionTimeout),
               [this] { CheckHeartbeats(); });
}

bool FiniteStore::Reaches(MachineId machine) const {
  return up_ && !world_.Blocked(machine, kStoreMachine) && !world_.Blocked(kStoreMachine, machine);
}

void FiniteStore::Serve(size_t member, const Request& request, Answer answer) {
  if (trouble.loses_one_in > 0 && world_.random().OneIn(trouble.loses_one_in)) return;
  if (trouble.most_delay == Duration{}) return Enqueue(member, request, std::move(answer));
  const Duration delay = world_.random().Between(trouble.least_delay, trouble.most_delay);
  world_.After(delay, [=, this] {
    Enqueue(member, request,
            [=](std::optional<Duration> took) { answer(took ? *took + delay : took); });
  });
}

void FiniteStore::Enqueue(size_t member, const Request& request, Answer answer) {
  const auto refuse = [this, answer](Duration wait) {
    world_.After(wait, [=] { answer(std::nullopt); });
  };
  if (!Reaches(request.from)) return refuse(kEtcdUnreachable);
  world_.Meet(request.from, kStoreMachine + member, [=, this, answer = std::move(answer)] {
    if (request.new_connection && queued_[member] >= kEtcdBacklog) return refuse(kEtcdUnreachable);
    longest_queue_ = std::max(longest_queue_, ++queued_[member]);
    const bool hashes = request.login && has_leader_;
    logins_ += hashes ? 1 : 0;
    const Duration work = (hashes ? world_.costs()->login : kEtcdRequest) +
                          (request.new_connection ? kEtcdAccept : Duration{});
    const Time served = processor(member).Spend(work, request.new_connection ? 10 : 4);
    world_.At(served, [=, this, took = served - world_.now()] {
      --queued_[member];
      if (!has_leader_ || !Reaches(request.from)) return refuse(kEtcdElectionTimeout);
      for (size_t other = 0; other < kMembers && request.written_bytes > 0; ++other) {
        const auto kibibytes = static_cast<int64_t>(request.written_bytes / 1024);
        processor(other).Spend(kEtcdWrite + kEtcdWrittenKibibyte * kibibytes, 4);
      }
      answer(took);
    });
  });
}

StoreClient::StoreClient(World& world, const Scenario& scenario, FiniteStore& store,
                         Process& process)
    : world_(world),
      store_(store),
      process_(process),
      patience_(kStoreLeastPatience),
      logged_in_(!scenario.store_password) {
  if (world.costs()) next_ = world.random().Below(FiniteStore::kMembers);
}

void StoreClient::Call(Calls calls, const Done& done) {
  if (!world_.costs() || (calls.reads == 0 && calls.written_bytes == 0)) return done(true);
  const size_t written = calls.reads > 0 ? 0 : std::exchange(calls.written_bytes, 0);
  if (calls.reads > 0) --calls.reads;
  const auto go_on = [this, calls, done](bool answered) {
    answered ? Call(calls, done) : done(false);
  };
  const uint64_t id = calls_.emplace_back(Waiting{world_.NewId(), written, go_on}).id;
  process_.Post([this, id] { Finish(id, false); }, kStoreCallLimit);
  AskNext();
}

// A slow member keeps its request and its connection, and the next one is asked as well.
void StoreClient::AskNext() {
  if (calls_.empty() || logging_in_ || world_.now() < ask_next_at_) return;
  for (size_t step = 0; step < members_.size(); ++step) {
    const size_t index = (next_ + step) % members_.size();
    if (members_[index].asked_for || world_.now() < members_[index].rests_until) continue;
    if (std::ranges::count(members_, calls_.front().id, &Member::asked_for) > 0) {
      patience_ = std::min(2 * patience_, kStoreCallLimit / 2);
    }
    Ask(index, /*login=*/false);
    next_ = index + 1;
    ask_next_at_ = world_.now() + patience_;
    return process_.Post([this] { AskNext(); }, patience_);
  }
}

void StoreClient::Ask(size_t index, bool login) {
  const FiniteStore::Request request{
      .from = process_.machine(),
      .new_connection = !std::exchange(members_[index].connected, true),
      .login = login,
      .has_token = logged_in_,
      .written_bytes = logged_in_ ? calls_.front().written_bytes : 0};
  members_[index].asked_for = calls_.front().id;
  logging_in_ |= login;
  world_.processor(request.from)
      .Spend(world_.costs()->OfBytes(request.written_bytes), request.new_connection ? 10 : 4);
  const auto is_under_way = [&member = members_[index], number = ++members_[index].requests] {
    return member.asked_for && member.requests == number;
  };
  store_.Serve(index, request, [=, this, &process = process_](std::optional<Duration> took) {
    process.Post([=, this] {
      if (is_under_way()) OnAnswer(index, request, took);
    });
  });
  const Duration life = login ? members_[index].login_life : 2 * patience_ + members_[index].grace;
  world_.After(life, [=, this, &process = process_] {
    if (!process.alive() || !is_under_way()) return;
    process.Post([=, this] {
      if (!is_under_way()) return;
      Member& member = members_[index];
      member.grace = std::min(2 * member.grace, kStoreLongestGrace);
      if (login) member.login_life = std::min(2 * member.login_life, kStoreLongestLoginLife);
      member.connected = false;
      world_.Trace(process_.name(), " drops a request to the store after ", life / 1ms, " ms");
      OnAnswer(index, request, std::nullopt);
    });
  });
}

void StoreClient::OnAnswer(size_t index, const FiniteStore::Request& request,
                           std::optional<Duration> took) {
  Member& member = members_[index];
  const uint64_t id = *std::exchange(member.asked_for, std::nullopt);
  const bool wanted = !calls_.empty() && calls_.front().id == id;
  logging_in_ &= !request.login;
  if (took && request.has_token)
    member.grace =
        std::clamp(kStoreAnswersInGrace * *took, kStoreShortestGrace, kStoreLongestGrace);
  if (took && request.login) member.login_life = kFirstLoginLife;
  if (wanted || request.login) ask_next_at_ = {};
  // A member that is slow to answer gets few logins.
  const bool wants_login = wanted && !request.login && !logged_in_ && !logging_in_;
  if (!took || (wants_login && world_.random().Between(0s, *took) > kStorePromptAnswer)) {
    member.backoff = std::clamp(2 * member.backoff, kStoreFirstBackoff, kStoreLongestBackoff);
    const Duration rest = world_.random().Between(member.backoff / 2, member.backoff);
    member.rests_until = world_.now() + rest;
    process_.Post([this] { AskNext(); }, rest);
  } else if (request.login) {
    logged_in_ = true;
    next_ = index;
  } else if (wanted && request.has_token) {
    member.backoff = {};
    patience_ = std::clamp(2 * *took, kStoreLeastPatience, kStoreCallLimit / 2);
    next_ = index;
    return Finish(id, true);
  } else if (wants_login) {
    Ask(index, /*login=*/true);
  }
  AskNext();
}

void StoreClient::Finish(uint64_t id, bool answered) {
  const auto call = std::ranges::find(calls_, id, &Waiting::id);
  if (call == calls_.end()) return;
  if (call == calls_.begin()) ask_next_at_ = {};
  const Done done = std::move(call->done);
  calls_.erase(call);
  done(answered);
  AskNext();
}

void StoreClient::Disconnect() {
  for (Member& member : members_) member.connected = false;
}

bool StoreClient::Admit(Calls calls) {
  if (!world_.costs() || admitted_) return true;
  if (!asked_) asked_ = calls;
  return false;
}

void StoreClient::Run(uint32_t lane, std::function<void()> work, std::function<void()> done) {
  if (!world_.costs()) return process_.Run(lane, std::move(work), std::move(done));
  process_.Run(lane, nullptr, [this, work = std::move(work), done = std::move(done)] {
    asked_.reset();
    if (work) work();
    Call(asked_.value_or(Calls{.reads = 0}), [=, this, asked = asked_.has_value()](bool answered) {
      admitted_ = true;
      if (asked && answered) work();
      admitted_ = false;
      if (done) done();
    });
  });
}

}  // namespace nightjar::sim
