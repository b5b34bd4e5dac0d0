// A model as Python holds it.
#pragma once

#include "named_values.h"

namespace nightjar::python {

struct LoadedModel {
  explicit LoadedModel(std::unique_ptr<LiveModel> model) : live(std::move(model)) {}
  LoadedModel(const LoadedModel&) = delete;
  LoadedModel& operator=(const LoadedModel&) = delete;
  ~LoadedModel();  // Needs the GIL, as do the next two.

  // Logs why a new version is not in use, once for each reason.
  void WarnIfStale();
  // Logs it only once.
  void WarnOfLackedFolders(const NamedValues& values);

  std::unique_ptr<LiveModel> live;
  bool has_warned_of_folders = false;
  absl::Status seen;
  absl::Status logged;
  Time logged_at;
};

}  // namespace nightjar::python
