// The input options and the reading that the reference tools share.
#pragma once

#include <CLI/CLI.hpp>
#include <map>

#include "data/input/plan/planner.h"

namespace nightjar {

template <typename T>
T OrThrow(absl::StatusOr<T> result) {
  if (!result.ok()) throw std::runtime_error(std::string(result.status().message()));
  return *std::move(result);
}

class DataSet {
 public:
  void AddOptions(CLI::App& app) {
    const std::map<std::string, pb::InputSpec::Format> formats = {
        {"criteo", pb::InputSpec::CRITEO},
        {"csv", pb::InputSpec::CSV},
        {"libsvm", pb::InputSpec::LIBSVM},
        {"ratings", pb::InputSpec::RATINGS}};
    app.add_option("--data", train_paths_)->required();
    app.add_option("--eval", test_paths_)->required();
    app.add_option("--format", format_)->transform(CLI::CheckedTransformer(formats))->required();
    app.add_option("--label", *spec_.mutable_label());
    app.add_option("--weight", *spec_.mutable_weight());
    app.add_option("--ignore", ignored_)->delimiter(',');
    app.add_option("--cross", crosses_);
    app.add_option("--model", model_)->check(CLI::IsMember({"lr", "fm", "deep"}));
  }

  void Survey() {
    spec_.set_format(format_);
    for (const std::string& column : ignored_) spec_.add_ignore(column);
    for (const std::string& cross : crosses_) spec_.add_crosses(cross);
    train_ = OrThrow(SurveyInput(train_paths_, spec_));
    test_ = OrThrow(SurveyInput(test_paths_, train_.spec));
  }

  bool ratings() const { return format_ == pb::InputSpec::RATINGS; }
  pb::JobSpec::Model model() const {
    if (ratings()) return pb::JobSpec::MF;
    if (model_ == "deep") return pb::JobSpec::DEEP;
    return model_ == "fm" ? pb::JobSpec::FM : pb::JobSpec::LR;
  }
  const InputSurvey& train() const { return train_; }
  const InputSurvey& test() const { return test_; }

 private:
  std::vector<std::string> train_paths_;
  std::vector<std::string> test_paths_;
  std::vector<std::string> ignored_;
  std::vector<std::string> crosses_;
  std::string model_;
  pb::InputSpec::Format format_ = pb::InputSpec::CRITEO;
  pb::InputSpec spec_;
  InputSurvey train_;
  InputSurvey test_;
};

// Visits all rows in file order, some hundreds at a time.
template <typename Visit>
void ReadAll(const InputSurvey& input, Visit visit) {
  SplitReader reader(input.spec, WholeFiles(input.files));
  for (Rows rows; OrThrow(reader.Read(512, rows)) > 0; rows.clear()) visit(rows);
}

}  // namespace nightjar
