// Tasks, pulls and feeds, over NumPy arrays.
#include <pybind11/chrono.h>

#include <cmath>
#include <mutex>

#include "binding.h"
#include "learn/client/program.h"
#include "learn/client/scoring_lots.h"
#include "registry/model_io/metrics.h"

namespace nightjar::python {
namespace {

using namespace pybind11::literals;

constexpr size_t kFewestScoredRows = 256;

// Lets other Python threads run, but not into the library, which serves one thread at a time.
class InLibrary {
 public:
  // Lets them in again while the library calls Python, which may wait for another thread's pull.
  struct Callback {
    Callback() { mutex_.unlock(); }
    Callback(const Callback&) = delete;
    Callback& operator=(const Callback&) = delete;
    ~Callback() { mutex_.lock(); }
  };

 private:
  static inline std::recursive_mutex mutex_;
  WithoutGil gil_;
  std::lock_guard<std::recursive_mutex> lock_{mutex_};
};

using Guard = py::call_guard<InLibrary>;

// A pull, with the shapes of its results.
struct ShapedPull {
  Pulled pulled;
  std::vector<size_t> sizes;
  std::vector<MatrixInfo> matrices;
};

Precision PrecisionOf(bool bfloat16) {
  return bfloat16 ? Precision::kBfloat16 : Precision::kFloat32;
}

std::vector<uint32_t> ToCounts(const py::object& object, py::ssize_t keys) {
  const Array<int64_t> given(ArrayOfKind(object, "iu", "counts must be integers"));
  if (given.ndim() != 1 || given.size() != keys) throw Error("each key needs one count");
  std::vector<uint32_t> counts;
  counts.reserve(keys);
  for (const int64_t count : View(given)) {
    if (count < 0) throw Error("a count is negative");
    counts.push_back(std::min<int64_t>(count, UINT32_MAX));
  }
  return counts;
}

KeySet Route(const Task& task, MatrixId matrix, const py::object& object, const py::object& given) {
  const Array<Key> keys = ToKeys(object);
  const std::vector<uint32_t> counts =
      given.is_none() ? std::vector<uint32_t>() : ToCounts(given, keys.size());
  const InLibrary guard;
  return task.Route(matrix, View(keys), counts);
}

void CheckShape(const py::array& array, size_t keys, size_t width) {
  const bool fits = array.ndim() == (array.ndim() == 1 && width == 1 ? 1 : 2) &&
                    static_cast<size_t>(array.shape(0)) == keys &&
                    static_cast<size_t>(array.size()) == keys * width;
  if (fits || (keys == 0 && array.size() == 0)) return;
  throw Error(py::str("expected values of shape ({}, {}), not {}")
                  .format(keys, width, array.attr("shape"))
                  .cast<std::string>());
}

void Push(Task& task, const KeySet& keys, const py::object& object, bool bfloat16, bool int8) {
  if (bfloat16 && int8) throw Error("a push is either bfloat16 or int8");
  const MatrixInfo& matrix = task.job().matrices[keys.matrix()];
  const py::array given = matrix.integer
                              ? ArrayOfKind(object, "iub", "this matrix takes only integers")
                              : ArrayOfKind(object, "iubf", "values must be real numbers");
  CheckShape(given, keys.size(), matrix.width);
  if (matrix.integer) {
    const Array<int64_t> values(given);
    if (given.dtype().kind() == 'u' &&
        std::ranges::any_of(View(values), [](int64_t v) { return v < 0; })) {
      throw Error("a value is too large for a signed 64-bit integer");
    }
    const InLibrary guard;
    task.Push(keys, View(values));
  } else {
    const Array<float> values(given);
    const InLibrary guard;
    task.Push(keys, View(values), int8 ? Precision::kInt8 : PrecisionOf(bfloat16));
  }
}

ShapedPull Pull(Task& task, const std::vector<KeySet>& sets, uint32_t ahead, bool bfloat16) {
  ShapedPull pull{task.Pull(sets, {.ahead = ahead, .precision = PrecisionOf(bfloat16)})};
  for (const KeySet& set : sets) {
    pull.sizes.push_back(set.size());
    pull.matrices.push_back(task.job().matrices[set.matrix()]);
  }
  return pull;
}

template <typename T>
py::array Get(ShapedPull& pull, size_t index) {
  Array<T> values = NewArray<T>({pull.sizes[index], pull.matrices[index].width});
  const std::span<T> view(values.mutable_data(), values.size());
  {
    const InLibrary guard;
    pull.pulled.Get(index, view);
  }
  return values;
}

std::vector<py::array> Results(ShapedPull& pull) {
  std::vector<py::array> results;
  for (size_t index = 0; index < pull.sizes.size(); ++index) {
    results.push_back(pull.matrices[index].integer ? Get<int64_t>(pull, index)
                                                   : Get<float>(pull, index));
  }
  return results;
}

StepNumber Commit(Task& task, const std::optional<StepSummary>& summary) {
  return task.Commit(summary.value_or(StepSummary{{task.position(), task.position()}}));
}

std::shared_ptr<const pb::InputSpec> InputOf(const Task& task) {
  pb::JobSpec job;
  job.ParseFromString(task.job().spec);
  return std::make_shared<pb::InputSpec>(job.input());
}

struct EncodingFeed : Feed {
  explicit EncodingFeed(Task& task) : Feed(task), input(InputOf(task)) {}

