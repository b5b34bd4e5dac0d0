// Deals the job's splits to tasks, in file order, at each task's own pace.
#pragma once

#include "core/master/state/state_editor.h"

namespace nightjar {

// Gives the other tasks a leaving task's splits, but for the first `begun`, which steps on some
// shard have touched. Only between attempts: every shard must refuse the last, and the next must
// not have been launched. spec/leave.pml is the model.
void TakeBackSplits(StateEditor& state, TaskIndex id, uint64_t begun);

class Grants {
 public:
  explicit Grants(StateEditor& state);

  // Notes the task's pace from its newest report, and asks for a save if it is running short.
  void OnReport(TaskIndex id);
  // Tops up the tasks that have reported, in the draft. Called just before a save.
  void Deal();

  // The share of all splits that are wholly saved.
  double SavedShare() const;

 private:
  struct Reader {
    bool known = false;    // This master has had a report from the task.
    bool asked = true;     // It has reported since it was last topped up.
    uint64_t reading = 0;  // The highest sequence number that it has reached.
    double lately = 0;     // Splits that it has finished, fading with time.
    uint64_t wanted = 0;   // Splits to hold, from the one that it is reading.
  };
  struct Outlook {
    double total_lately = 0;
    double total_rate = 0;  // Splits a second.
    double total_time_share = 0;
    double outstanding = 0;  // Splits not yet finished, granted or not.
    uint32_t open_tasks = 0;
    TaskIndex fastest = 0;
  };

  uint64_t Held(TaskIndex id) const;
  void AddNewTasks();
  void Fade();
  Outlook Survey() const;
  double RelativeTimeShare(TaskIndex id, const Outlook& outlook) const;
  bool ShouldEndEarly(TaskIndex id, const Outlook& outlook) const;
  uint64_t Wanted(TaskIndex id, const Outlook& outlook) const;
  bool WouldFinishLate(TaskIndex id, const Outlook& outlook) const;

  StateEditor& state_;
  const Cluster& cluster_ = state_.view();
  const uint64_t total_;
  std::vector<Reader> readers_;
  std::optional<Moment> faded_;
  double window_seconds_ = 0;  // The time that `lately` covers, fading likewise.
};

}  // namespace nightjar
