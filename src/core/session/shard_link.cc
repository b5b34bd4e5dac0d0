#include "core/session/shard_link.h"

#include <absl/strings/str_cat.h>

#include "core/protocol/report_rates.h"

namespace nightjar {
namespace {

constexpr Duration kAcknowledgeAfter = 600ms;
constexpr Duration kProbeInterval = 1s;
// Silence is counted in probes rather than time, so that a worker's own pause is not held against
// the server.
constexpr uint32_t kMuteProbes = 6;
// A Welcome waits for a commit, and so for the slowest disk. Another Hello would wait anew.
constexpr uint32_t kMuteProbesAfterHello = 25;
// A large frame on a slow link is silence too, and redialling would start it over for ever.
constexpr size_t kBytesInOneProbe = size_t{2} << 20;
constexpr Duration kLongestStepPeriod = 2s;
constexpr Duration kLate = 1s;

}  // namespace

ShardLink::ShardLink(const pb::JobShape& job, pb::Hello hello, Network& network,
                     SessionOutbox& outbox, Jitter& jitter)
    : job_(job), hello_(std::move(hello)), network_(network), outbox_(outbox), jitter_(jitter) {}

bool ShardLink::mute() const {
  if (unanswered_probes_ < kMuteProbes) return false;
  if (!welcomed_) return unanswered_probes_ >= kMuteProbesAfterHello;
  size_t largest = 0;
  for (const UnsavedStep& step : outbox_.steps) largest = std::max(largest, step.bytes);
  for (const auto& [id, open] : outbox_.reads) largest = std::max(largest, open.read.bytes());
  return unanswered_probes_ >= kMuteProbes + largest / kBytesInOneProbe;
}

void ShardLink::RetryIfTrickling(Time now) {
  if (trickle_.TakeVerdict()) Retry(now);
}

void ShardLink::Configure(Time now, const pb::ShardConfig& config) {
  if (config.epoch() <= config_.epoch()) return;
  const bool same_primary = config.primary() == config_.primary();
  const bool same_term =
      config.term() == config_.term() || (welcomed_ && config.term() <= welcomed_term_);
  config_ = config;
  if (same_primary && same_term) return;
  failures_ = 0;
  Retry(now);
  hello_at_ = now;
}

void ShardLink::SayHello(Time now, const std::string& address) {
  pb::Control message;
  *message.mutable_hello() = hello_;
  connection_ = standby_.Take(config_.primary());
  if (connection_ == 0) connection_ = network_.Connect(address);
  SendControl(network_, connection_, message);
  probe_at_ = now + jitter_.Around(kProbeInterval);
}

void ShardLink::Retry(Time now) {
  if (connection_ != 0) network_.Close(std::exchange(connection_, 0));
  // Silence that was excused on the old connection stays excused while the next one is made.
  if (waiting_since_) waiting_since_ = now - Lateness(now);
  welcomed_ = false;
  reply_began_.reset();
  unanswered_probes_ = 0;
  hello_at_ = now + jitter_.Backoff(failures_);
}

absl::Status ShardLink::OnWelcome(Time now, const pb::Welcome& welcome) {
  if (welcome.term() < welcomed_term_) {  // A deposed primary that has yet to hear of it.
    Retry(now);
    return absl::OkStatus();
  }
  if (welcome.steps() < saved_steps_) {
    return absl::DataLossError(
        absl::StrCat("shard ", hello_.shard(), " has lost updates: it saved ", saved_steps_,
                     " steps of task ", hello_.task(), " and now holds ", welcome.steps()));
  }
  welcomed_ = true;
  welcomed_term_ = welcome.term();
  large_request_bytes_ = welcome.large_request_bytes();
  sent_steps_ = hurried_steps_ = welcome.steps();
  last_queued_read_ = 0;
  reads_to_send_.clear();
  reads_to_forget_.clear();
  recent_keys_ = {};
  Heard(now, welcome.steps());
  waiting_since_.reset();
  return absl::OkStatus();
}

bool ShardLink::OnReply(Time now, const ReplyHeader& header, ByteView values) {
  if (!welcomed_) {  // A heartbeat: the primary still commits, so the Welcome will come.
    unanswered_probes_ = 0;
    return true;
  }
  if (header.saved_steps > std::max(saved_steps_, outbox_.next_step())) return false;
  if (const auto open = outbox_.reads.find(header.read); open != outbox_.reads.end()) {
    if (!open->second.read.Accept(header, network_.Keep(values))) return false;
  }
  if (header.read == 0) trickle_.OnFrameUnderWay(now, 1us * int64_t{header.parked_micros});
  reply_began_.reset();
  failures_ = 0;
  Heard(now, header.saved_steps);
  return true;
}

void ShardLink::Heard(Time now, StepNumber saved_steps) {
  if (saved_steps > saved_steps_ || saved_steps >= sent_steps_) waiting_since_ = now;
  const StepNumber held = std::min(saved_steps, outbox_.next_step());
  for (StepNumber step = saved_steps_; step < held; ++step) {
    outbox_.steps[step - outbox_.saved_steps].shares[hello_.shard()].frame.reset();
  }
  saved_steps_ = std::max(saved_steps_, saved_steps);
  sent_steps_ = std::max(sent_steps_, saved_steps_);
  unanswered_probes_ = 0;
  probe_at_ = now + Patience();
}

Duration ShardLink::Patience() {
  // The reply to the next step also acknowledges this one, so wait a few steps before probing.
  // Probing sooner would double the messages just when saturated servers have made steps slow.
  const Duration least = saved_steps_ < sent_steps_ ? kAcknowledgeAfter : kProbeInterval;
  return jitter_.Around(std::max(least, 3 * step_period_));
}

bool ShardLink::Owed() const {
  if (!welcomed_ || saved_steps_ < sent_steps_) return true;
  return std::ranges::any_of(outbox_.reads, [this](const auto& open) {
    return open.first <= last_queued_read_ && open.second.read.Awaits(hello_.shard());
  });
}

Time ShardLink::Poll(Time now) {
  if (welcomed_) {
    if (!Owed()) waiting_since_.reset();
    if (sent_steps_ < outbox_.next_step()) {
      const Duration period = now - std::exchange(last_step_at_, now).value_or(now);
      step_period_ += (std::min(period, kLongestStepPeriod) - step_period_) / 4;
    }
    SendWaiting();
  }
  // Until the master has placed the shard, no server can be late.
  if (!Owed() || config_.epoch() == 0) return Time::max();
  if (!waiting_since_) {
    waiting_since_ = now;
    probe_at_ = now + Patience();
  }
  if (connection_ == 0) return Time::max();
  if (now >= probe_at_) Probe(now);
  return probe_at_;
}

Time ShardLink::Pulse(Time now) {
  if (!welcomed_) return Time::max();
  if (now < pulse_at_) return pulse_at_;
  pb::Control message;
  message.mutable_pulse()->set_shard(hello_.shard());
  if (network_.UnsentBytes(connection_) == 0) SendControl(network_, connection_, message);
  return pulse_at_ = now + PulseInterval(job_);
}

void ShardLink::ForgetRead(ReadId id) {
  if (welcomed_ && id <= last_queued_read_ && outbox_.reads.at(id).read.Awaits(hello_.shard())) {
    reads_to_forget_.push_back(id);
  }
}

void ShardLink::SendWaiting() {
  if (!reads_to_forget_.empty()) {
    const ByteView ids = AsBytes<ReadId>(reads_to_forget_);
    const RequestHeader header{hello_.shard(), kForgetReads, 0, static_cast<uint32_t>(ids.size())};
    network_.Send(connection_, FrameType::kRequest, AsBytes(std::span(&header, 1)),
                  Share(Bytes(ids)));
    reads_to_forget_.clear();
  }
  for (const auto& [id, open] : outbox_.reads) {
    if (id > last_queued_read_ && id <= outbox_.released_read) reads_to_send_.push_back(id);
  }
  last_queued_read_ = outbox_.released_read;
  std::erase_if(reads_to_send_, [this](ReadId id) {
    const auto open = outbox_.reads.find(id);
    return open == outbox_.reads.end() || !open->second.read.Awaits(hello_.shard());
  });

  auto read = reads_to_send_.begin();
  while (sent_steps_ < outbox_.next_step()) {
    StepShare& step = outbox_.steps[sent_steps_++ - outbox_.saved_steps].shares[hello_.shard()];
    const bool ride = sent_steps_ == outbox_.next_step() && read != reads_to_send_.end();
    SendRequest(&step, ride ? *read++ : 0);
  }
  for (; read != reads_to_send_.end(); ++read) SendRequest(nullptr, *read);
  reads_to_send_.clear();
  if (std::max(saved_steps_, hurried_steps_) < outbox_.hurried_steps) SendRequest(nullptr, 0);
}

void ShardLink::SendRequest(StepShare* step, ReadId read) {
  RequestHeader header{.shard = hello_.shard()};
  const bool read_follows = read != 0 || (step != nullptr && outbox_.read_follows_step);
  if (!read_follows || std::max(saved_steps_, hurried_steps_) < outbox_.hurried_steps) {
    header.flags = kAcknowledge;
    hurried_steps_ = sent_steps_;
  }
  std::shared_ptr<Bytes> body;
  if (step != nullptr) {
    const ByteView whole = step->frame->view().substr(0, step->step_bytes);
    if (auto shorter = recent_keys_.Shorten(job_, whole)) {
      body = std::make_shared<Bytes>(*std::move(shorter));
    } else {
      // The network may still hold a frame that was sent before, so that one must not change.
      body = std::exchange(step->sent, true) ? std::make_shared<Bytes>(whole) : step->frame;
    }
    header.step_bytes = body->size();
  }
  if (read != 0) {
    if (!body) body = std::make_shared<Bytes>();
    if (outbox_.reads.at(read).turn) header.flags |= kTurn;
    outbox_.reads.at(read).read.AppendRequest(hello_.shard(), read, *body);
    header.read_bytes = body->size() - header.step_bytes;
    recent_keys_.Note(job_, body->view().substr(header.step_bytes));
  }
  if (body && large_request_bytes_ > 0 && body->size() > large_request_bytes_) {
    pb::Control message;
    message.mutable_large_request()->set_shard(hello_.shard());
    message.mutable_large_request()->set_bytes(body->size());
    SendControl(network_, connection_, message);
  }
  network_.Send(connection_, FrameType::kRequest,
                AsBytes(std::span<const RequestHeader>(&header, 1)), std::move(body));
}

void ShardLink::Probe(Time now) {
  // A large reply that is still arriving shows that the primary is alive.
  const size_t partial = network_.PartialFrameBytes(connection_);
  if (std::exchange(partial_frame_bytes_, partial) != partial && partial > 0) {
    if (!reply_began_) reply_began_ = now;
    if (network_.PartialFrameShare(connection_) < kTricklesBelow) {
      trickle_.OnFrameUnderWay(now, now - *reply_began_);
    }
    return Heard(now, saved_steps_);
  }
  if (++unanswered_probes_ == 1) first_probe_at_ = now;
  probe_at_ = now + jitter_.Around(kProbeInterval);
  if (welcomed_) SendRequest(nullptr, 0);
}

// A healthy primary says nothing while a read is parked at the staleness bound. So its lateness
// counts only from about when this worker first probed it.
Duration ShardLink::Lateness(Time now) const {
  const Duration waited = now - waiting_since_.value_or(now);
  const Duration probed_for = unanswered_probes_ > 0 ? now - first_probe_at_ : Duration{};
  return welcomed_ ? std::min(waited, probed_for + kAcknowledgeAfter) : waited;
}

std::optional<pb::ShardWait> ShardLink::Wait(Time now) const {
  const Duration waited = Lateness(now);
  const bool late = waited >= kLate && unanswered_probes_ > (saved_steps_ < sent_steps_ ? 0U : 1U);
  if (welcomed_ && !late) return std::nullopt;
  pb::ShardWait wait;
  wait.set_shard(hello_.shard());
  wait.set_ms(ToMilliseconds(waited));
  wait.set_connected(welcomed_);
  wait.set_first_contact(welcomed_term_ < config_.term());
  wait.set_saved_steps(saved_steps_);
  return wait;
}

}  // namespace nightjar
