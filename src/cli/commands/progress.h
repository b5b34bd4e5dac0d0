// What `train` tells its user.
#pragma once

#include <set>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "cli/submit/job_result.h"
#include "cli/submit/submit.h"
#include "core/protocol/status.pb.h"

namespace nightjar {

// On a terminal, one line that is rewritten. In a log, new lines that come ever more rarely.
class ProgressDisplay {
 public:
  ProgressDisplay();
  ~ProgressDisplay();

  bool IsDue() const { return Time::clock::now() >= next_; }
  void Show(std::string line);
  // On a line that stays, whenever the page has moved.
  void ShowPage(const std::string& url);
  // Likewise the last words of a worker that has crashed, unless the job's failure will quote them.
  void ShowCrash(const pb::JobStatus& status);
  // Likewise each continuation of the job's chain that has not been shown.
  void ShowContinuations(const pb::JobRecord& job);
  void ShowUndoneResize(const pb::CurrentJob& job);

 private:
  const bool terminal_;
  const Time started_ = Time::clock::now();
  Time next_;
  bool shown_ = false;
  std::string page_url_;
  std::string undone_resize_;
  int shown_continuations_ = 0;
  std::set<std::string> shown_crashes_;  // By last line, since paths differ between machines.
};

void AnnounceJob(const Submission& submission);

void AnnounceSkippedLines(const pb::JobSpec& job, const pb::JobStatus& outcome);

// Prints the score of the job's own version.
void AnnounceResult(const pb::JobSpec& job, const JobResult& result, bool replayed);

}  // namespace nightjar
