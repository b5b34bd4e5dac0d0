#include "cli/submit/label_options.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include "cli/submit/option_values.h"
#include "data/input/encode/column_names.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

// A column's own name may hold a colon, so only these two kinds of ending are settings.
absl::StatusOr<pb::Output> ParseLabelOption(std::string text) {
  using pb::Output;
  Output output;
  for (size_t colon = 0; (colon = text.rfind(':')) != std::string::npos; text.resize(colon)) {
    const std::string setting = text.substr(colon + 1);
    const std::string value = setting.substr(setting.find('=') + 1);
    if (setting.starts_with("given=") && !value.empty()) {
      output.set_given(value);
    } else if (setting.starts_with("loss=")) {
      NJ_ASSIGN_OR_RETURN(const auto loss,
                          ParseChoice<Output::Loss>(value, {{"logistic", Output::LOGISTIC},
                                                            {"squared", Output::SQUARED},
                                                            {"poisson", Output::POISSON},
                                                            {"gamma", Output::GAMMA}}));
      output.set_loss(loss);
    } else {
      break;
    }
  }
  output.set_label(text);
  return output;
}

std::string ListLabelOptions(const pb::InputSpec& input) {
  if (input.outputs().empty()) return "one label of clicks";
  return absl::StrJoin(input.outputs(), " ", [](std::string* text, const pb::Output& output) {
    absl::StrAppend(text, "--label ", AsLabelOption(output));
  });
}

absl::Status CheckOutput(const pb::InputSpec& input, int place) {
  const pb::Output& output = input.outputs(place);
  const auto refuse = [&](const auto&... reason) {
    return absl::InvalidArgumentError(
        absl::StrCat("--label ", AsLabelOption(output), ": ", reason...));
  };
  const Names labels = LabelsOfOutputs(input);
  if (output.label().empty()) return refuse("the column has no name");
  if (std::ranges::count(labels, output.label()) > 1) return refuse("that column is a label twice");
  if (place > 0 && output.label() == NamesOfOutputs(input)[0])
    return refuse("`serve` gives that name to the first output. Rename the column");
  if (output.given().empty()) return absl::OkStatus();
  if (place == 0) return refuse("the first label is learnt from every row, so it takes no given=");
  const int given = PlaceOfOutput(input, output.given()).value_or(place);
  if (given >= place) {
    return refuse("given= must name an earlier label, and those are ",
                  ListNames(Names(labels.begin(), labels.begin() + place)));
  }
  if (!TakesNegatives(input.outputs(given).loss())) return absl::OkStatus();
  return refuse("given= cannot name a label with loss=squared");
}

}  // namespace

absl::Status AddLabelOption(const std::string& text, pb::InputSpec& input) {
  NJ_ASSIGN_OR_RETURN(const pb::Output output, ParseLabelOption(text));
  if (input.label().empty() && input.outputs().empty()) {
    input.set_label(output.label());
    if (!IsAmount(output) && output.given().empty()) return absl::OkStatus();
  } else if (input.outputs().empty()) {
    input.add_outputs()->set_label(input.label());
  }
  *input.add_outputs() = output;
  return absl::OkStatus();
}

absl::Status CheckOutputs(pb::JobSpec::Model model, const pb::InputSpec& input) {
  if (input.outputs().empty()) return absl::OkStatus();
  for (int place = 0; place < input.outputs_size(); ++place)
    NJ_RETURN_IF_ERROR(CheckOutput(input, place));
  const auto refuse = [](const auto&... reason) {
    return absl::InvalidArgumentError(
        absl::StrCat("a second --label, or a loss other than logistic, ", reason...));
  };
  if (model != pb::JobSpec::DEEP && model != pb::JobSpec::TORCH)
    return refuse("needs --model deep, or a PyTorch module");
  if (input.format() != pb::InputSpec::CSV) return refuse("needs --format csv or parquet");
  if (!input.trials().empty()) return refuse("needs a row for each impression: leave out --trials");
  if (IsAmount(input.outputs(0)) && !input.positive().empty()) {
    return absl::InvalidArgumentError("--positive is for a first label with loss=logistic");
  }
  if (input.outputs_size() <= kMostOutputs) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("a job takes --label at most ", kMostOutputs, " times"));
}

absl::Status InheritOutputs(const pb::InputSpec& previous, pb::InputSpec& input) {
  if (!HaveSameOutputs(previous, input)) {
    return absl::InvalidArgumentError(
        absl::StrCat("the model of --init has ", ListLabelOptions(previous), ", and this job has ",
                     ListLabelOptions(input), ". Other outputs need a new model"));
  }
  *input.mutable_outputs() = previous.outputs();
  return absl::OkStatus();
}

}  // namespace nightjar
