#include "cli/submit/queue_place.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <xxhash.h>

#include <iostream>
#include <set>

#include "cli/submit/paths.h"
#include "cluster/records/earlier_jobs.h"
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

std::string NameJob(const std::string& id, const auto& job) {
  if (job.owner().empty()) return "job " + id;
  return absl::StrCat("job ", id, " of ", job.owner(), " (", PublicUrl(job.out()), ")");
}

void RenewUntilStopped(const std::stop_token& stop, const JobQueue& queue, const std::string& key) {
  while (SleepUnlessStopped(kTicketLifetime / 5, stop)) {
    queue.Renew(key).IgnoreError();
  }
}

}  // namespace

QueuePlace::QueuePlace(const JobRequest& request, const JobStore& store)
    : request_(request), queue_(store.queue()), history_(store.history()), room_(request, store) {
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

absl::StatusOr<std::string> QueuePlace::DescribeWait(const pb::CurrentJob& current,
                                                     const std::vector<QueuedTicket>& ahead) {
  std::set<std::string> busy_outs;
  for (const pb::CurrentJob& job : JobRecords(current)) {
    if (job.ended()) continue;
    if (job.out() == request_.job.out)
      return NameJob(job.job(), job) + ", which has the same --out";
    busy_outs.insert(PublicUrl(job.out()));
  }
  for (const pb::CurrentJob* job : SuspendedJobs(current)) {
    if (Outranks(request_.priority, request_.job.out, *job)) continue;
    return NameJob(job->job(), *job) + ", which is suspended and goes first";
  }
  for (const QueuedTicket& queued : ahead) {
    const pb::Ticket& ticket = queued.ticket;
    // One that waits for its --out has no use for the room. Any other must not be starved of it.
    const auto is_its_out = [&](const std::string& out) {
      return out == ticket.out() || IsSameFolder(out, ticket.out());
    };
    if (!queued.waits() || std::ranges::any_of(busy_outs, is_its_out)) continue;
    return NameJob(ticket.command(), ticket) + ", which is ahead in the queue";
  }
  NJ_ASSIGN_OR_RETURN(const std::string obstacle, room_.FindObstacle(current));
  if (obstacle.empty()) return "";
  const JobsByRank running = RunningJobs(current);
  return absl::StrCat(NameJob(running[0]->job(), *running[0]),
                      running.size() > 1 ? absl::StrCat(" and ", running.size() - 1, " more") : "",
                      ", as ", obstacle);
}

absl::StatusOr<bool> QueuePlace::IsFirst(const pb::CurrentJob& current) {
  NJ_RETURN_IF_ERROR(CheckDeadline(request_));
  NJ_ASSIGN_OR_RETURN(std::vector<QueuedTicket> ahead, KeepPlace());
  QueuedTicket own = std::move(ahead.back());
  ahead.pop_back();
  NJ_ASSIGN_OR_RETURN(const std::string wait, DescribeWait(current, ahead));
  // If it was starting its job, another command has been faster.
  if (!own.ticket.starting().empty() || own.ticket.waits_for() != wait) {
    own.ticket.clear_starting();
    own.ticket.set_waits_for(wait);
    NJ_RETURN_IF_ERROR(queue_.Rewrite(own));
  }
  if (wait.empty()) {
    for (const QueuedTicket& queued : ahead) {
      if (!queued.waits()) NJ_RETURN_IF_ERROR(PassOver(queued));
    }
    return true;
  }
  // No wait mends a --max-cores that is too low for an idle cluster, and later jobs would wait too.
  if (!has_waited()) NJ_RETURN_IF_ERROR(room_.WithinMaxCores({}).status());
  if (std::exchange(said_, wait) != wait) {
    std::cerr << absl::StrCat("Queued as ", ticket_.command(), ". Waiting for ", wait, ".\n");
  }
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
