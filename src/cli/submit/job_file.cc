#include "cli/submit/job_file.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <toml++/toml.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "cli/submit/option_values.h"
#include "core/table/idleness.h"
#include "core/table/matrix_spec.h"
#include "io/blob/blob.h"
#include "io/os/logins.h"

namespace nightjar {
namespace {

absl::Status ErrorAt(const toml::source_region& where, const std::string& message) {
  return absl::InvalidArgumentError(
      absl::StrCat(*where.path, ":", where.begin.line, ": ", message));
}

std::string OptionName(const toml::key& key) {
  return absl::StrReplaceAll(std::string(key.str()), {{"_", "-"}});
}

absl::StatusOr<std::string> ScalarText(const toml::node& node) {
  if (const auto* text = node.as_string()) {
    if (HasUnclearLogin(text->get())) return ErrorAt(node.source(), kUnclearLogin);
    return TakeLogin(text->get());
  }
  if (const auto* flag = node.as_boolean()) return flag->get() ? "true" : "false";
  if (const auto* whole = node.as_integer()) return absl::StrCat(whole->get());
  if (const auto* real = node.as_floating_point()) return absl::StrFormat("%.15g", real->get());
  return ErrorAt(node.source(), "expected one string or number");
}

absl::StatusOr<std::vector<std::string>> Texts(const toml::node& node, bool allow_list) {
  std::vector<std::string> texts;
  if (const toml::array* list = node.as_array(); list != nullptr && allow_list) {
    for (const toml::node& item : *list) {
      NJ_ASSIGN_OR_RETURN(texts.emplace_back(), ScalarText(item));
    }
  } else {
    NJ_ASSIGN_OR_RETURN(texts.emplace_back(), ScalarText(node));
  }
  return texts;
}

// Each as KEY=VALUE, from a table, a list or one string. Unlike other text, a param keeps its
// logins.
absl::StatusOr<std::vector<std::string>> ParamTexts(const toml::node& node) {
  std::vector<std::string> texts;
  const auto add = [&](const std::string& start, const toml::node& value) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(const std::string text,
                        value.is_string() ? value.as_string()->get() : ScalarText(value));
    texts.push_back(start + text);
    return absl::OkStatus();
  };
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, value] : *table) {
      const std::string word(key.str());
      if (absl::StrContains(word, '=')) return ErrorAt(key.source(), "this key has a '='");
      NJ_RETURN_IF_ERROR(add(word + "=", value));
    }
  } else if (const toml::array* list = node.as_array()) {
    for (const toml::node& item : *list) NJ_RETURN_IF_ERROR(add("", item));
  } else {
    NJ_RETURN_IF_ERROR(add("", node));
  }
  return texts;
}

absl::Status SetMatrixKey(const std::string& key, const std::string& text, MatrixOptions& matrix) {
  if (key == "name") return Assign(matrix.name, absl::StatusOr<std::string>(text));
  if (key == "from") {
    matrix.from = text;
    return text.empty() ? absl::InvalidArgumentError("is empty") : CheckScheme(text);
  }
  if (key == "size") return Assign(matrix.size, ParseWhole(text, 1, kMaxWeights));
  if (key == "width") return Assign(matrix.width, ParseWhole(text, 1, 1 << 16));
  if (key == "init-scale") return Assign(matrix.init_scale, ParseReal(text, 0, kMostRate));
  if (key == "min-count") return Assign(matrix.min_count, ParseWhole(text, 1, kMaxMinCount));
  if (key == "expire-after") return Assign(matrix.expire_after, ParseWhole(text, 1, kMaxIdleDays));
  if (key == "precision") {
    return Assign(matrix.bfloat16,
                  ParseChoice<bool>(text, {{"float32", false}, {"bfloat16", true}}));
  }
  if (key == "l1") return Assign(matrix.l1, ParseReal(text, 0, kMostRate));
  if (key == "l2") return Assign(matrix.l2, ParseReal(text, 0, kMostRate));
  if (key == "learning-rate") {
    return Assign(matrix.learning_rate, ParseReal(text, kLeastLearningRate, kMostRate));
  }
  if (key == "schedule") {
    return Assign(matrix.rate_falls,
                  ParseChoice<bool>(text, {{"constant", false}, {"linear", true}}));
  }
  if (key == "rule") {
    return Assign(matrix.rule, ParseChoice<pb::MatrixSpec::Rule>(
                                   text, {{"sum", pb::MatrixSpec::FLOAT_SUM},
                                          {"count", pb::MatrixSpec::INTEGER_SUM},
                                          {"rowwise-adagrad", pb::MatrixSpec::ROWWISE_ADAGRAD},
                                          {"adam", pb::MatrixSpec::WINDOW_ADAM},
                                          {"shampoo", pb::MatrixSpec::SHAMPOO},
                                          {"adagrad", pb::MatrixSpec::WINDOW_ADAGRAD}}));
  }
  return absl::InvalidArgumentError("is not a key of [[matrix]]");
}

