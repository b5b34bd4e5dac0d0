#include "cluster/agent/hub.h"

#include "cluster/agent/heartbeat.h"
#include "cluster/agent/news.h"

namespace nightjar {
namespace {

// Unchanged news is repeated as a sign of life: to the reserves every second, and to the others in
// turn, at a rate that does not grow with the cluster.
constexpr Duration kShortestNewsInterval = 1s;
constexpr Duration kNewsGap = 8ms;
constexpr Duration kNewsGapBesideMaster = 50ms;

// A change goes out at once to so many agents. With more, it is spread out, since each answers a
// new master with a report.
constexpr int64_t kToldAtOnce = 1000;
constexpr Duration kChangeGap = 1ms;

constexpr size_t kReserves = 4;  // For each job.
constexpr Duration kReserveReview = 5s;
// An agent greets again every half minute. One that has stopped is paused or cut off.
constexpr Duration kListedWhileSilent = 1min;
// The scheduler must know that sooner, so in a shared cluster each agent answers the news.
constexpr Duration kNewsAnsweredWithin = 4s;

// In a large cluster, frames for the master gather for a moment and share a packet.
constexpr Duration kGatheringPerAgent = 20us;
constexpr Duration kLongestGathering = 20ms;
// A peer that leaves this much unread is paused. It starts afresh when it wakes.
constexpr size_t kMostUnreadBytes = 64 << 20;

uint64_t HashOfName(const pb::Greeting& greeting, uint64_t seed) {
  for (const char letter : greeting.offer().machine().name()) seed = Mix64(seed + letter);
  return seed;
}

pb::StreamFrame Closing(uint64_t stream) {
  pb::StreamFrame frame;
  frame.set_stream(stream);
  frame.set_closes(true);
  return frame;
}

void SendNoReceipt(Network& network, ConnectionId asker) {
  pb::ClusterMessage message;
  message.mutable_receipt()->set_error("the delegate has no link to that machine");
  SendCluster(network, asker, message);
}

void SendNameTaken(Network& network, ConnectionId connection) {
  pb::ClusterMessage message;
  message.set_name_taken(true);
  SendCluster(network, connection, message);
}

}  // namespace

void Hub::OnMessage(Time now, ConnectionId connection, pb::ClusterMessage message) {
  if (connection == trunk_) {
    trunk_failures_ = 0;
    for (pb::StreamFrame& frame : *message.mutable_frames()) FromMaster(std::move(frame));
    return;
  }
  if (message.has_greeting()) OnGreeting(now, connection, message.greeting());
  if (message.has_notice()) {
    *news_.mutable_notice() = message.notice();
    news_changed_ = true;
  }
  if (message.wants_roster()) SendRoster(now, connection);
  if (message.has_log_query()) return PassOnLogQuery(connection, std::move(message));
  if (message.has_parcel()) return PassOnParcel(connection, std::move(message));
  const auto follower = followers_.find(connection);
  if (follower == followers_.end()) return;
  if (follower->second.awaiting_receipts.erase(message.receipt().asker()) > 0) {
    SendCluster(network_, message.receipt().asker(), message);
  }
  if (message.namesake().younger() != 0) SendNameTaken(network_, message.namesake().younger());
  if (message.has_logs()) SendCluster(network_, message.logs().asker(), message);
  follower->second.heard = now;
  follower->second.answer_due = Time::max();
  if (follower->second.echo_due != Time::max() && message.ByteSizeLong() == 0)
    follower->second.echo_due = Time::max();
  slow_frames_.OnFrame(connection);
  if (message.wants_news()) SendNews(now, connection, follower->second);
  for (pb::StreamFrame& frame : *message.mutable_frames()) {
    FromAgent(connection, follower->second, std::move(frame));
  }
}

void Hub::OnGreeting(Time now, ConnectionId connection, pb::Greeting greeting) {
  const auto [entry, is_new] = followers_.try_emplace(connection);
  const bool has_room = std::cmp_less(
      news_.reserves_size(), kReserves * std::max<size_t>(RunningJobs(news_.current()).size(), 1));
  if (MayBeReserve(greeting) ? has_room : IsReserve(greeting)) {
    reserves_due_ = {};
  }
  entry->second.greeting = std::move(greeting);
  entry->second.greeted = now;
  if (!is_new) return;
  network_.StopKeepalives(connection);
  SendNews(now, connection, entry->second);
  const auto added = seniority_.insert(SeniorityOf(entry->second.greeting, connection)).first;
  CheckNameAgainstElder(added);
  CheckNameAgainstElder(std::next(added));
  const Seniority own = SeniorityOf(own_, 0);
  CheckName(std::min(own, *added), std::max(own, *added));
}

Hub::Seniority Hub::SeniorityOf(const pb::Greeting& greeting, ConnectionId connection) {
  return {greeting.offer().machine().name(), greeting.started_unix_ms(), greeting.boot(),
          connection};
}

void Hub::CheckNameAgainstElder(std::set<Seniority>::const_iterator follower) {
  if (follower == seniority_.begin() || follower == seniority_.end()) return;
  CheckName(*std::prev(follower), *follower);
}

// A link can outlast its agent, so one of the two may only be the other's earlier life.
void Hub::CheckName(const Seniority& elder, const Seniority& younger) {
  const auto& [name, started, boot, connection] = elder;
  const auto& [other_name, other_started, other_boot, other_connection] = younger;
  if (name != other_name || boot == other_boot) return;
  if (connection == 0) return SendNameTaken(network_, other_connection);
  pb::ClusterMessage question;
  question.mutable_namesake()->set_younger(other_connection);
  SendCluster(network_, connection, question);
}

void Hub::OnClosed(ConnectionId connection) {
  if (connection == trunk_) return DropTrunk();
  const auto entry = followers_.extract(connection);
  if (!entry) return;
  slow_frames_.OnClosed(connection);
  Follower& follower = entry.mapped();
  EndStream(follower);
  for (const ConnectionId asker : follower.awaiting_receipts) SendNoReceipt(network_, asker);
  const Seniority gone = SeniorityOf(follower.greeting, connection);
  seniority_.erase(gone);
  CheckNameAgainstElder(seniority_.upper_bound(gone));
  news_queue_.erase({follower.news_due, connection});
  if (IsReserve(follower.greeting)) reserves_due_ = {};
}

void Hub::SetNews(pb::ClusterNews news) {
  if (!SameToAgents(news.delegates(), news_.delegates()) ||
      news.first_hand() != news_.first_hand()) {
    news_changed_ = true;
    reserves_due_ = {};
  }
  // Until a job's master listens, agents have nothing to do about it, unless they must change jobs.
  const auto lacks_master = [](const pb::CurrentJob* job) { return job->address().empty(); };
  const bool has_loans = IsShared(news.current()) || IsShared(news_.current());
  const bool is_actionable =
      has_loans || std::ranges::none_of(RunningJobs(news.current()), lacks_master);
  if (news.first_hand() && is_actionable && !SameToAgents(news.current(), news_.current())) {
    news_changed_ = true;
    if (has_loans) reserves_due_ = {};
  }
  news.set_wants_answer(IsShared(news.current()) || !news.first_hand());
  news.set_deserted(news_.deserted() && !news.first_hand());
  news.mutable_reserves()->Swap(news_.mutable_reserves());
  news.mutable_notice()->Swap(news_.mutable_notice());
  news_ = std::move(news);
}

Time Hub::Poll(Time now) {
  if (now >= reserves_due_) ChooseReserves(now);
  if (!news_.first_hand() && now >= count_due_) CountFollowers(now);
  if (std::exchange(news_changed_, false)) HastenNews(now);
  while (!news_queue_.empty() && news_queue_.begin()->first <= now) {
    const ConnectionId connection = news_queue_.begin()->second;
    SendNews(now, connection, followers_.at(connection));
  }
  const Time next_news = news_queue_.empty() ? Time::max() : news_queue_.begin()->first;
  return std::min({next_news, reserves_due_, PollTrunk(now)});
}

void Hub::CountFollowers(Time now) {
  count_due_ = now + kShortestNewsInterval / 2;
  const auto present = std::ranges::count_if(
      followers_, [&](const auto& each) { return now < each.second.echo_due; });
  const bool deserted = present <= kHarmlessCrowd && 2 * present < news_.delegates().agents();
  news_changed_ |= deserted && !news_.deserted();
  news_.set_deserted(deserted);
}

// Every delegate takes the agents in the same order, so the three together are no faster than one.
void Hub::HastenNews(Time now) {
  const Duration spread = kChangeGap * std::max<int64_t>(std::ssize(followers_) - kToldAtOnce, 0);
  for (auto& [connection, follower] : followers_) {
    const auto place = static_cast<int64_t>(HashOfName(follower.greeting, 0) % 4096);
    // A new master decides little until it has heard the servers.
    const pb::AgentReport& machine = follower.greeting.offer().machine();
    const bool is_urgent = IsReserve(follower.greeting) || !machine.runs_workers();
    const Time due = is_urgent ? now : now + spread * place / 4096;
    Schedule(connection, follower, std::min(due, follower.news_due));
  }
}

void Hub::Schedule(ConnectionId connection, Follower& follower, Time due) {
  news_queue_.erase({std::exchange(follower.news_due, due), connection});
  news_queue_.emplace(due, connection);
}

bool Hub::AnyFollowerMisses(const std::string& master) const {
  return std::ranges::any_of(
      followers_, [&](const auto& each) { return each.second.greeting.misses_master() == master; });
}

std::optional<int64_t> Hub::FollowersUnixMillis(Time now) const {
  if (followers_.empty()) return std::nullopt;
  std::vector<int64_t> clocks;
  clocks.reserve(followers_.size());
  for (const auto& [connection, follower] : followers_) {
    clocks.push_back(follower.greeting.unix_ms() + (now - follower.greeted) / 1ms);
  }
  const auto middle = clocks.begin() + std::ssize(clocks) / 2;
  std::ranges::nth_element(clocks, middle);
  return *middle;
}

bool Hub::IsReserve(const pb::Greeting& greeting) const {
  return HasSeatFor(news_.reserves(), greeting.offer().machine().name());
}

Duration Hub::NewsInterval() const {
  return std::max(kShortestNewsInterval,
                  (trunk_ != 0 ? kNewsGapBesideMaster : kNewsGap) * std::ssize(followers_));
}

void Hub::SendNews(Time now, ConnectionId connection, Follower& follower) {
  const Duration interval =
      jitter_.Around(IsReserve(follower.greeting) ? kShortestNewsInterval : NewsInterval());
  Schedule(connection, follower, now + interval);
  if (news_.wants_answer()) {
    follower.answer_due = std::min(follower.answer_due, now + kNewsAnsweredWithin);
    follower.echo_due = std::min(follower.echo_due, now + kNewsAnsweredWithin / 2);
  }
  // The repeat after this one serves an agent that is not reading.
  if (network_.UnsentBytes(connection) > kMostUnreadBytes) return;
  pb::ClusterMessage message;
  *message.mutable_news() = news_;
  message.mutable_news()->set_boot(own_.boot());
  message.mutable_news()->set_record_version(own_.record_version());
  message.mutable_news()->set_next_within_ms(static_cast<uint32_t>(interval / 1ms));
  SendCluster(network_, connection, message);
}

bool Hub::MayBeReserve(const pb::Greeting& greeting) const {
  return !greeting.address().empty() && greeting.cluster() == news_.delegates().cluster() &&
         !HasSeatFor(news_.delegates().seats(), greeting.offer().machine().name());
}

// By a hash of their names, so that the choice seldom changes, and is spread over the machines.
void Hub::ChooseReserves(Time now) {
  reserves_due_ = now + kReserveReview;
  if (!HasSeatFor(news_.delegates().seats(), own_.offer().machine().name())) return;
  std::map<std::string, std::map<uint64_t, pb::Seat>> by_job;
  for (const auto& [connection, follower] : followers_) {
    if (!MayBeReserve(follower.greeting) || !IsPresent(now, follower)) continue;
    const std::string& name = follower.greeting.offer().machine().name();
    const pb::CurrentJob* job = BorrowerOf(news_.current(), name);
    std::map<uint64_t, pb::Seat>& ranked = by_job[job == nullptr ? "" : job->job()];
    const uint64_t rank = HashOfName(follower.greeting, seed_);
    ranked[rank].set_agent(name);
    ranked[rank].set_address(follower.greeting.address());
    if (ranked.size() > kReserves) ranked.erase(std::prev(ranked.end()));
  }
  google::protobuf::RepeatedPtrField<pb::Seat> reserves;
  for (auto& [job, ranked] : by_job) {
    for (auto& [rank, seat] : ranked) reserves.Add(std::move(seat));
  }
  news_changed_ |= !SameSeats(reserves, news_.reserves());
  news_.mutable_reserves()->Swap(&reserves);
}

bool Hub::IsPresent(Time now, const Follower& follower) const {
  return follower.greeting.cluster() == news_.delegates().cluster() &&
         now - follower.heard < kListedWhileSilent + 2 * NewsInterval() &&
         now < follower.answer_due;
}

PresentAgents Hub::ListAgents(Time now) const {
  std::map<std::string_view, const pb::AgentRecord*> by_name;
  // Of two links with one name, the younger's counts.
  for (const auto& [name, started, boot, connection] : seniority_) {
    const Follower& follower = followers_.at(connection);
    if (IsPresent(now, follower)) by_name[name] = &follower.greeting.offer();
  }
  by_name[own_.offer().machine().name()] = &own_.offer();
  PresentAgents agents;
  for (const auto& [name, agent] : by_name) agents.push_back(agent);
  return agents;
}

void Hub::SendRoster(Time now, ConnectionId connection) {
  pb::ClusterMessage message;
  pb::Roster& roster = *message.mutable_roster();
  roster.set_cluster(news_.delegates().cluster());
  for (const pb::AgentRecord* agent : ListAgents(now)) *roster.add_agents() = *agent;
  SendCluster(network_, connection, message);
}

void Hub::PassOnLogQuery(ConnectionId asker, pb::ClusterMessage message) {
  pb::LogQuery& query = *message.mutable_log_query();
  query.set_asker(asker);
  const std::set<std::string> names(query.agents().begin(), query.agents().end());
  for (const auto& [link, follower] : followers_) {
    if (names.contains(follower.greeting.offer().machine().name())) {
      SendCluster(network_, link, message);
    }
  }
}

void Hub::PassOnParcel(ConnectionId asker, pb::ClusterMessage message) {
  message.mutable_parcel()->set_asker(asker);
  // The youngest, since an earlier life's link may still look open.
  const auto is_receiver = [&](const Seniority& each) {
    return std::get<std::string>(each) == message.parcel().agent();
  };
  const auto receiver = std::find_if(seniority_.rbegin(), seniority_.rend(), is_receiver);
  if (receiver == seniority_.rend()) return SendNoReceipt(network_, asker);
  const ConnectionId link = std::get<3>(*receiver);
  followers_.at(link).awaiting_receipts.insert(asker);
  SendCluster(network_, link, message);
}

void Hub::SetMaster(const std::string& name, const std::string& address) {
  if (std::exchange(master_, name) != name) {
    DropTrunk();
    next_dial_ = {};
    trunk_failures_ = 0;
  }
  master_address_ = address;
}

void Hub::FromAgent(ConnectionId connection, Follower& follower, pb::StreamFrame frame) {
  const uint64_t stream = frame.stream();
  if (!frame.opens_to().empty()) {
    if (frame.opens_to() != master_) return SendToAgent(connection, Closing(stream));
    EndStream(follower);
    follower.stream = stream;
    links_[stream] = connection;
  }
  if (stream != follower.stream) return;
  if (frame.closes()) return EndStream(follower);
  *for_master_.add_frames() = std::move(frame);
}

void Hub::FromMaster(pb::StreamFrame frame) {
  const auto link = links_.find(frame.stream());
  if (link == links_.end()) return;
  const ConnectionId connection = link->second;
  if (frame.closes()) {
    followers_.at(connection).stream = 0;
    links_.erase(link);
  }
  SendToAgent(connection, std::move(frame));
  if (network_.UnsentBytes(connection) > kMostUnreadBytes) {
    network_.Close(connection);
    OnClosed(connection);
  }
}

void Hub::EndStream(Follower& follower) {
  const uint64_t stream = std::exchange(follower.stream, 0);
  if (links_.erase(stream) > 0) *for_master_.add_frames() = Closing(stream);
}

void Hub::SendToAgent(ConnectionId connection, pb::StreamFrame frame) {
  pb::ClusterMessage message;
  *message.add_frames() = std::move(frame);
  SendCluster(network_, connection, message);
}

void Hub::DropTrunk() {
  if (trunk_ != 0) network_.Close(std::exchange(trunk_, 0));
  for_master_.Clear();
  for (const auto& [stream, connection] : std::exchange(links_, {})) {
    followers_.at(connection).stream = 0;
    if (network_.PartialFrameBytes(connection) == 0) {
      SendToAgent(connection, Closing(stream));
      continue;
    }
    // The agent's next stream would wait behind a frame that nobody will read.
    network_.Close(connection);
    OnClosed(connection);
  }
}

Time Hub::PollTrunk(Time now) {
  if (master_address_.empty()) return Time::max();
  if (network_.UnsentBytes(trunk_) > kMostUnreadBytes) DropTrunk();
  if (trunk_ == 0) {
    if (now < next_dial_) return next_dial_;
    trunk_ = network_.Connect(master_address_);
    next_dial_ = now + jitter_.Backoff(trunk_failures_);
    trunk_written_ = {};
  }
  for (const ConnectionId connection : slow_frames_.Look(now, network_)) {
    const uint64_t stream = followers_.at(connection).stream;
    if (stream == 0) continue;
    pb::StreamFrame& frame = *for_master_.add_frames();
    frame.set_stream(stream);
    frame.set_type(static_cast<uint32_t>(FrameType::kControl));
    frame.set_payload(SlowFrames::Notice());
  }
  const Duration gathering = std::min(kGatheringPerAgent * std::ssize(links_), kLongestGathering);
  const Time due = trunk_written_ + (for_master_.frames().empty() ? kTrunkBeat : gathering);
  if (now < due) return due;
  SendCluster(network_, trunk_, std::exchange(for_master_, {}));
  trunk_written_ = now;
  return now + kTrunkBeat;
}

}  // namespace nightjar
