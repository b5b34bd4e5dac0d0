// A model's folder, served over HTTP. `nightjar serve` and nightjar.torch.serve both run this.
#pragma once

#include "serving/service/http_service.h"
#include "serving/service/inference_api.h"

namespace nightjar {

struct ServeOptions {
  std::string model;
  std::string name;  // By default, that of the model's folder.
  std::string listen = "127.0.0.1:8000";
  uint32_t threads = 0;  // By default, one for each core.
  ModuleFormulaMaker module_formula = nullptr;
};

// Destroying it takes no more connections, and answers every request that has begun.
class ScoringService {
 public:
  // Loads the model, which may take long.
  static absl::StatusOr<std::unique_ptr<ScoringService>> Load(const ServeOptions& options);
  // Starts to answer, and says where on standard error.
  absl::Status Listen();

  const ServedModel& model() const { return *model_; }

 private:
  struct Address {
    std::string host;  // Without an IPv6 address's brackets.
    uint16_t port;
  };

  static absl::StatusOr<Address> ParseAddress(const std::string& text);
  ScoringService(const ServeOptions& options, Address address, std::unique_ptr<ServedModel> model);

  const ServeOptions options_;
  const Address address_;
  const std::string name_;
  const std::unique_ptr<ServedModel> model_;
  ServiceCounts counts_;
  InferenceApi api_{name_, *model_, counts_};
  std::unique_ptr<HttpService> http_;  // Last, so that it stops first.
};

}  // namespace nightjar
