#include "cli/commands/checksum_watch.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "registry/model_io/model_folder.h"

namespace nightjar {

void ChecksumWatch::Reading::TakeResult() {
  constexpr int kRestPerReading = 100;  // So the storage is left alone 99% of the time.
  if (!result.valid() || result.wait_for(0s) != std::future_status::ready) return;
  const auto [status, took] = result.get();
  if (!status.ok()) spdlog::warn("{}", std::string(status.message()));
  if (absl::IsUnavailable(status)) return;  // That says nothing about the model.
  damaged = !status.ok();
  next = Time::clock::now() + kRestPerReading * took;
}

bool ChecksumWatch::IsDamaged(const std::string& folder, const Manifest& version) {
  Reading& reading = readings_[folder];
  if (reading.job != version.job().id()) reading = {.job = version.job().id()};
  reading.TakeResult();
  if (reading.result.valid() || Time::clock::now() < reading.next) return reading.damaged;
  std::packaged_task task([folder, version] {
    const Time started = Time::clock::now();
    const absl::Status status = VerifyChecksums(folder, version);
    return std::pair<absl::Status, Duration>(status, Time::clock::now() - started);
  });
  reading.result = task.get_future();
  std::thread(std::move(task)).detach();  // Nothing must wait for storage that hangs.
  patience_ ? void(reading.result.wait_for(*patience_)) : reading.result.wait();
  reading.TakeResult();
  return reading.damaged;
}

}  // namespace nightjar
