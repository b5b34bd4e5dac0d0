#include "cluster/agent/member.h"

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include <bit>

#include "cluster/agent/news.h"
#include "cluster/agent/tunnel.h"
#include "cluster/records/release.h"

namespace nightjar {
namespace {

constexpr Duration kCheckInRetry = 2s;
constexpr Duration kDialledWithin = 2s;
constexpr Duration kAloneAfter = 10s;

}  // namespace

Member::Member(MemberSetup setup, pb::AgentRecord offer, uint64_t seed,
               const CurrentRecord& current, const pb::CurrentJob& job, Network& network,
               Background& background, AgentHost& host)
    : setup_(std::move(setup)),
      current_(current),
      job_(job),
      network_(network),
      background_(background),
      host_(host),
      jitter_(seed),
      uplinks_(network, greeting_, setup_.remembered, setup_.seeds, jitter_.Next()),
      hub_(network, greeting_, jitter_.Next()),
      seating_(greeting_, uplinks_, current.job, setup_.store_has_login, jitter_.Next()) {
  *greeting_.mutable_offer() = std::move(offer);
  greeting_.set_boot(jitter_.Next());
  greeting_.set_record_version(RecordVersion());
  greeting_.set_started_unix_ms(setup_.started_unix_ms);
}

std::optional<CurrentRecord> Member::OnMessage(Time now, ConnectionId connection,
                                               pb::ClusterMessage message) {
  if (IsOfOtherRelease(message)) return std::nullopt;
  AnswerIfAsked(connection, message.log_query());
  if (message.parcel().agent() == greeting_.offer().machine().name()) {
    TakeParcel(connection, std::move(*message.mutable_parcel()));
    return std::nullopt;
  }
  if (message.has_code_question()) {
    AnswerCode(connection, message.code_question());
    return std::nullopt;
  }
  if (message.has_handover_question()) {
    AnswerHandover(connection, std::move(*message.mutable_handover_question()));
    return std::nullopt;
  }
  if (!uplinks_.Owns(connection)) {
    if (message.has_notice()) OnNotice(message.notice());
    if (message.has_namesake() && message.namesake().younger() == 0) GiveUpName();
    if (message.has_news() && !seating_.first_hand()) {
      uplinks_.LearnDelegates(message.news());
      stale_ = true;
    }
    hub_.OnMessage(now, connection, std::move(message));
    return std::nullopt;
  }
  if (message.has_namesake()) SendCluster(network_, connection, message);
  if (message.name_taken()) GiveUpName();
  if (!message.has_news()) return std::nullopt;
  stale_ = true;
  OnNotice(message.news().notice());
  greeting_.set_unix_ms(host_.WallMillis());
  return uplinks_.OnNews(now, connection, message.news(), current_);
}

// Such an agent hears of no job, since its greeting gets no answer.
bool Member::IsOfOtherRelease(const pb::ClusterMessage& message) {
  if (message.has_news()) return message.news().record_version() != RecordVersion();
  if (!message.has_greeting() || message.greeting().record_version() == RecordVersion())
    return false;
  const std::string& name = message.greeting().offer().machine().name();
  if (refused_agents_.insert(name).second) {
    spdlog::warn("agent {} is of another release, so this cluster does without it", name);
  }
  return true;
}

void Member::OnNotice(const pb::Notice& notice) {
  if (notice.unix_ms() <= last_notice_ms_) return;
  last_notice_ms_ = notice.unix_ms();
  host_.OnNotice(notice);
}

void Member::AnswerIfAsked(ConnectionId connection, const pb::LogQuery& query) {
  const std::string& name = greeting_.offer().machine().name();
  if (std::ranges::count(query.agents(), name) == 0) return;
  auto answer = std::make_shared<pb::ClusterMessage>();
  background_.Run(
      kLogLane,
      [&host = host_, query, name, answer] {
        *answer->mutable_logs() = host.ReadLogs(query);
        answer->mutable_logs()->set_agent(name);
        answer->mutable_logs()->set_asker(query.asker());
      },
      [this, connection, answer] { SendCluster(network_, connection, *answer); });
}

void Member::AnswerCode(ConnectionId connection, const pb::CodeQuestion& question) {
  auto answer = std::make_shared<pb::ClusterMessage>();
  background_.Run(
      kCodeAnswerLane,
      [&host = host_, question, answer] {
        *answer->mutable_code_answer() = host.AnswerCode(question);
      },
      [this, connection, answer] { SendCluster(network_, connection, *answer); });
}

void Member::AnswerHandover(ConnectionId connection, pb::HandoverQuestion question) {
  auto answer = std::make_shared<pb::ClusterMessage>();
  background_.Run(
      kAnswerLane,
      [&host = host_, question = std::move(question), answer] {
        *answer->mutable_handover_answer() = host.AnswerHandover(question);
      },
      [this, connection, answer] { SendCluster(network_, connection, *answer); });
}

void Member::TakeParcel(ConnectionId connection, pb::Parcel parcel) {
  auto answer = std::make_shared<pb::ClusterMessage>();
  answer->mutable_receipt()->set_asker(parcel.asker());
  if (greeting_.offer().machine().draining()) {
    answer->mutable_receipt()->set_error("that machine is draining too");
    return SendCluster(network_, connection, *answer);
  }
  background_.Run(
      kParcelLane,
      [&host = host_, parcel = std::move(parcel), answer] {
        const absl::Status status = host.TakeParcel(parcel);
        if (!status.ok()) answer->mutable_receipt()->set_error(status.ToString());
      },
      [this, connection, answer] { SendCluster(network_, connection, *answer); });
}

void Member::GiveUpName() {
  if (greeting_.offer().machine().draining()) return;
  refusal_ = absl::AlreadyExistsError(absl::StrCat("another running agent has the same name, ",
                                                   greeting_.offer().machine().name()));
}

void Member::OnClosed(Time now, ConnectionId connection) {
  uplinks_.OnClosed(now, connection);
  hub_.OnClosed(connection);
}

void Member::OnCurrent(Time now, bool is_mine) {
  has_current_ = stale_ = true;
  if (!job_.address().empty() && std::exchange(master_, NameOfMaster(job_)) != NameOfMaster(job_)) {
    uplinks_.Revive(now, job_.agent());
  }
  runs_master_now_ = is_mine && !job_.ended();
  hub_.SetMaster(is_mine ? NameOfMaster(job_) : "", runs_master_now_ ? job_.address() : "");
}

bool Member::SetWork(const std::string& job, const std::set<std::string>& holds) {
  pb::AgentRecord& offer = *greeting_.mutable_offer();
  if (offer.job() == job && std::ranges::equal(offer.holds(), holds)) return false;
  offer.set_job(job);
  offer.mutable_holds()->Assign(holds.begin(), holds.end());
  uplinks_.GreetAgain();
  return true;
}

void Member::OfferServers(bool offers) {
  if (greeting_.offer().machine().runs_servers() == offers) return;
  greeting_.mutable_offer()->mutable_machine()->set_runs_servers(offers);
  uplinks_.GreetAgain();
}

bool Member::KnowsAgents(Time now) const {
  return seated() && hub_.followers() > 0 &&
         now - seating_.seated_since() >= kDialledWithin + uplinks_.Spread();
}

bool Member::IsAlone(Time now) const {
  return seated() && now - std::max(last_followed_, seating_.seated_since()) >= kAloneAfter;
}

bool Member::IsFirstDelegate(Time now) const {
  for (const pb::Seat& seat : uplinks_.known().record.seats()) {
    if (seat.agent() == greeting_.offer().machine().name()) return true;
    if (uplinks_.ContactWith(now, seat) == Uplinks::Contact::kFirstHand) return false;
  }
  return false;
}

void Member::Drain() {
  greeting_.mutable_offer()->mutable_machine()->set_draining(true);
  uplinks_.GreetAgain();
  stale_ = true;
}

bool Member::IsUntried(const pb::Seat& seat) const {
  const pb::CurrentJob* borrower = BorrowerOf(current_.job, seat.agent());
  return seat.agent() != greeting_.offer().machine().name() && borrower != nullptr &&
         borrower->job() == job_.job() && std::ranges::count(job_.failed_on(), seat.agent()) == 0;
}

// A machine that has crashed keeps its seat until another agent needs it.
bool Member::KnowsSuccessor(Time now) const {
  const auto is_at_hand = [&](const pb::Seat& seat) {
    return IsUntried(seat) && uplinks_.ContactWith(now, seat) != Uplinks::Contact::kNone;
  };
  return std::ranges::any_of(uplinks_.known().record.seats(), is_at_hand) ||
         std::ranges::any_of(uplinks_.reserves(), is_at_hand);
}

bool Member::KnowsUntriedAgent() const {
  const auto untried = std::bind_front(&Member::IsUntried, this);
  return std::ranges::any_of(uplinks_.known().record.seats(), untried) ||
         std::ranges::any_of(uplinks_.reserves(), untried);
}

bool Member::HearsStray() const {
  return job_.stranded() && hub_.AnyFollowerMisses(NameOfMaster(job_));
}

Time Member::SeenWithoutSeat(const std::string& agent) const {
  return HasSeatFor(uplinks_.known().record.seats(), agent) ? Time() : known_since_;
}

bool Member::LeaveSeat(pb::Delegates& delegates) const {
  auto& seats = *delegates.mutable_seats();
  const auto own = std::ranges::find(seats, greeting_.offer().machine().name(), &pb::Seat::agent);
  if (own == seats.end()) return false;
  seats.erase(own);
  return true;
}

Time Member::Poll(Time now) {
  if (!checked_in_) return PollCheckIn(now);
  greeting_.set_unix_ms(host_.WallMillis());
  if (hub_.followers() > 0) last_followed_ = now;
  if (answer_) OnAnswer(now, *std::exchange(answer_, std::nullopt));
  if (std::exchange(stale_, false)) {
    UpdateGreeting(now);
    UpdateNews();
  }
  if (greeting_.offer().machine().draining()) UpdateGreeting(now);
  UpdateComplaint(now);
  return std::min({uplinks_.Poll(now), hub_.Poll(now), PollStore(now), PollCheckIn(now)});
}

void Member::UpdateGreeting(Time now) {
  // A draining agent keeps its seat only to carry a master, which has to move its work away: its
  // own, or one that no other agent could start.
  const bool is_leaving = greeting_.offer().machine().draining() &&
                          (job_.job().empty() || job_.ended() || KnowsSuccessor(now));
  const bool wants_seat = !(is_leaving || aside_) || runs_master_now_;
  const std::string address = wants_seat ? setup_.address : "";
  const uint64_t cluster = uplinks_.known().record.cluster();
  if (address != greeting_.address() || cluster != greeting_.cluster()) uplinks_.GreetAgain();
  greeting_.set_address(address);
  greeting_.set_cluster(cluster);
}

void Member::UpdateComplaint(Time now) {
  const auto is_missed_master = [&](const pb::Seat& seat) {
    return seat.agent() == job_.agent() &&
           uplinks_.ContactWith(now, seat) == Uplinks::Contact::kNone;
  };
  const bool misses = job_.stranded() && !runs_master_now_ &&
                      std::ranges::any_of(uplinks_.known().record.seats(), is_missed_master);
  const std::string master = misses ? NameOfMaster(job_) : "";
  if (master == greeting_.misses_master()) return;
  greeting_.set_misses_master(master);
  uplinks_.GreetAgain();
}

void Member::UpdateNews() {
  if (setup_.address.empty()) return;
  pb::ClusterNews news;
  *news.mutable_delegates() = uplinks_.known().record;
  news.set_delegates_version(uplinks_.known().version);
  news.set_first_hand(seating_.first_hand() && has_current_);
  *news.mutable_current() = current_.job;
  news.set_current_version(current_.version);
  hub_.SetNews(std::move(news));
}

Time Member::PollStore(Time now) {
  if (reading_) return Time::max();
  const Time next = seating_.NextRead(now);
  if (next == Time::max() && std::exchange(uses_store_, false)) {
    background_.Run(
        kSeatLane, [&host = host_] { host.LeaveStore(); }, [] {});
  }
  if (now < next) return next;
  UseStore(now);
  return Time::max();
}

// Reads the delegates' record, after trying to swap it if asked. The read shows who won.
void Member::UseStore(Time now, std::optional<pb::Delegates> swap) {
  reading_ = uses_store_ = true;
  asked_ = now;
  swapped_ = swap ? std::optional(uplinks_.known().version) : std::nullopt;
  auto answer = std::make_shared<absl::StatusOr<DelegatesRecord>>();
  background_.Run(
      kSeatLane,
      [&host = host_, answer, swap = std::move(swap), expected = uplinks_.known().version] {
        if (swap) host.SwapDelegates(expected, *swap).IgnoreError();
        *answer = host.ReadDelegates();
      },
      [this, answer] { answer_ = std::move(*answer); });
}

void Member::OnAnswer(Time now, const absl::StatusOr<DelegatesRecord>& answer) {
  reading_ = false;
  stale_ = true;
  const bool is_first = !std::exchange(last_answer_, answer.status());
  if (is_first && absl::IsPermissionDenied(answer.status())) refusal_ = answer.status();
  if (!answer.ok()) return seating_.StoreFailed(asked_, now);
  uplinks_.OnRead(*answer);
  known_since_ = asked_;
  UpdateGreeting(now);
  looked_up_ = !follows_store() && current_.version != 0;
  const bool stranded = job_.stranded() && !job_.ended();
  std::optional<pb::Delegates> next = seating_.Observe(asked_, now, hub_.followers(), stranded);
  // A store that refuses writes is not asked again at once.
  if (next && swapped_ != answer->version) UseStore(now, std::move(next));
}

Time Member::PollCheckIn(Time now) {
  if (checking_in_) return Time::max();
  const pb::Delegates& known = uplinks_.known().record;
  const bool ready =
      seating_.first_hand() || uplinks_.BestContact(now) == Uplinks::Contact::kFirstHand;
  std::string gist = absl::StrCat(ready, seated(), last_answer_ && !last_answer_->ok(), " ",
                                  std::bit_width(known.agents()), " ", known.cluster());
  for (const pb::Seat& seat : known.seats()) gist += seat.address();
  for (const pb::Seat& reserve : uplinks_.reserves()) gist += reserve.address();
  if (std::exchange(last_check_in_, gist) == gist && now < next_check_in_) return next_check_in_;

  CheckIn check_in{.seated = seated()};
  *check_in.known.mutable_delegates() = known;
  check_in.known.mutable_reserves()->Add(uplinks_.reserves().begin(), uplinks_.reserves().end());
  if (!ready) {
    check_in.ready = last_answer_.value_or(absl::OkStatus());
    check_in.ready.Update(absl::UnavailableError("no agent that may run the master answers"));
  }
  StartCheckIn(now, std::move(check_in));
  return Time::max();
}

void Member::StartCheckIn(Time now, CheckIn check_in) {
  checking_in_ = true;
  auto disk = std::make_shared<absl::StatusOr<pb::AgentReport>>();
  background_.Run(
      kCheckInLane,
      [&host = host_, check_in = std::move(check_in), disk] { *disk = host.OnCheckIn(check_in); },
      [this, now, disk] {
        checking_in_ = false;
        next_check_in_ =
            now + jitter_.Around(disk->ok() ? setup_.check_in_interval : kCheckInRetry);
        if (!checked_in_ && absl::IsPermissionDenied(disk->status())) {
          refusal_ = disk->status();
        }
        if (!disk->ok()) return;
        checked_in_ = true;
        pb::AgentReport& machine = *greeting_.mutable_offer()->mutable_machine();
        machine.set_disk_bytes((*disk)->disk_bytes());
        *machine.mutable_replica_bytes() = (*disk)->replica_bytes();
      });
}

}  // namespace nightjar
