// Scores rows with the network of network.h. A value that several rows have in a column is looked
// up once, and multiplied once.
#include <cmath>
#include <numeric>

#include "base/vectorize.h"
#include "learn/calibration/day_levels.h"
#include "learn/models/deep/column_products.h"
#include "learn/models/deep/common_lists.h"
#include "learn/models/deep/embedded_rows.h"
#include "learn/models/deep/network.h"
#include "learn/models/deep/rectified_layer.h"
#include "learn/models/deep/vector_inputs.h"
#include "learn/models/formula.h"

namespace nightjar {
namespace {

// With fma by name, since the C library's build would not fuse the two steps, and the command's
// does.
NJ_VECTORIZED void AddItemShare(float share, std::span<const float> item, float* __restrict sums) {
  for (size_t i = 0; i < item.size(); ++i) sums[i] = std::fma(share, item[i], sums[i]);
}

// Copies the embeddings whose `present` is 1 in whole slices, so it may read beyond the last.
// Replaces each 1 with the embedding's number, and returns how many they are.
NJ_VECTORIZED size_t SlicePresent(const GridView embeddings, uint8_t* present, float* to,
                                  size_t slice_step) {
  for (size_t first = 0; first < embeddings.columns; first += kGridLanes, to += slice_step) {
    for (size_t i = 0, kept = 0; i < embeddings.rows; kept += present[i++]) {
      __builtin_memcpy(to + kept * kGridLanes, embeddings.values + i * embeddings.step + first,
                       kGridLanes * sizeof(float));
    }
  }
  size_t kept = 0;
  for (uint8_t& number : std::span(present, embeddings.rows)) {
    kept += number;
    number *= kept;
  }
  return kept;
}

// What all formulas of one model share.
struct ServedNetwork {
  ServedNetwork(const pb::JobSpec& job, std::span<const ServedMatrix> matrices)
      : vectors(job.input()),
        vector_pieces(PadTo(EmbeddingWidth(job), vectors.width()) / EmbeddingWidth(job)) {
    if (job.cross_layers() > 0) crossed.emplace(job, DeepNetwork::Use::kScoring);
    for (int matrix = kFirstLayerMatrix; matrix < job.matrices_size(); ++matrix) {
      std::vector<Key> keys(matrices[matrix].rows());
      std::iota(keys.begin(), keys.end(), 0);
      std::vector<float> values(keys.size() * matrices[matrix].width());
      matrices[matrix].Copy(keys, values);
      if (crossed) {
        crossed->Load(matrix, values);
      } else if (!first_layer) {
        const size_t units = matrices[matrix].width();
        const size_t padding = vector_pieces * EmbeddingWidth(job) - vectors.width();
        values.insert(values.end() - static_cast<ptrdiff_t>(units), padding * units, 0.0F);
        first_layer.emplace(values, InputColumns(job.input()) + vector_pieces, EmbeddingWidth(job));
      } else {
        later_layers.emplace_back(values, LayerInputs(job, matrix));
      }
    }
  }

  VectorInputs vectors;
  // `first_layer` takes their inputs as this many further columns, of an embedding's width each.
  size_t vector_pieces;
  // Cross layers mix the columns before the first layer sees them, so rows share no product.
  std::optional<DeepNetwork> crossed;
  std::optional<ColumnProducts> first_layer;  // These two otherwise.
  std::vector<RectifiedLayer> later_layers;
};

class DeepFormula final : public Formula {
 public:
  DeepFormula(const pb::JobSpec& job, const ServedMatrix& embeddings,
              std::shared_ptr<const ServedNetwork> network)
      : job_(job), embeddings_(embeddings), lister_(job.input()), network_(std::move(network)) {
    if (network_->crossed) pass_.emplace(*network_->crossed);
  }

  std::unique_ptr<Formula> Share() const override {
    return std::make_unique<DeepFormula>(job_, embeddings_, network_);
  }

  void Score(const Rows& rows, std::span<float> scores) override {
    items_.clear();
    uses_.clear();
    lister_.Append(rows, 0, items_, uses_);
    for (size_t first = 0; first < rows.size(); first += kUsualRows) {
      const std::span margins = scores.subspan(first, std::min(kUsualRows, rows.size() - first));
      LookUp(rows, first, margins.size());
      vectors_.resize(margins.size() * vector_step() + kGridLanes);
      network_->vectors.Write(rows, first, margins.size(), vectors_.data(), vector_step());
      pass_ ? ScoreCrossed(margins, rows.size()) : ScoreByColumn(margins, rows.size());
    }
    AddLevelsOfOutputs(job_.averages(), rows, scores);
  }

