// The calls of the Open Inference Protocol over HTTP, and /metrics, for one model.
#pragma once

#include "serving/service/http_messages.h"
#include "serving/service/served_model.h"
#include "serving/service/service_counts.h"

namespace nightjar {

// The name of the model's folder. `url` is that folder, or a version in it.
std::string ServedName(const std::string& url);

// Thread-safe.
class InferenceApi {
 public:
  // `model` and `counts` must outlive it.
  InferenceApi(std::string name, ServedModel& model, const ServiceCounts& counts)
      : name_(std::move(name)), quoted_name_(JsonString(name_)), model_(model), counts_(counts) {}

  ServiceReply Answer(const ServiceRequest& request);

 private:
  absl::StatusOr<ServiceReply> Route(const ServiceRequest& request);
  absl::StatusOr<ServiceReply> Infer(const ServiceRequest& request, std::string_view version);
  absl::StatusOr<ServiceReply> FormatScores(const InferRequest& request,
                                            const ServedModel::Scores& scores) const;
  ServiceReply Describe(const Model& model) const;
  ServiceReply ReportMetrics() const;

  const std::string name_;
  const std::string quoted_name_;
  ServedModel& model_;
  const ServiceCounts& counts_;
  std::atomic<uint64_t> rows_ = 0;
};

}  // namespace nightjar
