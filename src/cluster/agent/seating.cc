#include "cluster/agent/seating.h"

#include "cluster/agent/news.h"
#include "cluster/sharing/loans.h"

namespace nightjar {
namespace {

using Contact = Uplinks::Contact;

constexpr Duration kSeatPoll = 700ms;
constexpr Duration kChallengePatience = 4s;
constexpr Duration kChallengeInterval = 5s;
// A new delegate takes a while to be found by all agents.
constexpr Duration kCountSettles = 1min;

// An agent that is lost waits half as long as it has been lost, within these bounds.
constexpr Duration kShortestLookupWait = 200ms;
constexpr Duration kLongestLookupWait = 4s;
// On top of that, lost agents take turns: some 60 a second, or 20 if each costs the store a login.
// While delegates say that the store is down, they all but leave it to those.
constexpr Duration kLookupGap = 25ms;
constexpr Duration kLoginGap = 75ms;
constexpr Duration kOutageLookupGap = 1s;
constexpr Duration kTokenLasts = 4min;        // etcd forgets one after five.
constexpr uint32_t kCrowdBehindSeeds = 1000;  // Until the true number is known.

}  // namespace

bool Seating::seated() const {
  return saw_own_seat_ && HasSeatFor(uplinks_.known().record.seats(), name());
}

bool Seating::Misses(Time now, const pb::Seat& seat) const {
  return uplinks_.ContactWith(now, seat) < Contact::kDialling;
}

bool Seating::IsOfSameJob(const pb::Seat& seat) const {
  return BorrowerOf(current_, seat.agent()) == BorrowerOf(current_, name());
}

bool Seating::HasFreeSeat(const pb::Delegates& record) const {
  return std::ranges::count_if(record.seats(), std::bind_front(&Seating::IsOfSameJob, this)) <
         kSeats;
}

// An agent brings its seat along when it changes jobs, as all do when theirs ends.
bool Seating::IsSurplus(Time now, const pb::Delegates& record) const {
  const pb::CurrentJob* job = BorrowerOf(current_, name());
  const auto stands_in = [&](const pb::Seat& seat) {
    return IsOfSameJob(seat) && uplinks_.ContactWith(now, seat) == Contact::kFirstHand;
  };
  return (job == nullptr || job->agent() != name()) &&
         std::ranges::count_if(record.seats(), stands_in) >= kSeats;
}

bool Seating::IsNeededReserve(Time now) const {
  if (own_.address().empty() || !HasSeatFor(uplinks_.reserves(), name())) return false;
  const auto& seats = uplinks_.known().record.seats();
  return HasFreeSeat(uplinks_.known().record) ||
         std::ranges::any_of(seats, [&](const pb::Seat& seat) { return Misses(now, seat); });
}

Time Seating::NextRead(Time now) {
  const Contact before = std::exchange(contact_, uplinks_.BestContact(now));
  if (contact_ != before) next_lookup_.reset();
  if (before == Contact::kFirstHand) lost_since_ = now;
  const bool is_awaited =
      IsNeededReserve(now) || (uplinks_.is_seed() && contact_ == Contact::kNone);
  if (HasSeatFor(uplinks_.known().record.seats(), name()) || challenging_ || is_awaited) {
    return next_poll_;
  }
  if (contact_ >= Contact::kDialling) return Time::max();
  if (!next_lookup_) next_lookup_ = now + LookupDelay(now);
  return *next_lookup_;
}

Duration Seating::LookupDelay(Time now) {
  uint32_t crowd = uplinks_.known().record.agents();
  if (crowd == 0 && uplinks_.relies_on_seeds()) crowd = kCrowdBehindSeeds;
  if (contact_ == Contact::kDeserted) crowd = std::min(crowd, kHarmlessCrowd);
  if (answered_ == Time() && crowd == 0) return Within(jitter_, kShortestLookupWait / 4);
  const Duration wait =
      std::clamp((now - lost_since_) / 2, kShortestLookupWait, kLongestLookupWait);
  const bool has_token = store_works_ && now - answered_ < kTokenLasts;
  const Duration gap = store_has_login_ && !has_token ? kLoginGap : kLookupGap;
  const uint32_t prompt = contact_ == Contact::kNone ? crowd : std::min(crowd, kHarmlessCrowd);
  const Duration turns = gap * prompt;
  const Duration outage_turns = kOutageLookupGap * (crowd - prompt);
  // The first third is left to the reserves or the seeds, who make the lookup needless.
  const bool is_helped =
      contact_ != Contact::kNone || !uplinks_.reserves().empty() || uplinks_.relies_on_seeds();
  return jitter_.Around(std::max(wait, std::min(read_time_, kLongestLookupWait))) +
         (is_helped ? turns / 3 : Duration{}) + Within(jitter_, (turns + 2 * outage_turns) * 2 / 3);
}

void Seating::NoteAnswer(Time asked, Time now) {
  answered_ = now;
  read_time_ = now - asked;
  next_poll_ = now + jitter_.Around(kSeatPoll);
  next_lookup_.reset();
  challenging_ = false;
}

void Seating::StoreFailed(Time asked, Time now) {
  NoteAnswer(asked, now);
  store_works_ = false;
  for (auto& [seat, vigil] : unanswered_) vigil.OnStoreFailed();
}

std::optional<pb::Delegates> Seating::Observe(Time asked, Time now, size_t followers,
                                              bool stranded) {
  for (auto& [seat, vigil] : unanswered_) vigil.OnRead(asked - answered_, now - asked);
  NoteAnswer(asked, now);
  store_works_ = true;

  const pb::Delegates& record = uplinks_.known().record;
  pb::Delegates next = record;
  auto& seats = *next.mutable_seats();
  // An agent that has this one's address is gone.
  const auto is_ousted = [&](const pb::Seat& seat) {
    return seat.address() == own_.address() && seat.agent() != name();
  };
  seats.erase(std::remove_if(seats.begin(), seats.end(), is_ousted), seats.end());
  const auto own = std::ranges::find(seats, name(), &pb::Seat::agent);
  if (!std::exchange(saw_own_seat_, own != seats.end())) seated_since_ = now;
  if (own_.address().empty() || (own != seats.end() && IsSurplus(now, next))) {
    if (own != seats.end()) seats.erase(own);
  } else if (own != seats.end()) {
    Keep(now, followers, stranded, *own, next);
  } else {
    if (!HasFreeSeat(next)) Challenge(now, next);
    if (HasFreeSeat(next)) {
      pb::Seat& seat = *seats.Add();
      seat.set_agent(name());
      seat.set_address(own_.address());
      seat.set_boot(own_.boot());
      if (next.cluster() == 0) next.set_cluster(jitter_.Next());
      next.set_agents(std::max(next.agents(), 1U));
    }
  }
  if (next.SerializeAsString() == record.SerializeAsString()) return std::nullopt;
  return next;
}

void Seating::Keep(Time now, size_t followers, bool stranded, pb::Seat& seat, pb::Delegates& next) {
  seat.set_address(own_.address());
  seat.set_boot(own_.boot());
  // One that nobody reaches is of no use. Nor are several that reach only each other, while the
  // challenger may be on the side that has the job.
  if (followers > 0 && !stranded) seat.clear_challenge();
  const auto agents = static_cast<uint32_t>(followers + 1);
  const bool shrank = agents < next.agents() / 2 && now - seated_since_ > kCountSettles;
  if (shrank || agents > next.agents() + next.agents() / 8) next.set_agents(agents);
}

void Seating::Challenge(Time now, pb::Delegates& next) {
  const auto before = std::exchange(unanswered_, {});
  const bool may_challenge = now >= next_challenge_;
  auto& seats = *next.mutable_seats();
  // The read that follows the swap must recognize the challenge.
  const bool is_under_way =
      own_challenge_ != 0 && std::ranges::count(seats, own_challenge_, &pb::Seat::challenge) > 0;
  if (may_challenge && before.empty() && !is_under_way) own_challenge_ = jitter_.Next() | 1;
  for (auto seat = seats.begin(); seat != seats.end();) {
    const std::pair key(seat->agent(), seat->challenge());
    const Vigil waited = before.contains(key) ? before.at(key) : Vigil();
    if (!Misses(now, *seat)) {
      ++seat;
    } else if (waited.lasted() >= kChallengePatience) {
      seat = seats.erase(seat);
    } else {
      if (seat->challenge() != 0) {
        unanswered_[key] = waited;
        challenging_ |= seat->challenge() == own_challenge_ || IsNeededReserve(now);
        next_challenge_ = now + kChallengeInterval;
      } else if (may_challenge) {
        seat->set_challenge(own_challenge_);
      }
      ++seat;
    }
  }
}

}  // namespace nightjar
