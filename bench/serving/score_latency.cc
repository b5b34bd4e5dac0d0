// Times nightjar/model.h on a file of Criteo's layout, each row of which is scored once.
//
//   score_latency MODEL FILE ROWS_PER_CALL [THREADS]
//
// It follows the model's folder, so a rollback meanwhile shows what a change of version costs.
#include <absl/strings/str_split.h>
#include <nightjar/model.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <fstream>
#include <numeric>
#include <span>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
constexpr size_t kColumns = 39;

double MicrosecondsSince(Clock::time_point start) {
  return std::chrono::duration<double, std::micro>(Clock::now() - start).count();
}

double ThreadMicroseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

std::atomic<double> cpu_microseconds = 0;  // Of all timed calls.

// A service has just parsed its request, so the values are split outside of the timed call.
void TimeCalls(nightjar_model* model, std::span<const std::string> lines, size_t rows,
               std::span<double> times) {
  nightjar_scorer* scorer = nightjar_scorer_create(model, nightjar_model_columns(model), kColumns);
  std::vector<nightjar_value> values;
  std::vector<float> predictions(rows);
  for (size_t call = 0; call < times.size(); ++call) {
    values.clear();
    for (const std::string& line : lines.subspan(call * rows, rows)) {
      for (const auto field : absl::StrSplit(line.c_str() + line.find('\t') + 1, '\t')) {
        values.push_back({field.data(), field.size()});
      }
    }
    if (scorer == nullptr || values.size() != rows * kColumns) std::abort();
    const double cpu_start = ThreadMicroseconds();
    const Clock::time_point start = Clock::now();
    if (nightjar_score(scorer, values.data(), rows, predictions.data()) != 0) std::abort();
    times[call] = MicrosecondsSince(start) / static_cast<double>(rows);
    cpu_microseconds += ThreadMicroseconds() - cpu_start;
  }
  nightjar_scorer_destroy(scorer);
}

}  // namespace

int main(int count, char** words) {
  if (count < 4) return std::puts("usage: score_latency MODEL FILE ROWS_PER_CALL [THREADS]");
  const size_t rows = std::stoul(words[3]);
  const size_t threads = count > 4 ? std::stoul(words[4]) : 1;
  std::vector<std::string> lines;
  std::ifstream file(words[2]);
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  const size_t calls = lines.size() / rows / threads;
  if (calls == 0) return std::puts("the file has too few rows");

  const Clock::time_point start = Clock::now();
  nightjar_model* model = nightjar_model_open(words[1], 0.05);
  if (model == nullptr) return std::puts(nightjar_error());
  const double load_seconds = MicrosecondsSince(start) / 1e6;
  const uint32_t first_version = nightjar_model_version(model);
  std::vector<double> times(calls * threads);
  {
    std::vector<std::jthread> workers;
    for (size_t i = 0; i < threads; ++i) {
      workers.emplace_back(TimeCalls, model, std::span(lines).subspan(i * calls * rows), rows,
                           std::span(times).subspan(i * calls, calls));
    }
  }
  std::ranges::sort(times);
  const auto at = [&](size_t permille) { return times[times.size() * permille / 1000]; };
  std::printf(
      "%zu a call, %zu threads: us a row mean %.2f, median %.2f, 99%% %.2f, 99.9%% %.2f, "
      "most %.0f, CPU %.2f; load %.2f s; version %u to %u\n",
      rows, threads, std::reduce(times.begin(), times.end()) / static_cast<double>(times.size()),
      at(500), at(990), at(999), times.back(),
      cpu_microseconds / static_cast<double>(times.size() * rows), load_seconds, first_version,
      nightjar_model_version(model));
  nightjar_model_close(model);
}
