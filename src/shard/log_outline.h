// Operations on a log's outline. One process writes all entries of a reign, so two logs that
// agree on an entry's reign and index agree on everything up to it.
#pragma once

#include "log/log_entry.h"
#include "protocol/replication.pb.h"

namespace nightjar {

inline uint64_t LastReign(const pb::LogOutline& log) {
  return log.reigns().empty() ? 0 : log.reigns().rbegin()->reign();
}

inline void ExtendOutline(pb::LogOutline& log, const EntryHeader& entry) {
  if (entry.reign != LastReign(log)) {
    pb::LogPosition& start = *log.add_reigns();
    start.set_reign(entry.reign);
    start.set_index(entry.index);
  }
  log.set_last_index(entry.index);
}

inline void CutOutline(pb::LogOutline& log, LogIndex last) {
  while (!log.reigns().empty() && log.reigns().rbegin()->index() > last) {
    log.mutable_reigns()->RemoveLast();
  }
  log.set_last_index(last);
}

// The last entry that both logs hold.
inline LogIndex CommonPrefix(const pb::LogOutline& a, const pb::LogOutline& b) {
  const auto end_of_reign = [](const pb::LogOutline& log, int i) {
    return i + 1 < log.reigns_size() ? log.reigns(i + 1).index() - 1 : log.last_index();
  };
  LogIndex common = 0;
  for (int i = 0; i < std::min(a.reigns_size(), b.reigns_size()); ++i) {
    if (a.reigns(i).reign() != b.reigns(i).reign()) break;
    common = std::min(end_of_reign(a, i), end_of_reign(b, i));
  }
  return common;
}

}  // namespace nightjar
