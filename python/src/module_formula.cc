#include "module_formula.h"

#include <absl/cleanup/cleanup.h>

#include "job/module.h"
#include "job/outputs.h"
#include "learn/calibration/day_levels.h"
#include "learn/client/throwing.h"
#include "serving/predict/live_model.h"

namespace nightjar::python {
namespace {

constexpr size_t kRowsOfForward = 1024;

std::atomic<bool> is_exiting = false;
std::atomic<int> calls_under_way = 0;
thread_local int own_calls = 0;

// Calls `call` with the GIL. False, and does nothing, if Python is exiting.
bool CallPython(auto call) {
  ++calls_under_way;
  ++own_calls;
  const absl::Cleanup done = [] {
    --own_calls;
    --calls_under_way;
  };
  if (is_exiting) return false;
  const LiveModel::ForksMayPass forks;  // A thread may fork while it holds the GIL.
  const py::gil_scoped_acquire gil;
  call();
  return true;
}

// Any thread may drop the last reference.
std::shared_ptr<py::object> ShareAmongThreads(py::object object) {
  const auto drop = [](py::object* held) {
    const std::unique_ptr<py::object> owned(held);
    const py::handle reference = owned->release();
    CallPython([&] { reference.dec_ref(); });
  };
  return {new py::object(std::move(object)), drop};
}

class ModuleFormula final : public Formula {
 public:
  ModuleFormula(const Model& model, std::shared_ptr<py::object> code)
      : model_(model),
        code_(std::move(code)),
        batch_(model.job(), [this](ModuleBatch&, bool) { Forward(); }) {}

  const py::object& code() const { return *code_; }

  std::unique_ptr<Formula> Share() const override {
    return std::make_unique<ModuleFormula>(model_, code_);
  }
  size_t RowsAtOnce() const override { return kRowsOfForward; }

  void Score(const Rows& rows, std::span<float> scores) override {
    HoldWithEmbeddings(model_, rows, batch_);
    batch_.Score();
    if (outputs_.size() != scores.size()) throw Error("the module has other labels than its model");
    if (model_.job().input().outputs().empty()) {
      const size_t labels = scores.size() / rows.size();
      for (size_t i = 0; i < scores.size(); ++i) {
        scores[i % labels * rows.size() + i / labels] = outputs_[i];
      }
    } else {
      batch_.SetOutputs({0, rows.size()}, outputs_);
      std::ranges::copy(batch_.margins(), scores.begin());
    }
    AddLevelsOfOutputs(model_.job().averages(), rows, scores);
  }

  absl::StatusOr<Effects> Explain(const Rows& /*rows*/, size_t /*row*/) override {
    return absl::InvalidArgumentError("a PyTorch module cannot be explained");
  }

  bool HasWeight(size_t column, Feature feature, bool /*is_item*/) const override {
    return std::ranges::any_of(batch_.KeysOf(column, feature), [&](const auto& embedding) {
      return model_.matrix(embedding.first).HasWeight(embedding.second);
    });
  }

 private:
  void Forward() {
    const bool called = CallPython([&] {
      const Array<float> outputs(code_->attr("score")(PublishedModule{&model_}, &batch_));
      outputs_.assign(View(outputs).begin(), View(outputs).end());
    });
    if (!called) throw Error("Python is exiting");
  }

  const Model& model_;
  const std::shared_ptr<py::object> code_;
  ModuleBatch batch_;
  std::vector<float> outputs_;  // [row][label]
};

}  // namespace

ModuleFormulaMaker MakerOfFormulas(py::function make) {
  return [make = ShareAmongThreads(std::move(make)), has_made = std::make_shared<bool>()](
             const Model& model) -> absl::StatusOr<std::unique_ptr<Formula>> {
    NJ_RETURN_IF_ERROR(CheckModuleFits(model.job()));
    absl::StatusOr<std::unique_ptr<Formula>> formula = absl::CancelledError("Python is exiting");
    CallPython([&] {
      try {
        py::object code = (*make)(PublishedModule{&model});
        formula = std::make_unique<ModuleFormula>(model, ShareAmongThreads(std::move(code)));
        *has_made = true;
      } catch (const py::error_already_set& error) {
        if (!*has_made) throw;
        const py::object words =
            py::module_::import("traceback").attr("format_exception_only")(error.value());
        formula = absl::FailedPreconditionError(py::str("")
                                                    .attr("join")(words)
                                                    .attr("strip")()
                                                    .attr("encode")("utf-8", "replace")
                                                    .cast<std::string>());
      }
    });
    return formula;
  };
}

py::object CodeOf(const Model& model) {
  ThrowIfError(model.CheckScores());
  return dynamic_cast<const ModuleFormula&>(model.formulas()->first()).code();
}

void HoldWithEmbeddings(const Model& model, const Rows& rows, ModuleBatch& batch) {
  for (const KeyedValues& part : batch.Hold(rows)) {
    if (part.matrix == MatrixOfTensor(model.job().module(), 0)) break;  // The module has those.
    const std::span values = std::get<std::span<float>>(part.values);
    ThrowIfError(model.Read([&] { model.matrix(part.matrix).Copy(part.keys, values); }));
  }
}

bool IsInModuleCode() { return own_calls > 0; }

void GuardModuleCodeAtExit() {
  const auto await_calls = [] {
    const WithoutGil gil;
    is_exiting = true;
    while (calls_under_way > own_calls) std::this_thread::sleep_for(1ms);
  };
  py::module_::import("atexit").attr("register")(py::cpp_function(await_calls));
  // A forked child has none of the other threads.
  py::module_::import("os").attr("register_at_fork")(
      py::arg("after_in_child") = py::cpp_function([] { calls_under_way = own_calls; }));
}

}  // namespace nightjar::python
