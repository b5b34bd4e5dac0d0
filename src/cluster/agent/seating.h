// When an agent reads the delegates' record, and when it takes, keeps or leaves a seat there.
//
// A seat is lost by a challenge: an agent that misses its holder marks it in the store, and takes
// it if the mark is not cleared. So an idle cluster writes nothing, and one agent's broken network
// unseats nobody. No promise depends on the seats.
#pragma once

#include "cluster/agent/uplinks.h"
#include "cluster/agent/vigil.h"

namespace nightjar {

// For each running job, since its master needs a seat among its own agents.
inline constexpr int kSeats = 3;

class Seating {
 public:
  // The references must outlive this. The agent wants a seat while its greeting has an address.
  Seating(const pb::Greeting& own, const Uplinks& uplinks, const pb::CurrentJob& current,
          bool store_has_login, uint64_t seed)
      : own_(own),
        uplinks_(uplinks),
        current_(current),
        store_has_login_(store_has_login),
        jitter_(seed) {}

  // Never, for an ordinary agent that hears a delegate.
  Time NextRead(Time now);
  // Takes what the store has just shown to Uplinks. Returns the record to swap in, if any.
  // `stranded`: so is the job's master.
  std::optional<pb::Delegates> Observe(Time asked, Time now, size_t followers, bool stranded);
  void StoreFailed(Time asked, Time now);

  // As far as this agent knows, and only once it has seen that in the store.
  bool seated() const;
  Time seated_since() const { return seated_since_; }
  bool first_hand() const { return seated() && store_works_; }
  // It may be seated soon, and should already be timing the master's beats.
  bool challenging() const { return challenging_; }

 private:
  const std::string& name() const { return own_.offer().machine().name(); }
  bool Misses(Time now, const pb::Seat& seat) const;
  bool IsOfSameJob(const pb::Seat& seat) const;
  bool HasFreeSeat(const pb::Delegates& record) const;
  bool IsSurplus(Time now, const pb::Delegates& record) const;
  bool IsNeededReserve(Time now) const;
  Duration LookupDelay(Time now);
  void Keep(Time now, size_t followers, bool stranded, pb::Seat& seat, pb::Delegates& next);
  void Challenge(Time now, pb::Delegates& next);
  void NoteAnswer(Time asked, Time now);

  const pb::Greeting& own_;
  const Uplinks& uplinks_;
  const pb::CurrentJob& current_;
  const bool store_has_login_;
  Jitter jitter_;

  bool store_works_ = false;
  bool saw_own_seat_ = false;
  Time seated_since_;
  Time answered_;
  Duration read_time_{};
  Time next_poll_;

  Uplinks::Contact contact_ = Uplinks::Contact::kFirstHand;
  Time lost_since_;
  std::optional<Time> next_lookup_;

  uint64_t own_challenge_ = 0;
  bool challenging_ = false;
  Time next_challenge_;
  // For how long each challenged seat has gone unanswered, by its agent and the challenge.
  std::map<std::pair<std::string, uint64_t>, Vigil> unanswered_;
};

}  // namespace nightjar
