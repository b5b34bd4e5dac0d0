// Counts the rows with and without a click, exactly, whatever fails.
//
//   nightjar run count_clicks.toml --data LOGS --out COUNTS -- ./count_clicks
//   nightjar dump COUNTS
#include <nightjar/client.h>

#include <array>
#include <iostream>

int main() try {
  nightjar::Task task = nightjar::Task::Join();
  nightjar::Feed feed(task);
  nightjar::Rows rows;
  const nightjar::KeySet labels = task.Route(0, std::array<nightjar::Key, 2>{0, 1});
  while (feed.BeginStep(task.job().step_rows)) {
    std::array<int64_t, 2> counts{};
    while (feed.Read(rows, 1024)) {
      for (const float label : rows.labels) ++counts[label > 0 ? 1 : 0];
    }
    task.Push(labels, counts);
    task.Commit(feed.EndStep());
  }
  task.Finish();
} catch (const nightjar::Superseded&) {
  return 0;
} catch (const nightjar::Error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
