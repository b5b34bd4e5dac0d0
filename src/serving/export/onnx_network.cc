#include "serving/export/onnx_network.h"

#include "io/blob/parallel.h"
#include "learn/calibration/day_levels.h"
#include "learn/models/deep/feature_lister.h"
#include "learn/models/deep/layout.h"
#include "learn/models/deep/vector_inputs.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/version_rows.h"
#include "serving/export/onnx_graph.h"
#include "serving/predict/model.h"

namespace nightjar {
namespace {

// Both are from 2020, so that old runtimes read the file too.
constexpr int64_t kOnnxFormat = 7;
constexpr int64_t kOnnxOperators = 13;

constexpr char kRowsInput[] = "rows";
constexpr char kKeysInput[] = "keys";
constexpr char kVectorsInput[] = "vectors";

using LayerValues = std::vector<std::vector<float>>;  // By matrix, row after row.

absl::Status CheckHasNetwork(const pb::JobSpec& job) {
  if (job.model() == pb::JobSpec::DEEP) return CheckPredicts(job);
  return absl::InvalidArgumentError(
      std::string(job.has_module() || job.model() == pb::JobSpec::CUSTOM
                      ? "this model's formula is in your own code, so it cannot be written as ONNX"
                      : "only a deep model has a network to write as ONNX") +
      "; --format parquet writes the tables of any model");
}

absl::Status CheckOutputNames(const pb::InputSpec& input) {
  for (const std::string& name : NamesOfOutputs(input)) {
    const bool is_of_vectors = name == kVectorsInput && WidthOfVectors(input) > 0;
    if (name != kRowsInput && name != kKeysInput && !is_of_vectors) continue;
    return absl::InvalidArgumentError("the label '" + name +
                                      "' cannot name an ONNX output, since an input has that name");
  }
  return absl::OkStatus();
}

absl::StatusOr<LayerValues> ReadLayers(const std::string& model, const pb::ModelIndex& index) {
  const pb::JobSpec& job = index.job();
  LayerValues layers(job.matrices_size());
  const auto row_of = [&](int matrix, Key key) {
    const size_t width = job.matrices(matrix).width();
    return std::span(layers[matrix]).subspan(key * width, width);
  };
  for (int matrix = kFirstLayerMatrix; matrix < job.matrices_size(); ++matrix) {
    const pb::MatrixSpec& spec = job.matrices(matrix);
    layers[matrix].resize(spec.rows() * spec.width());
    const std::optional<Noise> noise = NoiseOf(job, matrix);
    for (Key key = 0; noise && key < spec.rows(); ++key) noise->Fill(key, row_of(matrix, key));
  }
  NJ_RETURN_IF_ERROR(ForEachInParallel(index.parts_size(), [&](size_t shard) {
    return ReadHeadWeightsOfPart(model, index, shard, [&](const RowBatch& rows) {
      const auto matrix = static_cast<int>(rows.matrix);
      if (layers[matrix].empty()) return absl::OkStatus();
      const pb::MatrixSpec& spec = job.matrices(matrix);
      for (size_t i = 0; i < rows.keys.size(); ++i) {
        const Key key = ShardMap(job).GlobalKey(spec, shard, rows.keys[i]);
        std::ranges::copy(AsSpan<float>(rows.values).subspan(i * spec.width(), spec.width()),
                          row_of(matrix, key).begin());
      }
      return absl::OkStatus();
    });
  }));
  return layers;
}

// The formula of learn/models/deep/layout.h.
class NetworkGraph {
 public:
  NetworkGraph(const pb::JobSpec& job, const LayerValues& layers, onnx::GraphProto& graph)
      : job_(job), layers_(layers), graph_(graph) {}