absl::StatusOr<MatrixOptions> ReadMatrix(const toml::table& table) {
  MatrixOptions matrix;
  for (const auto& [key, node] : table) {
    const std::string name = OptionName(key);
    if (name == "columns") {
      NJ_ASSIGN_OR_RETURN(matrix.columns, Texts(node, /*allow_list=*/true));
      continue;
    }
    NJ_ASSIGN_OR_RETURN(const std::string text, ScalarText(node));
    if (const absl::Status set = SetMatrixKey(name, text, matrix); !set.ok()) {
      return ErrorAt(key.source(), absl::StrCat("'", name, "' ", set.message()));
    }
  }
  if (matrix.name.empty()) return ErrorAt(table.source(), "this [[matrix]] needs a name");
  return matrix;
}

absl::StatusOr<std::vector<MatrixOptions>> ReadMatrices(const toml::node& node) {
  if (!node.is_array_of_tables()) {
    return ErrorAt(node.source(), "give each matrix in a table that starts with [[matrix]]");
  }
  std::vector<MatrixOptions> matrices;
  for (const toml::node& table : *node.as_array()) {
    NJ_ASSIGN_OR_RETURN(MatrixOptions matrix, ReadMatrix(*table.as_table()));
    if (std::ranges::count(matrices, matrix.name, &MatrixOptions::name) > 0) {
      return ErrorAt(table.source(), absl::StrCat("two matrices are named '", matrix.name, "'"));
    }
    matrices.push_back(std::move(matrix));
  }
  return matrices;
}