  absl::StatusOr<Effects> Explain(const Rows& /*rows*/, size_t /*row*/) override {
    return absl::InvalidArgumentError(
        "a deep model cannot be explained, since its score is not a sum over the values");
  }

  bool HasWeight(size_t column, Feature feature, bool /*is_item*/) const override {
    return embeddings_.HasWeight(lister_.InTable(column, feature));
  }

 private:
  static_assert(kUsualRows <= UINT8_MAX);

  size_t vector_step() const { return network_->vector_pieces * (embeddings_.width() - 1); }

  // Gives each column of each row an id, whose row of `values_` includes the items of a list.
  void LookUp(const Rows& rows, size_t first, size_t count) {
    lists_.Find(uses_, items_, first, count, lister_.columns(), [&](size_t column) {
      const std::span<const Feature> lengths = lister_.Column(rows, column, first, count);
      return std::ranges::count(lengths, lengths[0]) == std::ssize(lengths);
    });
    const std::span<const ItemUse> uses = lists_.uses();
    const size_t columns = lister_.columns();
    ids_.resize(columns * count);
    keys_.resize(columns * count + uses.size());
    first_ids_.assign(1, 0);
    for (size_t column = 0; column < columns; ++column) {
      NumberColumn(lister_.Column(rows, column, first, count), !lists_.Differs(column),
                   &ids_[column * count]);
    }
    keys_.resize(first_ids_.back() + uses.size());
    std::ranges::copy(lists_.items(), keys_.begin() + first_ids_.back());
    embeddings_.Request(keys_, keys_.data());
    const size_t width = embeddings_.width();
    values_.resize(keys_.size() * width + kGridLanes);
    present_.assign(keys_.size(), 1);
    const bool absent_is_zero = job_.matrices(kEmbeddingMatrix).init_scale() == 0;
    embeddings_.Copy(keys_, values_, absent_is_zero ? present_ : std::span<uint8_t>());
    for (const float* from = values_.data() + first_ids_.back() * width; const ItemUse use : uses) {
      AddItemShare(use.share, {from, width},
                   &values_[ids_[use.column * count + use.row - first] * width]);
      from += width;
    }
  }

  // Lists a column's features in `keys_`. If it `merges`, each row takes the id of the first that
  // has its slot, provided that their features are equal. A repeat that this misses costs only
  // time.
  void NumberColumn(std::span<const Feature> features, bool merges, uint32_t* ids) {
    uint8_t* const slots = first_rows_.data();
    for (size_t row = features.size(); row-- > 0;) slots[features[row] % kSlots] = row;
    Key* const keys = keys_.data();
    uint32_t next = first_ids_.back();
    std::array<uint8_t, kUsualRows> sources;  // NOLINT(*-member-init)
    for (size_t row = 0; row < features.size(); ++row) {
      const Feature feature = features[row];
      const size_t earliest = slots[feature % kSlots];
      const size_t source = merges && features[earliest] == feature ? earliest : row;
      sources[row] = source;
      ids[row] = next;
      keys[next] = feature;
      next += source == row ? 1 : 0;
    }
    for (size_t row = 0; row < features.size(); ++row) ids[row] = ids[sources[row]];
    first_ids_.push_back(next);
  }

  // Puts them behind the `kept` embeddings. No two rows share a piece.
  void AddVectorPieces(size_t rows, size_t kept) {
    const size_t width = embeddings_.width() - 1;
    std::array<uint32_t, kUsualRows> ids{};
    std::iota(ids.begin(), ids.end(), 0);
    for (size_t piece = 0; piece < network_->vector_pieces; ++piece, kept += rows) {
      std::array<uint8_t, kUsualRows> present{};
      present.fill(1);
      SlicePresent({&vectors_[piece * width], rows, width, vector_step()}, present.data(),
                   embedded_.at(kept), embedded_.slice_step());
      shared_.AddColumn(rows, present.data(), ids.data());
    }
  }

