#include "cluster/store/etcd_gateway.h"

#include <absl/random/random.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <optional>

#include "base/percent.h"
#include "cluster/store/etcd_outage.h"
#include "cluster/store/etcd_transfer.h"
#include "io/os/files.h"

namespace nightjar {
namespace {

using nlohmann::json;

// Long enough for etcd to elect a new leader, with its default timeouts.
constexpr Duration kCallLimit = 6s;
constexpr Duration kLeastPatience = 700ms;
constexpr Duration kMostPatience = kCallLimit / 2;
// A member that fails is left alone for a random time, whose bound doubles with each failure.
constexpr Duration kFirstBackoff = 200ms;
constexpr Duration kLongestBackoff = 2s;
constexpr Duration kPromptAnswer = 50ms;
// A login may take longer, but after this its member may have been paused.
constexpr Duration kLoginPatience = 8s;
// A proxy may lose a request, so one that outlasts its own timeout by a grace is dropped with its
// connection. That would add to a swamped etcd's work. So the grace is short only where the
// member's last answer was quick, and longest at first, when thousands of agents may be starting.
constexpr Duration kFirstGrace = 24s;
constexpr Duration kShortestGrace = 2s;
constexpr Duration kLongestGrace = 12s;
constexpr int kAnswersInGrace = 8;
// A login has no timeout. Its life doubles with each that is dropped.
constexpr Duration kFirstLoginLife = 15s;
constexpr Duration kLongestLoginLife = 2min;

absl::StatusOr<std::string> LoginRequest(const EtcdAddress& address) {
  std::string login = PercentDecoded(address.escaped_login);
  if (login.empty()) {
    if (address.files.login().empty()) {
      return absl::PermissionDeniedError("it needs a user and a password: give --store-login");
    }
    const absl::StatusOr<std::string> text = ReadWord(address.files.login());
    if (!text.ok()) return absl::PermissionDeniedError(text.status().message());
    login = *text;
  }
  const std::pair<std::string, std::string> parts = absl::StrSplit(login, absl::MaxSplits(':', 1));
  const json request{{"name", parts.first}, {"password", parts.second}};
  return request.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace

struct EtcdGateway::Member {
  // An abandoned request is one whose call has returned.
  enum class Asked { kRequest, kLogin, kAbandoned };

  void BackOff() {
    const auto pause = absl::Uniform(absl::BitGen(), backoff.count() / 2, backoff.count());
    rests_until = Time::clock::now() + Duration(pause);
    backoff = std::min(2 * backoff, kLongestBackoff);
  }
  void LearnLives(CURLcode code, bool succeeded, Duration took) {
    if (succeeded) {
      grace = std::clamp(kAnswersInGrace * took, kShortestGrace, kLongestGrace);
      if (asked == Asked::kLogin) login_life = kFirstLoginLife;
    } else if (code == CURLE_OPERATION_TIMEDOUT) {
      grace = std::min(2 * grace, kLongestGrace);
      if (asked == Asked::kLogin) login_life = std::min(2 * login_life, kLongestLoginLife);
    }
  }
  bool IsAsked(Asked kind) const { return transfer && asked == kind; }

  std::optional<EtcdTransfer> transfer;
  Asked asked = Asked::kRequest;
  Time rests_until;
  Duration backoff = kFirstBackoff;
  Duration grace = kFirstGrace;
  Duration login_life = kFirstLoginLife;
};

// One call, from its first request to its result. Its thread holds call_mutex_.
class EtcdGateway::Exchange {
 public:
  Exchange(EtcdGateway& gateway, const char* method, std::string body)
      : gateway_(gateway), method_(method), body_(std::move(body)), next_(gateway.preferred_) {}
  Exchange(const Exchange&) = delete;
  ~Exchange() {
    for (Member& member : members_) {
      if (member.asked == Asked::kRequest) member.asked = Asked::kAbandoned;
    }
  }

  absl::StatusOr<Reply> Run(Time deadline) {
    while (true) {
      Collect();
      if (result_) return *std::move(result_);
      const Time now = Time::clock::now();
      // Perhaps only one member's certificate is wrong, so the others get their chance.
      const bool all_tried = now >= ask_next_at_ && std::ranges::count(tried_, false) == 0;
      if (!refusal_.ok() && (all_tried || now >= deadline)) return Refused(refusal_);
      if (now >= deadline) return AsEtcdOutage(error_);
      const Time wake = std::min(deadline, now < ask_next_at_ ? ask_next_at_ : AskNext(now));
      const auto millis = std::chrono::ceil<std::chrono::milliseconds>(wake - now).count();
      curl_multi_poll(gateway_.multi_, nullptr, 0, static_cast<int>(millis), nullptr);
    }
  }

  // Takes the answer to an earlier call's login, if it has come.
  bool AwaitsLogin() {
    if (AnyIsAsked(Asked::kLogin)) Collect();
    return AnyIsAsked(Asked::kLogin);
  }

 private:
  using Asked = Member::Asked;

  bool AnyIsAsked(Asked kind) const {
    return std::ranges::any_of(members_, [&](const Member& one) { return one.IsAsked(kind); });
  }

  Time LoginAwaitedUntil() const {
    Time until;
    for (const Member& one : members_) {
      if (one.IsAsked(Asked::kLogin)) until = std::max(until, one.transfer->began + kLoginPatience);
    }
    return until;
  }

  // Asks the first member that is free. Returns when to look again.
  Time AskNext(Time now) {
    if (now < LoginAwaitedUntil()) return LoginAwaitedUntil();
    Time wake = Time::max();
    for (size_t step = 0; step < members_.size(); ++step) {
      const size_t index = (next_ + step) % members_.size();
      tried_[index] = true;
      if (members_[index].transfer) continue;
      if (now < members_[index].rests_until) {
        wake = std::min(wake, members_[index].rests_until);
        continue;
      }
      Duration& patience = gateway_.patience_;
      if (AnyIsAsked(Asked::kRequest) || timed_out_) {
        patience = std::min(2 * patience, kMostPatience);
      }
      // etcd would hold a request that a dead leader has lost for 7 s. With this header it
      // answers sooner, and the connection lives on.
      Send(index, Asked::kRequest, method_, body_,
           gateway_.doubt_ == Doubt::kTryWithout ? "" : gateway_.token_,
           absl::StrCat("Grpc-Timeout: ", 2 * patience / 1ms, "m"),
           2 * patience + members_[index].grace);
      next_ = index + 1;
      timed_out_ = false;
      return ask_next_at_ = now + patience;
    }
    return refusal_.ok() ? wake : now;
  }

  void Send(size_t index, Asked kind, const char* method, const std::string& body,
            const std::string& token, const std::string& header, Duration life) {
    members_[index].asked = kind;
    members_[index].transfer.emplace(gateway_.multi_, gateway_.address_.files,
                                     gateway_.BaseUrl(index) + method, body, token, header, life);
  }

  void Collect() {
    int count = 0;
    curl_multi_perform(gateway_.multi_, &count);
    while (const CURLMsg* done = curl_multi_info_read(gateway_.multi_, &count)) {
      const auto member = std::ranges::find_if(members_, [&](const Member& one) {
        return one.transfer && one.transfer->handle.get() == done->easy_handle;
      });
      OnDone(static_cast<size_t>(member - members_.begin()), done->data.result);
    }
  }

  void OnDone(size_t index, CURLcode code) {
    Member& member = members_[index];
    absl::StatusOr<json> reply = Read(*member.transfer, code);
    if (code == CURLE_OK && member.asked != Asked::kLogin)
      JudgeToken(*member.transfer, reply.status());
    const Duration took = Time::clock::now() - member.transfer->began;
    member.LearnLives(code, reply.ok(), took);
    if (member.asked == Asked::kAbandoned) return member.transfer.reset();
    const std::string token = member.transfer->token;
    const Duration answered_in = member.transfer->AnsweredIn();
    // Without a token, etcd takes a client for the common name of its own gateway's certificate.
    const bool wants_login = member.asked == Asked::kRequest && code == CURLE_OK &&
                             (absl::IsUnauthenticated(reply.status()) ||
                              (token.empty() && HasLogin() && EtcdDenied(reply.status())));
    if (member.asked == Asked::kRequest) sends_ += member.transfer->sends - (wants_login ? 1 : 0);
    member.transfer.reset();
    if (result_ && member.asked == Asked::kRequest) return;
    if (index + 1 == next_ || !AnyIsAsked(Asked::kRequest)) ask_next_at_ = {};

    if (wants_login && token != gateway_.token_) return;  // The next request has the token.
    // Logins crowd out etcd's own heartbeats, so a member that is slow to answer gets few.
    if (wants_login && gateway_.defers_logins_ &&
        !absl::Bernoulli(absl::BitGen(), 1.0 * kPromptAnswer / answered_in)) {
      return Fail(index, absl::UnavailableError("it is too busy to check a password"));
    }
    if (wants_login) return LogIn(index, reply.status());
    if (!reply.ok()) {
      timed_out_ = took >= gateway_.patience_;
      return Fail(index, reply.status());
    }
    if (member.asked == Asked::kLogin) {
      gateway_.token_ = reply->value("token", "");
      gateway_.doubt_ = Doubt::kNone;
      next_ = index;
      ask_next_at_ = {};
      return;
    }
    member.backoff = kFirstBackoff;
    gateway_.patience_ = std::clamp(2 * took, kLeastPatience, kMostPatience);
    gateway_.preferred_ = index;
    gateway_.accepted_ = true;
    for (const Member& other : members_) {
      if (other.IsAsked(Asked::kRequest)) sends_ += other.transfer->sends;
    }
    result_ = Reply{*std::move(reply), sends_ > 1};
  }

  void JudgeToken(const EtcdTransfer& transfer, const absl::Status& answer) {
    Doubt& doubt = gateway_.doubt_;
    if (gateway_.token_.empty()) return;
    if (transfer.token.empty()) {
      if (doubt == Doubt::kTryWithout && !absl::IsUnavailable(answer)) doubt = Doubt::kTryAgain;
    } else if (transfer.token == gateway_.token_) {
      const bool timed_out =
          absl::IsUnavailable(answer) && Time::clock::now() - transfer.began >= kLeastPatience;
      if (timed_out && doubt == Doubt::kTryAgain) gateway_.token_.clear();
      doubt = timed_out && !gateway_.token_.empty() ? Doubt::kTryWithout : Doubt::kNone;
    }
  }

  // Only when etcd asks: at first, and whenever the token has expired. A login costs etcd as much
  // as a hundred reads, so it outlasts its call, and serves whichever call comes next.
  void LogIn(size_t index, const absl::Status& demand) {
    if (Time::clock::now() < LoginAwaitedUntil()) return;
    // This member may not have heard of the new token yet.
    if (std::exchange(logged_in_, true))
      return Fail(index, absl::UnavailableError(demand.message()));
    const absl::StatusOr<std::string> request = LoginRequest(gateway_.address_);
    if (!request.ok()) {
      result_ = Refused(At(index, request.status()));
      return;
    }
    error_ = At(index, absl::UnavailableError("it has yet to check the password"));
    Send(index, Asked::kLogin, "auth/authenticate", *request, "",
         "Grpc-Timeout:", members_[index].login_life);
  }

  void Fail(size_t index, const absl::Status& cause) {
    Member& member = members_[index];
    const absl::Status error = At(index, cause);
    const bool login = member.asked == Asked::kLogin;
    if (absl::IsUnavailable(error)) {
      error_ = error;
      logged_in_ &= !login;
    } else if (absl::IsPermissionDenied(error) && !login && !EtcdDenied(error)) {
      refusal_ = error;
    } else {
      // The whole cluster would say the same, and this member is well.
      const bool full = absl::IsResourceExhausted(error);
      result_ = full                              ? AsEtcdOutage(error)
                : absl::IsPermissionDenied(error) ? Refused(error)
                                                  : error;
      if (!login) return;
    }
    member.BackOff();
  }

  absl::StatusOr<json> Read(const EtcdTransfer& transfer, CURLcode code) const {
    absl::StatusOr<json> reply = transfer.Reply(code);
    if (gateway_.accepted_ || !absl::IsUnavailable(reply.status())) return reply;
    const bool tls = gateway_.address_.tls;
    if (!tls && (code == CURLE_GOT_NOTHING || code == CURLE_RECV_ERROR)) {
      return absl::UnavailableError("it hung up. If it speaks TLS, use etcds://");
    }
    // In TLS 1.3 a client may be writing by the time that its certificate is refused, and never
    // read why.
    if (tls && (code == CURLE_SEND_ERROR || code == CURLE_RECV_ERROR)) {
      return absl::PermissionDeniedError("it hung up. Check --store-cert and --store-key");
    }
    return reply;
  }

  bool HasLogin() const {
    return !gateway_.address_.escaped_login.empty() || !gateway_.address_.files.login().empty();
  }

  absl::Status At(size_t index, const absl::Status& status) const {
    return {status.code(),
            absl::StrCat("etcd at ", gateway_.address_.members[index], ": ", status.message())};
  }

  absl::Status Refused(const absl::Status& refusal) const {
    return gateway_.accepted_ ? AsEtcdOutage(refusal) : refusal;
  }

  EtcdGateway& gateway_;
  std::vector<Member>& members_ = gateway_.members_;
  const char* const method_;
  const std::string body_;
  size_t next_;  // The member to ask next, if it is free.
  Time ask_next_at_;
  std::vector<bool> tried_ = std::vector<bool>(members_.size());
  int sends_ = 0;  // Those that may have had an effect.
  bool timed_out_ = false;
  bool logged_in_ = false;
  absl::Status error_ = At(next_, absl::UnavailableError("no answer"));
  absl::Status refusal_;
  std::optional<absl::StatusOr<Reply>> result_;
};

EtcdGateway::EtcdGateway(EtcdAddress address)
    : address_(std::move(address)),
      preferred_(absl::Uniform<size_t>(absl::BitGen(), 0, address_.members.size())),
      members_(address_.members.size()),
      patience_(kLeastPatience) {}

EtcdGateway::~EtcdGateway() {
  members_.clear();
  curl_multi_cleanup(multi_);
}

absl::StatusOr<EtcdGateway::Reply> EtcdGateway::Call(const char* method, const json& request) {
  const Time deadline = Time::clock::now() + kCallLimit;
  std::string body = request.dump();
  const std::lock_guard lock(call_mutex_);
  if (multi_ == nullptr) {
    multi_ = curl_multi_init();
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, static_cast<long>(members_.size()));
  }
  return Exchange(*this, method, std::move(body)).Run(deadline);
}

void EtcdGateway::Disconnect() {
  const std::lock_guard lock(call_mutex_);
  if (Exchange(*this, "", "").AwaitsLogin()) return;
  for (Member& member : members_) member.transfer.reset();
  curl_multi_cleanup(std::exchange(multi_, nullptr));
}

std::string EtcdGateway::BaseUrl(size_t member) const {
  return absl::StrCat(address_.tls ? "https://" : "http://", address_.members[member], "/v3/");
}

}  // namespace nightjar
