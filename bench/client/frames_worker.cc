// The C++ side of python_vs_cpp.py: frames_worker KEYS_FILE KEYS_IN_STEP RESULT_FILE
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iostream>

#include "nightjar/client.h"

namespace nightjar {
namespace {

void Run(const std::string& keys_file, size_t keys_in_step, const std::string& result_file) {
  Task task = Task::Join();
  std::vector<Key> all(std::filesystem::file_size(keys_file) / sizeof(Key) / task.job().workers);
  const std::streamsize bytes = std::ssize(all) * std::streamsize{sizeof(Key)};
  std::ifstream(keys_file, std::ios::binary)
      .seekg(task.id() * bytes)
      .read(reinterpret_cast<char*>(all.data()), bytes);
  const size_t steps = all.size() / keys_in_step;
  const auto route = [&](size_t step) {
    return task.Route(0, std::span(all).subspan(step % steps * keys_in_step, keys_in_step));
  };
  const std::vector<float> ones(keys_in_step * task.job().matrices[0].width, 1);
  std::vector<float> values(ones.size());

  const auto start = std::chrono::steady_clock::now();
  const std::clock_t cpu_start = std::clock();
  KeySet keys = route(0);
  Pulled pulled = task.Pull({keys});
  for (size_t step = 0; step < steps; ++step) {
    const KeySet next = route(step + 1);
    pulled.Get(0, values);
    task.Push(keys, ones);
    pulled = task.Pull({next}, {.ahead = 1});
    task.Commit({});
    keys = next;
  }
  task.WaitUntilSaved(steps - 1);
  const std::chrono::duration<double> wall = std::chrono::steady_clock::now() - start;
  const double cpu = static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC;
  if (task.id() == 0) std::ofstream(result_file) << wall.count() << ' ' << cpu;
  task.Finish();
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) try {
  if (argc != 4) throw nightjar::Error("usage: frames_worker KEYS_FILE KEYS_IN_STEP RESULT_FILE");
  nightjar::Run(argv[1], std::stoul(argv[2]), argv[3]);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
