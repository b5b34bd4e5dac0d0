#include "cli/submit/queue_place.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <xxhash.h>

#include <iostream>

#include "cluster/store/earlier_jobs.h"
#include "io/os/sleep.h"
#include "registry/gate/refusal.h"
#include "registry/model_io/manifest.h"

namespace nightjar {
namespace {

constexpr Duration kCancelledTicketLifetime = 7 * 24h;

std::string NameCommand(const JobRequest& request) {
  std::string text = request.owner;
  for (const auto& [name, value] : request.given) absl::StrAppend(&text, "\n", name, "=", value);
  return absl::StrFormat("q%012x", XXH3_64bits(text.data(), text.size()) >> 16);
}

std::string Whose(const std::string& owner, const std::string& out) {
  return owner.empty() ? "" : absl::StrCat(" of ", owner, " (", PublicUrl(out), ")");
}

void RenewUntilStopped(const std::stop_token& stop, const JobQueue& queue, const std::string& key) {
  while (SleepUnlessStopped(kTicketLifetime / 5, stop)) {
    queue.Renew(key).IgnoreError();
  }
}

}  // namespace

QueuePlace::QueuePlace(const JobRequest& request, const JobStore& store)
    : request_(request), queue_(store.queue()), history_(store.history()) {
  ticket_.set_command(NameCommand(request));
  ticket_.set_owner(request.owner);
  ticket_.set_out(PublicUrl(request.job.out));
  ticket_.set_since_unix_ms(UnixMillis());
  ticket_.set_deadline_unix_ms(request.deadline_unix_ms);
  ticket_.set_priority(request.priority);
}

QueuePlace::~QueuePlace() {
  if (renewer_.joinable()) queue_.Leave(key_).IgnoreError();  // Or the ticket will lapse.
}

absl::StatusOr<std::vector<QueuedTicket>> QueuePlace::KeepPlace() {
  if (!renewer_.joinable()) renewer_ = std::jthread(RenewUntilStopped, queue_, key_);
  while (true) {
    NJ_ASSIGN_OR_RETURN(std::vector<QueuedTicket> queue, queue_.Read());
    const auto own = std::ranges::find(queue, key_, &QueuedTicket::key);
    if (own == queue.end()) {  // It is new, or was passed over while it was paused.
      if (has_waited()) NJ_RETURN_IF_ERROR(history_.Remove(DescribeLapsed(ticket_)));
      NJ_RETURN_IF_ERROR(queue_.Join(key_, ticket_));
      continue;
    }
    if (own->ticket.cancelled()) return absl::CancelledError("the job was cancelled as it waited");
    queue.erase(own + 1, queue.end());
    return queue;
  }
}

absl::StatusOr<bool> QueuePlace::IsFirst(const pb::CurrentJob& current) {
  NJ_RETURN_IF_ERROR(CheckDeadline(request_));
  NJ_ASSIGN_OR_RETURN(std::vector<QueuedTicket> ahead, KeepPlace());
  if (!ahead.back().ticket.starting().empty()) {  // Another command was faster.
    ahead.back().ticket.clear_starting();
    NJ_RETURN_IF_ERROR(queue_.Rewrite(ahead.back()));
  }
  ahead.pop_back();
  std::vector<std::string> others;
  for (const pb::CurrentJob& job : JobRecords(current)) {
    if (job.ended() || Outranks(request_.priority, request_.job.out, job)) continue;
    others.push_back(absl::StrCat("job ", job.job(), Whose(job.owner(), job.out())));
  }
  for (const QueuedTicket& queued : ahead) {
    const pb::Ticket& ticket = queued.ticket;
    if (!queued.waits()) continue;
    others.push_back(absl::StrCat("job ", ticket.command(), Whose(ticket.owner(), ticket.out())));
  }
  if (others.empty()) {
    for (const QueuedTicket& queued : ahead) NJ_RETURN_IF_ERROR(PassOver(queued));
    return true;
  }
  std::string line = absl::StrCat("Queued as ", ticket_.command(), ". Waiting for ", others[0]);
  if (others.size() > 1) absl::StrAppend(&line, ", and then for ", others[1]);
  if (others.size() > 2) absl::StrAppend(&line, " and ", others.size() - 2, " more");
  if (std::exchange(said_, line) != line) std::cerr << line << ".\n";
  return false;
}

absl::Status QueuePlace::CheckStillWanted() {
  NJ_RETURN_IF_ERROR(CheckDeadline(request_));
  // A command that replaces its own job has never joined the queue.
  return renewer_.joinable() ? KeepPlace().status() : absl::OkStatus();
}

// This swap and that of JobQueue::Cancel are of the same ticket, so only one of them succeeds.
absl::Status QueuePlace::CommitTo(const std::string& job) {
  NJ_RETURN_IF_ERROR(CheckDeadline(request_));
  if (!renewer_.joinable()) return absl::OkStatus();
  NJ_RETURN_IF_ERROR(queue_.Renew(key_));
  NJ_ASSIGN_OR_RETURN(std::vector<QueuedTicket> tickets, KeepPlace());
  tickets.back().ticket.set_starting(job);
  return queue_.Rewrite(tickets.back());
}

absl::Status QueuePlace::PassOver(const QueuedTicket& queued) const {
  // A paused command must still learn that it was cancelled.
  const Duration age = (UnixMillis() - queued.ticket.since_unix_ms()) * 1ms;
  if (queued.ticket.cancelled() && age < kCancelledTicketLifetime) return absl::OkStatus();
  if (queued.ticket.command() != ticket_.command()) {
    history_.Add(DescribeLapsed(queued.ticket), UnixMillis()).IgnoreError();
  }
  return queue_.Remove(queued);
}

void QueuePlace::GiveUp(const absl::Status& cause) const {
  const bool refused = RefusalReport(cause).has_value();
  if (!has_waited() && !refused) return;
  const char* state = refused                           ? "refused"
                      : absl::IsCancelled(cause)        ? "cancelled"
                      : absl::IsDeadlineExceeded(cause) ? "expired"
                                                        : "failed";
  pb::PastJob past = PastJobOf(ticket_, ticket_.command(), state);
  past.set_explanation(std::string(cause.message()));
  history_.Add(std::move(past), UnixMillis()).IgnoreError();
}

pb::PastJob DescribeLapsed(const pb::Ticket& ticket) {
  pb::PastJob past =
      PastJobOf(ticket, ticket.command(), ticket.cancelled() ? "cancelled" : "abandoned");
  past.set_explanation(ticket.cancelled() ? "the job was cancelled as it waited"
                                          : "its command was killed or paused as it waited");
  return past;
}

absl::Status CheckDeadline(const JobRequest& request) {
  if (request.deadline_unix_ms == 0 || UnixMillis() < request.deadline_unix_ms) {
    return absl::OkStatus();
  }
  return absl::DeadlineExceededError("the job's deadline passed before it could start");
}

}  // namespace nightjar
