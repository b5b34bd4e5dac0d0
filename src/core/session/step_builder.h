// Lays a step out as one frame for each shard.
#pragma once

#include "core/session/routing.h"

namespace nightjar {

class StepBuilder {
 public:
  // `job` must outlive the builder.
  explicit StepBuilder(const pb::JobShape& job);

  // A push also ticks its matrix. A call that fails leaves the step as it was.
  absl::Status Push(const RoutedKeys& keys, std::span<const float> values,
                    Encoding encoding = Encoding::kFloat32);
  absl::Status Push(const RoutedKeys& keys, std::span<const int64_t> values);
  absl::Status Tick(MatrixId matrix);
  // These four fill the step's trailer: see core/protocol/step_trailer.h.
  void SetSpanEnd(Position end) { span_end_ = end; }
  void SetCounters(const StepCounters& counters) { counters_ = counters; }
  void AddKeyedCounters(ByteView serialized) { keyed_counters_ += serialized; }
  // `id` picks the shard, so that a record goes to the same one in every epoch and every attempt.
  void Keep(uint64_t id, ByteView record);

  std::vector<MatrixId> Ticked() const;    // Ascending.
  bool pushed() const { return pushed_; }  // At least one value.
  // Gives each shard's step, with its matrices at `clocks`, and starts an empty one.
  std::vector<Bytes> Build(const StepHeader& header, std::span<const TaskClock> clocks);

 private:
  template <typename Wire, typename Value>
  absl::Status AddSections(const RoutedKeys& keys, std::span<const Value> values,
                           Encoding encoding);
  absl::Status AddEmbeddings(const RoutedKeys& keys, std::span<const float> values,
                             Encoding encoding);
  absl::Status CheckRoom(ShardId shard, size_t bytes) const;
  void AddHeader(ShardId shard, const SectionHeader& header);
  void NoteSection(MatrixId matrix);
  size_t StartOf(size_t section, ShardId shard) const;
  Bytes InMatrixOrder(ShardId shard) const;
  void Restart();

  const pb::JobShape& job_;
  std::vector<Bytes> frames_;       // Room for the header, then sections in the order of the calls.
  std::vector<MatrixId> sections_;  // Every frame has the same ones.
  std::vector<size_t> section_starts_;  // [section][shard]
  std::vector<bool> ticked_;
  bool pushed_ = false;
  std::optional<Position> span_end_;
  StepCounters counters_;
  std::string keyed_counters_;
  std::vector<std::string> kept_;  // By shard.
  size_t largest_frame_ = 0;
};

}  // namespace nightjar
