// A custom worker with the traffic of examples/factorization_machine.py, and none of its
// arithmetic.
#include <absl/container/flat_hash_set.h>

#include <iostream>

#include "nightjar/client.h"

int main() try {
  using namespace nightjar;
  Task task = Task::Join();
  Feed feed(task);
  Rows rows;
  while (feed.BeginStep(task.job().step_rows)) {
    absl::flat_hash_set<Key> distinct;
    while (feed.Read(rows, 1024)) {
      for (const auto& column : rows.columns) distinct.insert(column.begin(), column.end());
    }
    const KeySet keys = task.Route(0, std::vector(distinct.begin(), distinct.end()));
    std::vector<float> values(keys.size() * task.job().matrices[0].width);
    task.Pull({keys}).Get(0, values);
    task.Push(keys, values);
    task.Commit(feed.EndStep());
  }
  task.Finish();
} catch (const nightjar::Superseded&) {
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