  void Build() {
    const auto columns = static_cast<int64_t>(InputColumns(job_.input()));
    const int64_t width = job_.matrices(kEmbeddingMatrix).width();
    const std::string rows = graph_.Input(kRowsInput, onnx::TensorProto::FLOAT, {columns, width});
    // Only day levels need the keys. A later night may add those, so every version takes them.
    // They are signed, since Java has no tensor of uint64.
    const std::string keys = graph_.Input(kKeysInput, onnx::TensorProto::INT64, {columns});
    const std::string units =
        Network(WithVectors(graph_.Apply("Flatten", {graph_.Slice(rows, 2, 1, width)})));
    const std::string linear = graph_.Apply(
        "ReduceSum", {graph_.Slice(rows, 2, 0, 1), graph_.Integers({1})}, {{"keepdims", 0}});
    for (int output = 0; const std::string& name : NamesOfOutputs(job_.input())) {
      std::string own = graph_.Slice(units, 1, output, output + 1);
      if (output == 0) own = graph_.Apply("Add", {own, linear});
      graph_.Output(name, Prediction(own, keys, output++), {});
    }
  }

 private:
  std::string Scalar(double value) {
    return graph_.Floats(std::array{static_cast<float>(value)}, {1});
  }

  std::string Prediction(const std::string& unit, const std::string& keys, int output) {
    const pb::Output& listed = OutputOf(job_.input(), output);
    const pb::ColumnAverages& averages = AveragesOf(job_.averages(), output);
    std::vector<std::string> terms{
        IsAmount(listed) ? graph_.Apply("Mul", {unit, Scalar(GainOf(listed))}) : unit,
        Scalar(averages.bias())};
    const int levelled = std::min(averages.columns_size(), job_.input().columns_size());
    for (int column = 0; column < levelled; ++column) {
      if (averages.columns(column).day_levels().empty()) continue;
      terms.push_back(DayLevel(keys, column, averages.columns(column).day_levels()));
    }
    if (const std::optional<EdgeColumns> edge = FindEdgeColumns(averages)) {
      terms.push_back(EdgeLevel(keys, averages, *edge));
    }
    std::string rates =
        Logistic(graph_.Apply("Squeeze", {graph_.Apply("Sum", terms), graph_.Integers({1})}));
    if (!IsAmount(listed)) return rates;
    const double lowest = listed.scale().lowest();
    return graph_.Apply(
        "Add",
        {graph_.Apply("Mul", {rates, Scalar(listed.scale().highest() - lowest)}), Scalar(lowest)});
  }

  // As in VectorInputs.
  std::string WithVectors(const std::string& embeddings) {
    const VectorInputs vectors(job_.input());
    const auto width = static_cast<int64_t>(vectors.width());
    if (width == 0) return embeddings;
    const std::string numbers = graph_.Input(kVectorsInput, onnx::TensorProto::FLOAT, {width});
    const std::string scaled = graph_.Apply(
        "Mul", {graph_.Apply("Sub", {numbers, graph_.Floats(vectors.means(), {width})}),
                graph_.Floats(vectors.inverse_deviations(), {width})});
    const std::string known =
        graph_.Apply("Where", {graph_.Apply("IsNaN", {scaled}), Scalar(0), scaled});
    const std::string limited = graph_.Apply(
        "Max", {graph_.Apply("Min", {known, Scalar(kMostDeviations)}), Scalar(-kMostDeviations)});
    const std::string inputs =
        graph_.Apply("Mul", {limited, graph_.Floats(vectors.gains(), {width})});
    return graph_.Apply("Concat", {embeddings, inputs}, {{"axis", 1}});
  }

  std::string Network(const std::string& inputs) {
    std::string x = inputs;
    for (int down = LayersEnd(job_); down < job_.matrices_size(); down += 2) {
      const std::string gates = Layer(Layer(x, down), down + 1);
      x = graph_.Apply("Add", {x, graph_.Apply("Mul", {inputs, gates})});
    }
    for (int matrix = kFirstLayerMatrix; matrix < LayersEnd(job_); ++matrix) {
      x = Layer(matrix == kFirstLayerMatrix ? x : graph_.Apply("Relu", {x}), matrix);
    }
    return x;
  }