// The length of the string or comment at the start of `text`.
size_t LengthOfLiteral(std::string_view text) {
  const bool is_long = text.starts_with(R"(""")") || text.starts_with("'''");
  const std::string_view end = text[0] == '#' ? "\n" : text.substr(0, is_long ? 3 : 1);
  size_t at = end.size();
  while (at < text.size() && !text.substr(at).starts_with(end)) {
    at += text[0] == '"' && text[at] == '\\' ? 2 : 1;
  }
  // A long string may end in quotes of its own.
  return std::min(is_long ? text.find_first_not_of(text[0], at) : at + 1, text.size());
}

// The parser recurses once for each part of a dotted key, and sets no limit on those.
absl::Status RefuseDeepKeys(const std::string& path) {
  constexpr size_t kMostPoints = 1000;
  NJ_ASSIGN_OR_RETURN(const std::string bytes, ReadBlob(path));
  size_t points = 0;  // On this line.
  for (std::string_view text = bytes; !text.empty();) {
    const char first = text[0];
    points = first == '\n' || first == '#' ? 0 : points + (first == '.' ? 1 : 0);
    if (points > kMostPoints) {
      return absl::InvalidArgumentError(absl::StrCat(path, ": a key has too many dotted parts"));
    }
    text.remove_prefix(first == '"' || first == '\'' || first == '#' ? LengthOfLiteral(text) : 1);
  }
  return absl::OkStatus();
}

absl::StatusOr<toml::table> ParseToml(const std::string& path) {
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    return absl::InvalidArgumentError(absl::StrCat("there is no job file at ", path));
  }
  NJ_RETURN_IF_ERROR(RefuseDeepKeys(path));
  try {
    return toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    return ErrorAt(error.source(), std::string(error.description()));
  }
}

absl::StatusOr<JobFile> ReadJobTable(const toml::table& root) {
  JobFile file;
  for (const auto& [key, node] : root) {
    const std::string name = OptionName(key);
    if (name == "matrix" || (name == "matrices" && node.is_array())) {
      NJ_ASSIGN_OR_RETURN(file.matrices, ReadMatrices(node));
      file.only_starts_tables = true;
      for (const toml::node& table : *node.as_array()) {
        file.only_starts_tables &=
            table.as_table()->size() == 2 && table.as_table()->contains("from");
        for (const auto& entry : *table.as_table()) {
          const std::string given = OptionName(entry.first);
          for (const char* custom :
               {"width", "rule", "init-scale", "min-count", "expire-after", "precision", "from"}) {
            if (given == custom) file.custom_key = given;
          }
        }
      }
      // The job's record keeps this text, and a URL in it may have a password.
      toml::array recorded = *node.as_array();
      for (size_t i = 0; i < recorded.size(); ++i) {
        const std::string& from = file.matrices[i].from;
        if (!from.empty()) recorded[i].as_table()->insert_or_assign("from", from);
      }
      std::ostringstream text;
      text << toml::json_formatter(recorded);
      file.matrices_text = text.str();
      std::ostringstream tables;
      tables << toml::table{{"matrix", recorded}};
      file.matrices_toml = tables.str();
      continue;
    }
    if (name == "program") {
      if (!node.is_array() || !node.is_homogeneous(toml::node_type::string)) {
        return ErrorAt(key.source(),
                       R"('program' must be a list, such as ["python3", "train.py"])");
      }
      for (const toml::node& word : *node.as_array())
        file.program.push_back(word.as_string()->get());
      continue;
    }
    const auto option = std::ranges::find(OptionTable(), name, &OptionInfo::name);
    if (option == OptionTable().end()) {
      return ErrorAt(key.source(), absl::StrCat("unknown key '", std::string(key.str()), "'"));
    }
    if (file.options.contains(name)) {
      return ErrorAt(key.source(), absl::StrCat("'", name, "' is given twice"));
    }
    if (name == "secret") {
      toml::table rest = root;
      rest.erase(key);
      file.text_without_secrets = (std::ostringstream() << rest << '\n').str();
    }
    if (name == "param" || name == "secret") {
      NJ_ASSIGN_OR_RETURN(file.options[name], ParamTexts(node));
      continue;
    }
    const bool is_list = option->kind == OptionInfo::kNames ||
                         option->kind == OptionInfo::kRepeated ||
                         option->kind == OptionInfo::kPaths;
    NJ_ASSIGN_OR_RETURN(file.options[name], Texts(node, is_list));
  }
  return file;
}

}  // namespace

OptionTexts SkimJobFile(const std::string& path) {
  OptionTexts options;
  const toml::table root = ParseToml(path).value_or(toml::table());
  for (const auto& [key, node] : root) {
    if (const auto text = ScalarText(node); text.ok()) options[OptionName(key)] = {*text};
  }
  return options;
}

absl::StatusOr<JobFile> ReadJobFile(const std::string& path) {
  NJ_ASSIGN_OR_RETURN(const toml::table root, ParseToml(path));
  return ReadJobTable(root);
}

absl::StatusOr<JobFile> ParseJobText(const std::string& text) {
  try {
    return ReadJobTable(toml::parse(text, std::string_view("the night's tables")));
  } catch (const toml::parse_error& error) {
    return ErrorAt(error.source(), std::string(error.description()));
  }
}

}  // namespace nightjar
