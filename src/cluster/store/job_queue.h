// The commands that wait to submit a job, by priority and then in order of arrival.
//
// The queue only makes the order fair. What gives a job its agents is the swap of the current
// record, so a command that wrongly believes it is first does no harm.
#pragma once

#include <memory>

#include "cluster/store/records.h"

namespace nightjar {

// A command that has not renewed its ticket for this long is dead or paused, and is passed over.
constexpr Duration kTicketLifetime = 10s;

struct QueuedTicket {
  std::string key;
  pb::Ticket ticket;
  StoreVersion version = kAbsent;
  bool alive = false;

  bool waits() const { return alive && !ticket.cancelled(); }
};

// Calls block and are thread-safe. Tickets that were not written with the secret are ignored.
class JobQueue {
 public:
  explicit JobQueue(std::shared_ptr<Store> store) : store_(std::move(store)) {}

  static std::string NewKey();

  // The first in line comes first.
  absl::StatusOr<std::vector<QueuedTicket>> Read() const;
  // Takes the place of another ticket for the same command, if there is one, or else the last.
  absl::Status Join(const std::string& key, pb::Ticket ticket) const;
  absl::Status Renew(const std::string& key) const {
    return store_->RenewLease(key, kTicketLifetime);
  }
  absl::Status Leave(const std::string& key) const { return store_->Delete(key); }
  // Removes another's ticket. Aborted if it has changed, as by being cancelled.
  absl::Status Remove(const QueuedTicket& queued) const {
    return store_->CompareAndDelete(queued.key, queued.version);
  }
  // Aborted if the ticket has changed since it was read.
  absl::Status Rewrite(const QueuedTicket& queued) const;
  // False if no such command is in the queue. Fails if it is already starting its job.
  absl::StatusOr<bool> Cancel(const std::string& command) const;

 private:
  std::shared_ptr<Store> store_;
};

}  // namespace nightjar
