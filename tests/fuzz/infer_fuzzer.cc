// Reads any bytes as an inference request: JSON, and binary tensors after the first newline. A
// request that is accepted must be valid JSON to another library, but for NaN, and each input must
// have its rows.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "io/blob/blob.h"
#include "serving/service/infer_request.h"

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  using std::string_literals::operator""s;
  const char* folder = std::getenv("FUZZER_SEEDS");
  if (folder == nullptr) return 0;
  const std::array seeds{
      R"({"id":"1","inputs":[{"name":"a","datatype":"BYTES","shape":[2],"data":[["x"],null]},)"
      R"({"name":"b","datatype":"INT8","shape":[2,2],"data":[[1,2],[3,null]]}]})"s,
      R"({"inputs":[{"data":[1,2.5,3],"datatype":"FP32","shape":[3,1],"name":"\u00e9"}],)"
      R"("parameters":{"other":[{"a":false},null,1e3,"b"]},)"
      R"("outputs":[{"name":"prediction","parameters":{"binary_data":true}}]})"s,
      R"({"inputs":[{"name":"a","datatype":"BYTES","shape":[1,2],)"
      R"("parameters":{"binary_data_size":9}}]})"
      "\n\1\0\0\0x\0\0\0\0"s};
  for (int name = 0; const std::string& seed : seeds) {
    NJ_CHECK(nightjar::WriteBlob(absl::StrCat(folder, "/", name++), seed).ok());
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static nightjar::InferParser parser;  // Kept between requests, as in the service.
  const std::string_view body(reinterpret_cast<const char*>(data), size);
  const size_t cut = body.find('\n');
  const auto request =
      parser.Parse(body.substr(0, cut), cut == body.npos ? "" : body.substr(cut + 1));
  if (!request.ok()) return 0;
  const std::string json(body.substr(0, cut));
  NJ_CHECK(nlohmann::json::accept(absl::StrReplaceAll(json, {{"NaN", "null"}})));
  const size_t rows = (*request)->rows;
  NJ_CHECK((*request)->inputs.size() == (*request)->names.size());
  for (const nightjar::InputTensor& input : (*request)->inputs) {
    NJ_CHECK(!input.has_lists() || input.list_ends.size() == input.rows);
    NJ_CHECK(input.rows == rows || input.rows == 1);
    NJ_CHECK(std::ranges::is_sorted(input.list_ends) &&
             input.StartOf(input.rows) == input.values());
  }
  return 0;
}
