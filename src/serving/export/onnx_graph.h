// Builds an ONNX graph, node by node. A value is known by its name.
#pragma once

#include <onnx.pb.h>

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace nightjar {

class OnnxGraph {
 public:
  using Shape = std::vector<int64_t>;
  using Attributes = std::vector<std::pair<std::string, int64_t>>;

  explicit OnnxGraph(onnx::GraphProto& graph) : graph_(graph) {}

  // In these two, `shape` is that of one row of a batch.
  std::string Input(const std::string& name, onnx::TensorProto::DataType type, const Shape& shape) {
    Describe(name, type, shape, *graph_.add_input());
    return name;
  }
  void Output(const std::string& name, const std::string& value, const Shape& shape) {
    Apply("Identity", {value});
    graph_.mutable_node()->rbegin()->set_output(0, name);
    Describe(name, onnx::TensorProto::FLOAT, shape, *graph_.add_output());
  }

  std::string Floats(std::span<const float> values, const Shape& shape) {
    return Constant(onnx::TensorProto::FLOAT, AsBytes(values), shape);
  }
  std::string Integers(const std::vector<int64_t>& values) {
    return Constant(onnx::TensorProto::INT64, AsBytes<int64_t>(values), {std::ssize(values)});
  }

  std::string Apply(const std::string& op, const std::vector<std::string>& inputs,
                    const Attributes& attributes = {}) {
    onnx::NodeProto& node = *graph_.add_node();
    node.set_op_type(op);
    node.set_name(op + std::to_string(graph_.node_size()));
    node.mutable_input()->Add(inputs.begin(), inputs.end());
    node.add_output(node.name());
    for (const auto& [name, value] : attributes) {
      onnx::AttributeProto& attribute = *node.add_attribute();
      attribute.set_name(name);
      attribute.set_type(onnx::AttributeProto::INT);
      attribute.set_i(value);
    }
    return node.name();
  }
  std::string Slice(const std::string& value, int64_t axis, int64_t begin, int64_t end) {
    return Apply("Slice", {value, Integers({begin}), Integers({end}), Integers({axis})});
  }

 private:
  static void Describe(const std::string& name, onnx::TensorProto::DataType type,
                       const Shape& shape, onnx::ValueInfoProto& value) {
    value.set_name(name);
    onnx::TypeProto::Tensor& tensor = *value.mutable_type()->mutable_tensor_type();
    tensor.set_elem_type(type);
    tensor.mutable_shape()->add_dim()->set_dim_param("batch");
    for (const int64_t size : shape) tensor.mutable_shape()->add_dim()->set_dim_value(size);
  }

  std::string Constant(onnx::TensorProto::DataType type, ByteView bytes, const Shape& shape) {
    onnx::TensorProto& tensor = *graph_.add_initializer();
    tensor.set_name("constant" + std::to_string(graph_.initializer_size()));
    tensor.set_data_type(type);
    tensor.mutable_dims()->Add(shape.begin(), shape.end());
    tensor.set_raw_data(std::string(bytes));
    return tensor.name();
  }

  onnx::GraphProto& graph_;
};

}  // namespace nightjar
