#include "serving/service/scoring_service.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include <iostream>

#include "io/os/machine.h"
#include "io/os/open_file_limit.h"

namespace nightjar {

absl::StatusOr<ScoringService::Address> ScoringService::ParseAddress(const std::string& text) {
  const size_t colon = text.rfind(':');
  std::string host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (colon == text.npos || host.empty() || (!bracketed && host.find(':') != host.npos) ||
      !absl::SimpleAtoi(text.substr(colon + 1), &port) || port > UINT16_MAX) {
    return absl::InvalidArgumentError(
        "--listen takes HOST:PORT, such as 0.0.0.0:8000 or [::1]:8000, not " + Excerpt(text));
  }
  return Address{host, static_cast<uint16_t>(port)};
}

absl::StatusOr<std::unique_ptr<ScoringService>> ScoringService::Load(const ServeOptions& options) {
  NJ_ASSIGN_OR_RETURN(Address address, ParseAddress(options.listen));
  NJ_ASSIGN_OR_RETURN(auto model, ServedModel::Open(options.model, options.module_formula));
  return std::unique_ptr<ScoringService>(
      new ScoringService(options, std::move(address), std::move(model)));
}

ScoringService::ScoringService(const ServeOptions& options, Address address,
                               std::unique_ptr<ServedModel> model)
    : options_(options),
      address_(std::move(address)),
      name_(options.name.empty() ? ServedName(options.model) : NameInUtf8(options.name)),
      model_(std::move(model)) {}

absl::Status ScoringService::Listen() {
  ServiceLimits limits;
  limits.threads = options_.threads > 0 ? options_.threads : DescribeMachine("/").cores();
  // A model's files are mapped only while under half of the descriptors are in use.
  limits.connections = std::min<size_t>(limits.connections, OpenFileLimit() / 4);
  NJ_ASSIGN_OR_RETURN(http_, HttpService::Start(address_.host, address_.port, limits, counts_,
                                                std::bind_front(&InferenceApi::Answer, &api_)));
  std::cerr << absl::StrCat("Serving version ", model_->version(), " at http://",
                            options_.listen.substr(0, options_.listen.rfind(':')), ":",
                            http_->port(), "/v2/models/", name_, "\n");
  return absl::OkStatus();
}

}  // namespace nightjar