  std::shared_ptr<const pb::InputSpec> input;
};

Scores ScoreSplit(const Task& task, const py::function& score, const RowSource& source) {
  EncodedRows rows{{}, InputOf(task)};
  const bool ratings = rows.input->format() == pb::InputSpec::RATINGS;
  pb::EvalSums sums;
  for (ScoringLots lots(kFewestScoredRows); source(rows, lots.rows());) {
    const InLibrary::Callback callback;
    const py::gil_scoped_acquire gil;
    const Time began = Time::clock::now();
    const Array<float> scores(score(py::cast(rows, py::return_value_policy::copy)));
    lots.Observe(rows.size(), Time::clock::now() - began);
    CheckShape(scores, rows.size(), 1);
    if (!std::ranges::all_of(View(scores), [](float value) { return std::isfinite(value); })) {
      throw Error("a held-out score is not finite");
    }
    AddScores(ratings ? ScoreType::kRating : ScoreType::kLogOdds, rows, View(scores), sums);
  }
  return {{sums.totals().begin(), sums.totals().end()},
          {sums.histogram().begin(), sums.histogram().end()}};
}

void Finish(Task& task, const std::optional<py::function>& score) {
  const InLibrary guard;
  if (!score) return task.Finish();
  task.Finish([&](const RowSource& source) { return ScoreSplit(task, *score, source); });
}

std::vector<Clock> Clocks(const Task& task) {
  std::vector<Clock> clocks(task.job().matrices.size());
  for (MatrixId matrix = 0; matrix < clocks.size(); ++matrix) clocks[matrix] = task.clock(matrix);
  return clocks;
}

void BindFeed(py::module_& module) {
  const auto read = [](EncodingFeed& feed, std::optional<size_t> max_rows) {
    EncodedRows rows{{}, feed.input};
    feed.Read(rows, max_rows.value_or(SIZE_MAX));
    return rows;
  };
  py::class_<EncodingFeed>(module, "Feed")
      .def(py::init<Task&>(), "task"_a)
      .def("begin_step", &Feed::BeginStep, "max_rows"_a, "max_time"_a = py::none(), Guard())
      .def("read", read, "max_rows"_a = py::none(), Guard())
      .def_property_readonly("redoing", &Feed::redoing)
      .def("end_step", &Feed::EndStep, Guard());
}

}  // namespace

void BindTask(py::module_& module) {
  py::class_<KeySet>(module, "KeySet")
      .def_property_readonly("matrix", &KeySet::matrix)
      .def("__len__", &KeySet::size);
  const auto ready = [](const ShapedPull& pull) { return pull.pulled.ready(); };
  py::class_<ShapedPull>(module, "Pulled").def("ready", ready, Guard()).def("wait", Results);

  py::class_<Task>(module, "Task")
      .def_property_readonly("id", &Task::id)
      .def_property_readonly("attempt", &Task::attempt)
      .def_property_readonly("job", &Task::job)
      .def_property_readonly("step", &Task::step)
      .def_property_readonly("clocks", Clocks)
      .def_property_readonly("position", &Task::position)
      .def_property_readonly("retired", &Task::retired)
      .def_property_readonly("saved_steps", &Task::saved_steps)
      .def_property_readonly("pace", &Task::pace)
      .def("keep_numbers", &Task::KeepNumbers, Guard())
      .def("redo", &Task::redo, "step"_a)
      .def("route", Route, "matrix"_a, "keys"_a, "counts"_a = py::none())
      .def("pull", Pull, "sets"_a, py::kw_only(), "ahead"_a = 0, "bfloat16"_a = false, Guard())
      .def("push", Push, "keys"_a, "values"_a, py::kw_only(), "bfloat16"_a = false,
           "int8"_a = false)
      .def("tick", &Task::Tick, "matrix"_a, Guard())
      .def("commit", Commit, "summary"_a = py::none(), Guard())
      .def("wait_until_saved", &Task::WaitUntilSaved, "step"_a, Guard())
      .def("peek_grant", &Task::PeekGrant, "split"_a, Guard())
      .def("await_grant", &Task::AwaitGrant, "split"_a, Guard())
      .def("finish", Finish, "score"_a = py::none())
      .def("fail", &Task::Fail, "message"_a, Guard());
  module.def(
      "join", [](const ProgramDigests& program) { return JoinWithProgram(program, CheckSignals); },
      "program"_a, Guard());
  BindFeed(module);
}

}  // namespace nightjar::python
