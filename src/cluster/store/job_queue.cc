#include "cluster/store/job_queue.h"

#include <absl/strings/str_cat.h>

#include "io/os/process.h"

namespace nightjar {
namespace {

constexpr char kQueuePrefix[] = "queue/";

}  // namespace

std::string JobQueue::NewKey() { return kQueuePrefix + RandomHex(8); }

absl::StatusOr<std::vector<QueuedTicket>> JobQueue::Read() const {
  NJ_ASSIGN_OR_RETURN(const std::vector<StoreEntry> entries, store_->List(kQueuePrefix));
  NJ_ASSIGN_OR_RETURN(const std::vector<bool> leased, store_->AreLeased(entries));
  std::vector<QueuedTicket> queue;
  for (size_t i = 0; i < entries.size(); ++i) {
    if (entries[i].signer != Signer::kUs) continue;
    NJ_ASSIGN_OR_RETURN(auto stored, DecodeRecord<pb::Ticket>(entries[i]));
    if (stored.record.place() == 0) stored.record.set_place(stored.version);
    queue.push_back({entries[i].key, std::move(stored.record), stored.version, leased[i]});
  }
  std::ranges::sort(queue, {}, [](const QueuedTicket& queued) {
    return std::tuple(-int64_t{queued.ticket.priority()}, queued.ticket.place(), queued.version);
  });
  return queue;
}

absl::Status JobQueue::Join(const std::string& key, pb::Ticket ticket) const {
  NJ_ASSIGN_OR_RETURN(const std::vector<QueuedTicket> queue, Read());
  const auto same = std::ranges::find_if(queue, [&](const QueuedTicket& queued) {
    return queued.ticket.command() == ticket.command() && !queued.ticket.cancelled();
  });
  if (same != queue.end()) ticket.set_place(same->ticket.place());
  NJ_RETURN_IF_ERROR(Renew(key));
  NJ_ASSIGN_OR_RETURN(const StoreEntry before, store_->Get(key));
  return store_->CompareAndSwap(key, before.version, EncodeRecord(std::move(ticket))).status();
}

absl::Status JobQueue::Rewrite(const QueuedTicket& queued) const {
  return store_->CompareAndSwap(queued.key, queued.version, EncodeRecord(queued.ticket)).status();
}

absl::StatusOr<bool> JobQueue::Cancel(const std::string& command) const {
  while (true) {
    NJ_ASSIGN_OR_RETURN(std::vector<QueuedTicket> queue, Read());
    // One that died as it started its job is past cancelling, and must not block that of its rerun.
    std::erase_if(queue, [&](const QueuedTicket& queued) {
      const pb::Ticket& ticket = queued.ticket;
      return ticket.command() != command || (!queued.alive && !ticket.starting().empty());
    });
    absl::Status marked;
    for (QueuedTicket& queued : queue) {
      if (const std::string& job = queued.ticket.starting(); !job.empty()) {
        return absl::FailedPreconditionError(
            absl::StrCat("it is just starting as job ", job, "; cancel that"));
      }
      queued.ticket.set_cancelled(true);
      marked.Update(Rewrite(queued));
    }
    if (marked.ok()) return !queue.empty();
    if (!absl::IsAborted(marked)) return marked;
  }
}

}  // namespace nightjar
