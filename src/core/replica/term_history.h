// Operations on a log's term history. One process writes all entries of a term, so two logs that
// agree on an entry's term and index agree on everything up to it.
#pragma once

#include "core/protocol/replication.pb.h"
#include "core/storage/log_entry.h"

namespace nightjar {

inline uint64_t LastTerm(const pb::TermHistory& log) {
  return log.terms().empty() ? 0 : log.terms().rbegin()->term();
}

inline pb::LogPosition PositionInLog(const pb::TermHistory& log, LogIndex index) {
  pb::LogPosition position;
  position.set_index(index);
  for (const pb::LogPosition& start : log.terms()) {
    if (start.index() <= index) position.set_term(start.term());
  }
  return position;
}

inline void ExtendHistory(pb::TermHistory& log, const EntryHeader& entry) {
  if (entry.term != LastTerm(log)) {
    pb::LogPosition& start = *log.add_terms();
    start.set_term(entry.term);
    start.set_index(entry.index);
  }
  log.set_last_index(entry.index);
}

inline void CutHistory(pb::TermHistory& log, LogIndex last) {
  while (!log.terms().empty() && log.terms().rbegin()->index() > last) {
    log.mutable_terms()->RemoveLast();
  }
  log.set_last_index(last);
}

// The last entry that both logs hold.
inline LogIndex CommonPrefix(const pb::TermHistory& a, const pb::TermHistory& b) {
  const auto end_of_term = [](const pb::TermHistory& log, int i) {
    return i + 1 < log.terms_size() ? log.terms(i + 1).index() - 1 : log.last_index();
  };
  LogIndex common = 0;
  for (int i = 0; i < std::min(a.terms_size(), b.terms_size()); ++i) {
    if (a.terms(i).term() != b.terms(i).term()) break;
    common = std::min(end_of_term(a, i), end_of_term(b, i));
  }
  return common;
}

}  // namespace nightjar
