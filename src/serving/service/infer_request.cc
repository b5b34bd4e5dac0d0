#include "serving/service/infer_request.h"

#include <spdlog/fmt/fmt.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "job/outputs.h"
#include "serving/service/json_walk.h"

namespace nightjar {
namespace {

template <typename... Arguments>
absl::Status Malformed(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

[[gnu::noinline]] absl::Status TooManyValues() {
  return absl::OutOfRangeError(fmt::format("the request has over {} values", kMostRequestValues));
}

// Leaves `value` as it is if the parameter is absent.
template <typename T>
absl::Status ReadParameter(JsonValue parameters, std::string_view wanted, std::optional<T>& value) {
  if (TakeJsonNull(parameters)) return absl::OkStatus();
  JsonMembers object;
  if (!TakeJson(parameters, object)) return Malformed("parameters must be an object");
  return ForEachMember(object, [&](std::string_view name, JsonValue given) {
    if (name != wanted) return SkipJson(given);
    if (TakeJson(given, value.emplace())) return absl::OkStatus();
    return Malformed("the parameter {} cannot be {}", name, ExcerptOfJson(given));
  });
}

// MLServer's clients name an encoding in content_type. Under base64, the data is not the value.
absl::Status ReadInputParameters(JsonValue parameters, std::optional<uint64_t>& bytes) {
  constexpr std::array<std::string_view, 4> kPlainContents{"str", "np", "pd", "datetime"};
  if (TakeJsonNull(parameters)) return absl::OkStatus();
  JsonMembers object;
  if (!TakeJson(parameters, object)) return Malformed("parameters must be an object");
  return ForEachMember(object, [&](std::string_view name, JsonValue given) {
    if (name == "content_type" && !TakeJsonNull(given)) {
      std::string_view type;
      if (TakeJson(given, type) && std::ranges::count(kPlainContents, type) > 0)
        return absl::OkStatus();
      return Malformed(
          "its content_type is not str, np, pd or datetime. Send the values without encoding them");
    }
    if (name == "content_type") return absl::OkStatus();
    if (name != "binary_data_size") return SkipJson(given);
    if (TakeJson(given, bytes.emplace())) return absl::OkStatus();
    return Malformed("the parameter {} cannot be {}", name, ExcerptOfJson(given));
  });
}

template <typename T>
constexpr ValueKind KindOfElement() {
  if (std::is_same_v<T, std::string_view>) return ValueKind::kText;
  if (std::is_same_v<T, bool>) return ValueKind::kBoolean;
  if (std::is_same_v<T, float>) return ValueKind::kFloat;
  if (std::is_same_v<T, double>) return ValueKind::kDouble;
  return std::is_signed_v<T> ? ValueKind::kSigned : ValueKind::kUnsigned;
}

template <typename T>
void AddElement(T value, InputTensor& tensor) {
  if constexpr (std::is_same_v<T, std::string_view>) {
    tensor.texts.emplace_back(value.data(), value.size());
  } else if constexpr (std::is_integral_v<T>) {
    tensor.words.emplace_back(static_cast<uint64_t>(value));
  } else {
    tensor.words.emplace_back(std::bit_cast<uint64_t>(double{value}));
  }
}

void AddMissing(InputTensor& tensor) {
  if (tensor.kind == ValueKind::kText) {
    tensor.texts.emplace_back();
  } else {
    tensor.words.emplace_back();
  }
}

// False if `json` is neither a T nor null. Where a request has no escapes, its strings are used in
// place, which halves the time to read it.
template <typename T>
bool AddJsonElement(JsonValue& json, bool has_escapes, InputTensor& tensor) {
  constexpr ValueKind kKind = KindOfElement<T>();
  if constexpr (kKind == ValueKind::kText) {
    const std::string_view token = json.raw_json_token();
    if (simdjson::ondemand::raw_json_string taken; !has_escapes && TakeJson(json, taken)) {
      tensor.texts.emplace_back(token.data() + 1, token.rfind('"') - 1);
      return true;
    }
  }
  if (std::is_floating_point_v<T> && WithoutSpaces(json.raw_json_token()) == "NaN") {
    AddElement(double{NAN}, tensor);
  } else if (TakeJsonNull(json)) {
    AddMissing(tensor);
  } else if constexpr (kKind == ValueKind::kSigned || kKind == ValueKind::kUnsigned) {
    std::conditional_t<std::is_signed_v<T>, int64_t, uint64_t> value = 0;
    if (!TakeJson(json, value) || !std::in_range<T>(value)) return false;
    AddElement(value, tensor);
  } else {
    std::conditional_t<kKind == ValueKind::kFloat, double, T> value{};
    if (!TakeJson(json, value)) return false;
    AddElement(static_cast<T>(value), tensor);
  }
  return true;
}

// Takes one element off the front of `bytes`. False if they are too few.
template <typename T>
bool TakeElement(std::string_view& bytes, T& value) {
  if constexpr (std::is_same_v<T, std::string_view>) {
    uint32_t size = 0;
    if (!TakeElement(bytes, size) || size > bytes.size()) return false;
    value = bytes.substr(0, size);
    bytes.remove_prefix(size);
  } else {
    std::conditional_t<std::is_same_v<T, bool>, uint8_t, T> stored = 0;
    if (bytes.size() < sizeof stored) return false;
    std::memcpy(&stored, bytes.data(), sizeof stored);
    value = static_cast<T>(stored);
    bytes.remove_prefix(sizeof stored);
  }
  return true;
}

struct TensorShape {
  size_t values() const { return rows * width.value_or(1); }

  uint64_t rows = 0;
  std::optional<uint64_t> width;
};

absl::Status ReadShape(JsonValue json, TensorShape& shape) {
  const auto malformed = [] { return Malformed("its shape must be [rows] or [rows, items]"); };
  JsonItems sizes;
  if (!TakeJson(json, sizes)) return malformed();
  size_t rank = 0;
  for (auto size : sizes) {
    if (++rank > 2 || !TakeJson(size.value(), rank == 1 ? shape.rows : shape.width.emplace())) {
      return malformed();
    }
  }
  if (rank == 0) return malformed();
  const size_t most_rows = kMostRequestValues / std::max<uint64_t>(shape.width.value_or(1), 1);
  return shape.rows > most_rows ? TooManyValues() : absl::OkStatus();
}

// For values that came as one sequence.
absl::Status CutIntoRows(TensorShape shape, InputTensor& tensor) {
  if (tensor.values() != shape.values()) {
    return Malformed("it has {} values, but its shape says {}", tensor.values(), shape.values());
  }
  const size_t width = shape.width.value_or(1);
  for (size_t row = 1; width != 1 && row <= shape.rows; ++row) {
    tensor.list_ends.push_back(row * width);
  }
  return absl::OkStatus();
}

template <typename T>
absl::Status ReadBinaryData(std::string_view bytes, InputTensor& tensor) {
  for (T value{}; !bytes.empty(); AddElement(value, tensor)) {
    if (!TakeElement(bytes, value)) return Malformed("its binary data ends within a value");
    if (tensor.values() == kMostRequestValues) return TooManyValues();
  }
  return absl::OkStatus();
}

[[gnu::noinline]] absl::Status NotOfDatatype(JsonValue value) {
  return Malformed("the value {} is not of its datatype", ExcerptOfJson(value));
}

[[gnu::noinline]] absl::Status MixedData() { return Malformed("its data mixes arrays and values"); }

// `data` is flat, or has an array for each row, whose ends are then noted. Without `flatten`, GCC
// calls simdjson's iterator for each value.
template <typename T>
[[gnu::flatten]] absl::Status ReadJsonData(JsonItems data, bool has_escapes, InputTensor& tensor) {
  bool is_flat = false;
  size_t rows = 0;
  for (auto each : data) {
    if (++rows > kMostRequestValues) return TooManyValues();
    JsonValue& row = each.value();
    if (TypeOfJson(row) == JsonType::array) {
      if (is_flat) return MixedData();
      if (!tensor.has_lists()) {  // The nulls before it were rows, and not values.
        tensor.list_ends.resize(tensor.values());
        tensor.texts.clear();
        tensor.words.clear();
      }
      for (auto item : row.get_array()) {
        if (tensor.values() == kMostRequestValues) return TooManyValues();
        if (!AddJsonElement<T>(item.value(), has_escapes, tensor))
          return NotOfDatatype(item.value());
      }
      tensor.list_ends.push_back(tensor.values());
    } else if (tensor.has_lists()) {
      if (!TakeJsonNull(row)) return MixedData();
      tensor.list_ends.push_back(tensor.values());
    } else {
      is_flat = is_flat || TypeOfJson(row) != JsonType::null;
      if (!AddJsonElement<T>(row, has_escapes, tensor)) return NotOfDatatype(row);
    }
  }
  return absl::OkStatus();
}

struct Datatype {
  template <typename T>
  static constexpr Datatype Of(std::string_view name) {
    return {name, KindOfElement<T>(), ReadJsonData<T>, ReadBinaryData<T>};
  }

  std::string_view name;
  ValueKind kind;
  absl::Status (*read_json)(JsonItems, bool, InputTensor&);
  absl::Status (*read_binary)(std::string_view, InputTensor&);
};

constexpr std::array kDatatypes{Datatype::Of<std::string_view>("BYTES"),
                                Datatype::Of<bool>("BOOL"),
                                Datatype::Of<int8_t>("INT8"),
                                Datatype::Of<int16_t>("INT16"),
                                Datatype::Of<int32_t>("INT32"),
                                Datatype::Of<int64_t>("INT64"),
                                Datatype::Of<uint8_t>("UINT8"),
                                Datatype::Of<uint16_t>("UINT16"),
                                Datatype::Of<uint32_t>("UINT32"),
                                Datatype::Of<uint64_t>("UINT64"),
                                Datatype::Of<float>("FP32"),
                                Datatype::Of<double>("FP64")};

// It may follow the data, so it is looked up first.
absl::StatusOr<const Datatype*> FindDatatype(JsonMembers& input) {
  auto found = input.find_field("datatype");
  if (std::string_view name;
      found.error() != simdjson::NO_SUCH_FIELD && TakeJson(found.value(), name)) {
    input.reset().value();
    const auto* const type = std::ranges::find(kDatatypes, name, &Datatype::name);
    if (type != kDatatypes.end()) return type;
  }
  return Malformed(
      "its datatype must be BYTES, BOOL, INT8 to INT64, UINT8 to UINT64, FP32 or FP64");
}

// Under the shape [rows], the rows' arrays may differ in length.
absl::Status FitToShape(TensorShape shape, InputTensor& tensor) {
  using enum InputTensor::OneWide;
  tensor.one_wide = shape.width != 1 ? kNo : tensor.has_lists() ? kArrays : kFlat;
  if (!tensor.has_lists()) return CutIntoRows(shape, tensor);
  if (tensor.list_ends.size() != shape.rows) {
    return Malformed("it has {} rows, but its shape says {}", tensor.list_ends.size(), shape.rows);
  }
  for (size_t row = 0; shape.width && row < shape.rows; ++row) {
    const size_t count = tensor.StartOf(row + 1) - tensor.StartOf(row);
    if (count == *shape.width) continue;
    return Malformed("a row has {} values, but its shape says {}", count, *shape.width);
  }
  if (shape.width == 1) tensor.list_ends.clear();
  return absl::OkStatus();
}

// Fills in one request, whose members may come in any order.
class RequestReader {
 public:
  RequestReader(std::string_view binary, bool has_escapes, InferRequest& request)
      : binary_(binary), has_escapes_(has_escapes), request_(request) {}

  absl::Status Read(JsonMembers root) {
    request_.id.reset();
    request_.rows = 1;
    request_.names.clear();
    request_.outputs.clear();
    std::optional<bool> all_binary;
    NJ_RETURN_IF_ERROR(ForEachMember(root, [&](std::string_view name, JsonValue value) {
      if (TakeJsonNull(value)) return absl::OkStatus();
      if (name == "inputs") return ReadTensors(name, value, &RequestReader::ReadInput);
      if (name == "outputs") return ReadTensors(name, value, &RequestReader::ReadOutput);
      if (name == "parameters") return ReadParameter(value, "binary_data_output", all_binary);
      if (name != "id") return SkipJson(value);
      if (TakeJson(value, request_.id.emplace())) return absl::OkStatus();
      return Malformed("the request's id must be a string");
    }));
    if (request_.names.empty()) return NoInputs();
    request_.inputs.resize(request_.names.size());
    NJ_RETURN_IF_ERROR(CheckRepeatedSize());
    request_.binary_output = all_binary.value_or(false);
    if (binary_.empty()) return absl::OkStatus();
    return Malformed("{} bytes of binary data belong to no input", binary_.size());
  }

  static absl::Status NoInputs() {
    return Malformed("the request needs inputs: an array with a tensor for each column");
  }

 private:
  using ReadTensor = absl::Status (RequestReader::*)(std::string_view name, JsonMembers);

  absl::Status ReadTensors(std::string_view member, JsonValue json, ReadTensor read) {
    JsonItems tensors;
    if (!TakeJson(json, tensors)) return Malformed("{} must be an array", member);
    for (auto each : tensors) {
      JsonMembers tensor;
      if (!TakeJson(each.value(), tensor)) return Malformed("{} must hold objects", member);
      auto found = tensor.find_field("name");
      std::string_view name;
      if (found.error() == simdjson::NO_SUCH_FIELD || !TakeJson(found.value(), name)) {
        return Malformed("each of the {} needs a name", member);
      }
      name_token_ = found.value().raw_json_token().data();
      tensor.reset().value();
      NJ_RETURN_IF_ERROR((this->*read)(name, tensor));
    }
    return absl::OkStatus();
  }

  // simdjson has room to unescape each string only once, and a tensor's name has had its turn.
  absl::Status SkipMember(JsonValue value) const {
    if (value.raw_json_token().data() != name_token_) return SkipJson(value);
    value.get_raw_json_string().value();
    return absl::OkStatus();
  }

  absl::Status ReadOutput(std::string_view name, JsonMembers output) {
    auto& wanted = request_.outputs;
    auto own = std::ranges::find(wanted, name, &WantedOutput::name);
    if (own == wanted.end()) {
      if (wanted.size() > kMostOutputs)
        return Malformed("the request names more outputs than a model has");
      own = wanted.insert(own, {std::string(name)});
    }
    return ForEachMember(output, [&](std::string_view member, JsonValue value) {
      return member == "parameters" ? ReadParameter(value, "binary_data", own->is_binary)
                                    : SkipMember(value);
    });
  }

  absl::Status ReadInput(std::string_view name, JsonMembers input) {
    const size_t place = request_.names.size();
    request_.names.emplace_back(name);
    if (place == request_.inputs.size()) request_.inputs.emplace_back();
    const absl::StatusOr<size_t> rows = ReadValues(input, request_.inputs[place]);
    if (!rows.ok()) {
      return {rows.status().code(),
              "the input " + Excerpt(name) + ": " + std::string(rows.status().message())};
    }
    request_.inputs[place].rows = *rows;
    if (request_.rows == 1) {
      request_.rows = *rows;
      place_of_rows_ = place;
    } else if (*rows != 1 && *rows != request_.rows) {
      return Malformed("the input {} has {} rows, but {} has {}", Excerpt(name), *rows,
                       Excerpt(request_.names[place_of_rows_]), request_.rows);
    }
    values_ += std::max(*rows, request_.inputs[place].values());
    return values_ > kMostRequestValues ? TooManyValues() : absl::OkStatus();
  }

  absl::Status CheckRepeatedSize() const {
    size_t values = values_;
    size_t bytes = 0;
    for (const InputTensor& input : request_.inputs) {
      if (input.rows >= request_.rows) continue;
      values += std::max<size_t>(input.values(), 1) * (request_.rows - 1);
      for (const std::string_view text : input.texts) bytes += text.size() * request_.rows;
    }
    if (values <= kMostRequestValues && bytes <= kMostRepeatedBytes) return absl::OkStatus();
    return absl::OutOfRangeError(fmt::format(
        "repeated for all {} rows, the inputs of one row bring the request to over {} values, or "
        "{} bytes",
        request_.rows, kMostRequestValues, kMostRepeatedBytes));
  }

  // Returns the rows.
  absl::StatusOr<size_t> ReadValues(JsonMembers input, InputTensor& tensor) {
    NJ_ASSIGN_OR_RETURN(const Datatype* const type, FindDatatype(input));
    tensor.kind = type->kind;
    tensor.texts.clear();
    tensor.words.clear();
    tensor.list_ends.clear();
    std::optional<TensorShape> shape;
    std::optional<uint64_t> bytes;
    int arrays = 0;
    NJ_RETURN_IF_ERROR(ForEachMember(input, [&](std::string_view member, JsonValue value) {
      if (member == "shape") return ReadShape(value, shape.emplace());
      if (member == "parameters") return ReadInputParameters(value, bytes);
      if (member != "data" || TypeOfJson(value) != JsonType::array) return SkipMember(value);
      ++arrays;
      return type->read_json(value.get_array().value(), has_escapes_, tensor);
    }));
    if (!shape) return Malformed("it needs a shape");
    if (arrays != (bytes ? 0 : 1)) {
      return Malformed("it needs either the array data or the parameter binary_data_size");
    }
    if (bytes) {
      if (*bytes > binary_.size()) {
        return Malformed("its binary_data_size is {}, but {} bytes are left", *bytes,
                         binary_.size());
      }
      NJ_RETURN_IF_ERROR(type->read_binary(binary_.substr(0, *bytes), tensor));
      binary_.remove_prefix(*bytes);
    }
    NJ_RETURN_IF_ERROR(FitToShape(*shape, tensor));
    return shape->rows;
  }

  std::string_view binary_;  // What no input has taken yet.
  const bool has_escapes_;
  InferRequest& request_;
  const char* name_token_ = nullptr;
  size_t values_ = 0;
  size_t place_of_rows_ = 0;  // Of the input that has set the request's rows.
};

}  // namespace

struct InferParser::Document {
  std::string text;  // Followed by the padding that simdjson reads.
  simdjson::ondemand::parser parser;
};

InferParser::InferParser() : document_(std::make_unique<Document>()) {}
InferParser::~InferParser() = default;

absl::StatusOr<const InferRequest*> InferParser::Parse(std::string_view json,
                                                       std::string_view binary) try {
  std::string& text = document_->text.assign(json).append(simdjson::SIMDJSON_PADDING, ' ');
  simdjson::ondemand::document root =
      document_->parser.iterate(text.data(), json.size(), text.size());
  if (root.type().value() != JsonType::object) return RequestReader::NoInputs();
  const bool has_escapes = json.find('\\') != json.npos;
  NJ_RETURN_IF_ERROR(RequestReader(binary, has_escapes, request_).Read(root.get_object()));
  if (root.current_location().error() != simdjson::OUT_OF_BOUNDS) {
    return Malformed("the request is not valid JSON: more follows its end");
  }
  return &request_;
} catch (const simdjson::simdjson_error& error) {
  return Malformed("the request is not valid JSON: {}", error.what());
}

}  // namespace nightjar