  std::string Layer(const std::string& x, int matrix) {
    auto rows = static_cast<int64_t>(job_.matrices(matrix).rows());
    int64_t outputs = job_.matrices(matrix).width();
    std::vector<float> values = layers_[matrix];
    if (IsCrossUp(job_, matrix)) {
      std::swap(rows, outputs);
      for (int64_t i = 0; i < rows * outputs; ++i) {
        values[i] = layers_[matrix][i % outputs * rows + i / outputs];
      }
    }
    const std::span all(values);
    return graph_.Apply("Gemm",
                        {x, graph_.Floats(all.first(all.size() - outputs), {rows - 1, outputs}),
                         graph_.Floats(all.last(outputs), {outputs})});
  }

  using DayLevels = google::protobuf::RepeatedPtrField<pb::DayLevel>;

  std::string EdgeLevel(const std::string& keys, const pb::ColumnAverages& averages,
                        EdgeColumns edge) {
    DayLevels ones;
    for (const Feature hour : averages.columns(edge.hours).edge_hours()) {
      pb::DayLevel& one = *ones.Add();
      one.set_feature(hour);
      one.set_level(1);
    }
    const std::string is_edge = DayLevel(keys, edge.hours, ones);
    const DayLevels& levels = averages.columns(edge.weekdays).edge_levels();
    return graph_.Apply("Mul", {is_edge, DayLevel(keys, edge.weekdays, levels)});
  }

  std::string DayLevel(const std::string& keys, int column, const DayLevels& of_column) {
    Rows days{.columns = std::vector<std::vector<Feature>>(column + 1)};
    std::vector<float> levels;
    for (const pb::DayLevel& day : of_column) {
      days.columns[column].push_back(day.feature());
      levels.push_back(day.level());
    }
    FeatureLister lister(job_.input());
    std::vector<int64_t> day_keys;
    for (const Feature feature : lister.Column(days, column, 0, levels.size())) {
      day_keys.push_back(static_cast<int64_t>(KeyOfFeature(feature, 0)));
    }
    const std::string own = graph_.Slice(keys, 1, column, column + 1);
    const std::string matches =
        graph_.Apply("Cast", {graph_.Apply("Equal", {own, graph_.Integers(day_keys)})},
                     {{"to", onnx::TensorProto::FLOAT}});
    return graph_.Apply("MatMul", {matches, graph_.Floats(levels, {std::ssize(levels), 1})});
  }

  // ONNX Runtime's Sigmoid errs by up to 1e-7, which is much of a rare click's chance.
  std::string Logistic(const std::string& margins) {
    const std::string odds_against = graph_.Apply("Exp", {graph_.Apply("Neg", {margins})});
    return graph_.Apply("Reciprocal", {graph_.Apply("Add", {Scalar(1), odds_against})});
  }

  const pb::JobSpec& job_;
  const LayerValues& layers_;
  OnnxGraph graph_;
};

}  // namespace

absl::Status ExportNetwork(const std::string& model, const std::string& url) {
  pb::JobSpec job;
  LayerValues layers;
  NJ_RETURN_IF_ERROR(ReadCurrentModel(model, [&](const Manifest& version) -> absl::Status {
    job = version.job();
    NJ_RETURN_IF_ERROR(CheckHasNetwork(job));
    NJ_RETURN_IF_ERROR(CheckOutputNames(job.input()));
    NJ_ASSIGN_OR_RETURN(layers, ReadLayers(model, version.index));
    return absl::OkStatus();
  }));
  onnx::ModelProto file;
  file.set_ir_version(kOnnxFormat);
  file.add_opset_import()->set_version(kOnnxOperators);
  file.set_producer_name("nightjar");
  onnx::StringStringEntryProto& note = *file.add_metadata_props();
  note.set_key("nightjar.job");
  note.set_value(job.id());
  file.mutable_graph()->set_name("deep");
  NetworkGraph(job, layers, *file.mutable_graph()).Build();
  return WriteBlob(url, file.SerializeAsString());
}

}  // namespace nightjar
