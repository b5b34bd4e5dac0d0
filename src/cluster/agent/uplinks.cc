#include "cluster/agent/uplinks.h"

#include "cluster/agent/news.h"
#include "cluster/sharing/loans.h"

namespace nightjar {
namespace {

// The first packets between two machines can take seconds.
constexpr Duration kFirstDialPatience = 6s;
constexpr Duration kStuckDial = 1s;  // By then the kernel has begun to back off.
constexpr Duration kLateNews = 2s;
constexpr Duration kGreetingInterval = 30s;
// Agents spread their tries, so that a delegate meets some 250 a second however many there are.
constexpr Duration kDialGap = 4ms;
// An agent that remembers the delegates has restarted, and the master may be waiting to learn so.
constexpr Duration kLongestFirstWait = 2s;
constexpr Duration kShortestScouting = 1s;

}  // namespace

Uplinks::Uplinks(Network& network, const pb::Greeting& own, const pb::KnownCluster& remembered,
                 std::vector<std::string> seeds, uint64_t seed)
    : network_(network),
      own_(own),
      seeds_(std::move(seeds)),
      jitter_(seed),
      known_{remembered.delegates()},
      reserves_(remembered.reserves().begin(), remembered.reserves().end()) {}

bool Uplinks::Owns(ConnectionId connection) const {
  return std::ranges::any_of(
      links_, [&](const auto& each) { return each.second.connection == connection; });
}

std::optional<CurrentRecord> Uplinks::OnNews(Time now, ConnectionId connection,
                                             const pb::ClusterNews& news,
                                             const CurrentRecord& known) {
  Link& link = std::ranges::find(links_, connection, [](const auto& each) {
                 return each.second.connection;
               })->second;
  link.answered = true;
  link.probed = false;
  link.peer_boot = news.boot();
  link.failures = 0;
  link.contact = Contact::kNone;
  link.contact_until = now + news.next_within_ms() * 1ms + kLateNews;
  // The master's agent hears this one's reports.
  const JobsByRank running = RunningJobs(news.current());
  const bool reports =
      !IsShared(news.current()) && !running.empty() && LinkTo(running[0]->agent()) == connection;
  const Duration since = now - link.greeted;
  const bool clock_was_set =
      own_.unix_ms() != 0 &&
      std::chrono::abs((own_.unix_ms() - link.greeted_unix_ms) * 1ms - since) > kLateNews;
  if ((since > kGreetingInterval && !reports) || clock_was_set) Greet(now, link);
  if (news.wants_answer()) SendCluster(network_, connection, {});
  is_seed_ |= news.boot() == own_.boot();
  if (known_.record.cluster() == 0 && news.delegates_version() > 0) {
    known_ = {news.delegates(), news.delegates_version()};
  }
  // The address may have passed to an agent of another cluster with the same secret.
  if (news.delegates().cluster() != known_.record.cluster()) return std::nullopt;
  LearnDelegates(news);
  if (!SameToAgents(news.delegates(), known_.record)) return std::nullopt;
  if (!news.first_hand()) {
    link.contact = news.deserted() ? Contact::kDeserted : Contact::kSecondHand;
    return std::nullopt;
  }
  link.reserves.assign(news.reserves().begin(), news.reserves().end());
  CollectReserves();
  // A sender that is behind may be slow, or the store may have been restored. Only the store can
  // tell, so the agent goes there if no other link does better.
  const bool differs = !SameToAgents(news.current(), known.job);
  if (differs && news.current_version() < known.version) return std::nullopt;
  link.contact = Contact::kFirstHand;
  if (!differs || news.current_version() == known.version) return std::nullopt;
  return CurrentRecord{news.current(), news.current_version()};
}

void Uplinks::LearnDelegates(const pb::ClusterNews& news) {
  if (news.delegates().cluster() == known_.record.cluster() &&
      news.delegates_version() > known_.version) {
    known_ = {news.delegates(), news.delegates_version()};
  }
}

// A delegate that is cut from the store cannot know that others have taken seats, and its agents
// take its news for an outage. So the first of them to see the change tells it, and it tells all.
void Uplinks::OnRead(const DelegatesRecord& record) {
  const bool has_changed = !SameToAgents(record.record, known_.record);
  known_ = record;
  if (!has_changed) return;
  pb::ClusterMessage message;
  *message.mutable_news()->mutable_delegates() = record.record;
  message.mutable_news()->set_delegates_version(record.version);
  message.mutable_news()->set_record_version(own_.record_version());
  for (const auto& [address, link] : links_) {
    if (link.contact == Contact::kSecondHand) SendCluster(network_, link.connection, message);
  }
}

void Uplinks::CollectReserves() {
  reserves_.clear();
  for (const auto& [address, link] : links_) {
    for (const pb::Seat& reserve : link.reserves) {
      if (!HasSeatFor(reserves_, reserve.agent())) reserves_.push_back(reserve);
    }
  }
}

Duration Uplinks::Spread() const { return kDialGap * known_.record.agents(); }

void Uplinks::OnClosed(Time now, ConnectionId connection) {
  for (auto& [address, link] : links_) {
    if (link.connection != connection) continue;
    link.connection = 0;
    link.contact = Contact::kNone;
    if (link.answered && !link.probed) ProbeAll(now);
    // A link that worked gets one try at once: the master soon gives up on a machine that hung up.
    // Otherwise the wait runs from the last try, which may have taken as long to time out.
    if (!std::exchange(link.answered, false)) {
      link.dial_at += jitter_.Backoff(link.failures) + Within(jitter_, Spread());
    }
  }
}

void Uplinks::Revive(Time now, const std::string& agent) {
  const auto seat = std::ranges::find(known_.record.seats(), agent, &pb::Seat::agent);
  if (seat == known_.record.seats().end() || !links_.contains(seat->address())) return;
  Link& link = links_.at(seat->address());
  if (link.connection != 0 && !link.answered) {
    link.peer_is_up = true;
  } else if (!link.answered || now >= link.contact_until) {
    Redial(now, link);
  }
}

void Uplinks::Redial(Time now, Link& link) {
  network_.Close(std::exchange(link.connection, 0));
  link.answered = false;
  link.failures = 0;
  const Duration spread = Spread() / 2;
  link.dial_at = now + Within(jitter_, has_dialled_ ? spread : std::min(spread, kLongestFirstWait));
  link.contact = Contact::kDialling;
  link.contact_until = link.dial_at + kFirstDialPatience;
}

// One link has failed, and the others may have too. Their next news could be many seconds away.
// The message also lets the network find out whether the other end is still there.
void Uplinks::ProbeAll(Time now) {
  pb::ClusterMessage probe;
  probe.set_wants_news(true);
  for (auto& [address, link] : links_) {
    if (!link.answered || std::exchange(link.probed, true)) continue;
    SendCluster(network_, link.connection, probe);
    link.contact_until = std::min(link.contact_until, now + kLateNews);
  }
}

void Uplinks::GreetAgain() {
  for (auto& [address, link] : links_) link.greeted = {};
}

void Uplinks::Greet(Time now, Link& link) {
  pb::ClusterMessage message;
  *message.mutable_greeting() = own_;
  SendCluster(network_, link.connection, message);
  link.greeted = now;
  link.greeted_unix_ms = own_.unix_ms();
}

Time Uplinks::Poll(Time now) {
  // A silent link is kept, since dialling again would only add to a busy delegate's load.
  for (const auto& [address, link] : links_) {
    if (link.answered && !link.probed && now >= link.contact_until) ProbeAll(now);
  }
  ChooseLinks(now);
  Time wake = Time::max();
  for (auto& [address, link] : links_) wake = std::min(wake, PollLink(now, address, link));
  return next_scout_ > now ? std::min(wake, next_scout_) : wake;
}

// If every delegate is lost, a reserve will take a seat, and the others will hear of it. Asking
// them in turn spares the store.
void Uplinks::ChooseLinks(Time now) {
  const bool is_lost = BestContact(now) < Contact::kDialling;
  if (!is_lost || reserves_.empty()) {
    scouted_.clear();
    next_scout_ = {};
  } else if (now >= next_scout_) {
    // The first wait lets a crowd that lost the delegates together come apart.
    if (next_scout_ != Time()) scouted_ = reserves_[jitter_.Next() % reserves_.size()].address();
    next_scout_ = now + kShortestScouting + Within(jitter_, Spread());
  }
  std::vector<std::string> wanted = {scouted_};
  if (is_lost) wanted.insert(wanted.end(), seeds_.begin(), seeds_.end());
  for (const pb::Seat& seat : known_.record.seats()) {
    if (seat.agent() != own_.offer().machine().name()) {
      wanted.push_back(seat.address());
    } else if (seat.boot() != own_.boot() && seat.address() != own_.address()) {
      namesake_ = seat.address();
      namesake_until_ = now + kFirstDialPatience;
    }
  }
  // If an agent runs there, a greeting settles which of the two keeps the name.
  if (now < namesake_until_) wanted.push_back(namesake_);
  std::erase_if(links_, [&](const auto& each) {
    if (std::ranges::count(wanted, each.first) > 0) return false;
    network_.Close(each.second.connection);
    return true;
  });
  for (const std::string& address : wanted) {
    if (!address.empty() && !links_.contains(address)) Redial(now, links_[address]);
  }
  has_dialled_ = true;
  // The link to a machine that has restarted can look open for a long while.
  for (const pb::Seat& seat : known_.record.seats()) {
    const auto link = links_.find(seat.address());
    if (link == links_.end()) continue;
    const uint64_t before = std::exchange(link->second.seat_boot, seat.boot());
    if (before == seat.boot() || link->second.peer_boot == seat.boot()) continue;
    link->second.answered ? Redial(now, link->second) : Revive(now, seat.agent());
  }
}

Time Uplinks::PollLink(Time now, const std::string& address, Link& link) {
  const bool may_be_stuck = link.peer_is_up && link.connection != 0 && !link.answered;
  const Time stuck_at = may_be_stuck ? link.dial_at + kStuckDial : Time::max();
  if (now >= stuck_at) Redial(now, link);
  if (link.connection == 0) {
    if (now < link.dial_at) return link.dial_at;
    link.connection = network_.Connect(address);
    network_.StopKeepalives(link.connection);
    link.dial_at = now;
    link.greeted = {};
    link.peer_is_up = false;
  }
  // Without keepalives, only sending shows that the other end died before it could answer.
  const bool is_ignored = !link.answered && now - link.greeted >= kFirstDialPatience;
  if (link.greeted == Time() || is_ignored) Greet(now, link);
  Time wake = link.answered ? Time::max() : link.greeted + kFirstDialPatience;
  if (now < stuck_at) wake = std::min(wake, stuck_at);
  return now < link.contact_until ? std::min(wake, link.contact_until) : wake;
}

Uplinks::Contact Uplinks::ContactWith(Time now, const pb::Seat& seat) const {
  if (seat.agent() == own_.offer().machine().name()) return Contact::kNone;
  const auto link = links_.find(seat.address());
  if (link == links_.end()) return Contact::kDialling;
  return now < link->second.contact_until ? link->second.contact : Contact::kNone;
}

Uplinks::Contact Uplinks::BestContact(Time now) const {
  Contact best = Contact::kNone;
  for (const pb::Seat& seat : known_.record.seats()) best = std::max(best, ContactWith(now, seat));
  return best;
}

ConnectionId Uplinks::LinkTo(const std::string& agent) const {
  const auto seat = std::ranges::find(known_.record.seats(), agent, &pb::Seat::agent);
  if (seat == known_.record.seats().end()) return 0;
  const auto link = links_.find(seat->address());
  return link != links_.end() && link->second.answered ? link->second.connection : 0;
}

}  // namespace nightjar