  // These two set `margins`, and those of each further output `step` behind the one before.
  void ScoreByColumn(std::span<float> margins, size_t step) {
    const size_t width = embeddings_.width();
    const float* const values = values_.data();
    const size_t pieces = network_->vector_pieces;
    shared_.Reset(margins.size(), lister_.columns() + pieces);
    embedded_.Reshape(first_ids_.back() + pieces * margins.size() + 1, width - 1);
    std::ranges::fill(margins, 0.0F);
    size_t kept = 0;
    for (size_t column = 0; column < lister_.columns(); ++column) {
      const uint32_t* const ids = &ids_[column * margins.size()];
      const uint32_t first = first_ids_[column];
      const GridView distinct{values + first * width + 1, first_ids_[column + 1] - first, width - 1,
                              width};
      const size_t count =
          SlicePresent(distinct, &present_[first], embedded_.at(kept), embedded_.slice_step());
      shared_.AddColumn(count, present_.data(), ids);
      kept += count;
      for (size_t row = 0; row < margins.size(); ++row) margins[row] += values[ids[row] * width];
    }
    if (pieces > 0) AddVectorPieces(margins.size(), kept);
    network_->first_layer->Apply(shared_, embedded_, outputs_[0]);
    size_t latest = 0;
    for (const RectifiedLayer& layer : network_->later_layers) {
      layer.Apply(margins.size(), outputs_[latest], active_, outputs_[1 - latest]);
      latest = 1 - latest;
    }
    for (size_t row = 0; row < margins.size(); ++row) margins[row] += *outputs_[latest].at(row);
    for (int output = 0; output < job_.input().outputs_size(); ++output) {
      const float gain = GainOf(job_.input().outputs(output));
      float* const own = margins.data() + output * step;
      for (size_t row = 0; row < margins.size(); ++row) {
        own[row] = gain * (output == 0 ? own[row] : *outputs_[latest].at(row, output));
      }
    }
  }

  void ScoreCrossed(std::span<float> margins, size_t step) {
    for (size_t first = 0; first < margins.size(); first += NetworkPass::kMostRows) {
      const size_t count = std::min(NetworkPass::kMostRows, margins.size() - first);
      GatherEmbeddings({.rows = count,
                        .columns = lister_.columns(),
                        .ids = &ids_[first],
                        .column_step = margins.size(),
                        .width = embeddings_.width() - 1,
                        .values = values_.data()},
                       pass_->inputs(), &margins[first]);
      for (size_t row = 0; row < count; ++row) {
        std::copy_n(&vectors_[(first + row) * vector_step()], network_->vectors.width(),
                    pass_->inputs().row(row) + lister_.columns() * (embeddings_.width() - 1));
      }
      pass_->Forward(margins.subspan(first, count));
      FinishOutputs(job_.input(), *pass_, count, &margins[first], step);
    }
  }

  static constexpr size_t kSlots = 8192;

  const pb::JobSpec& job_;
  const ServedMatrix& embeddings_;
  FeatureLister lister_;
  std::shared_ptr<const ServedNetwork> network_;
  std::optional<NetworkPass> pass_;
  SharedInputs shared_;
  ActiveInputs active_;
  SlicedVectors embedded_;
  std::array<SlicedVectors, 2> outputs_;  // The layers take turns.
  std::array<uint8_t, kSlots> first_rows_{};
  std::vector<Feature> items_;  // These two are for all rows of a call.
  std::vector<ItemUse> uses_;

  // The rest is for the rows of the last LookUp.
  CommonLists lists_;
  std::vector<uint32_t> first_ids_;  // Of each column, and then of the items.
  PlainVector<uint32_t> ids_;        // At column * rows + row.
  PlainVector<Key> keys_;            // These three by id.
  std::vector<uint8_t> present_;
  PlainVector<float> values_;
  std::vector<float> vectors_;  // The rows' inputs, a vector_step() apart. The rest is zeros.
};

}  // namespace

const FormulaKind kDeepFormula{
    ScoreType::kLogOdds, IsDeepModel,
    [](const pb::JobSpec& job, std::span<const ServedMatrix> matrices) -> std::unique_ptr<Formula> {
      return std::make_unique<DeepFormula>(job, matrices[kEmbeddingMatrix],
                                           std::make_shared<ServedNetwork>(job, matrices));
    }};

}  // namespace nightjar
