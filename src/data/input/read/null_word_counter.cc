#include "data/input/read/null_word_counter.h"

#include <absl/container/flat_hash_map.h>

#include "data/input/encode/column_encoder.h"

namespace nightjar {
namespace {

using WordFeatures = std::array<Feature, kNullWords.size()>;

// What training makes of each word that scorers would read as empty. 0 for the other words.
WordFeatures TrainedFeaturesOfNullWords(const pb::InputSpec& spec, int column) {
  const pb::ColumnEncoding& encoding = spec.encodings(column);
  const uint32_t unseen = UnseenNullWords(encoding);
  WordFeatures features{};
  if (unseen == 0) return features;
  const ColumnEncoder encoder(spec.columns(column), encoding);
  const bool is_list = encoding.type() == pb::ColumnEncoding::LIST;
  for (size_t i = 0; i < kNullWords.size(); ++i) {
    if ((unseen & BitOfNullWord(kNullWords[i])) == 0) continue;
    const auto feature =
        is_list ? encoder.EncodeItem(kNullWords[i]) : encoder.Encode(kNullWords[i]);
    if (feature != EmptyFeatureOf(spec, column)) features[i] = feature.value_or(0);
  }
  return features;
}

}  // namespace

NullWordCounter::NullWordCounter(const pb::InputSpec& spec) {
  for (int column = 0; column < spec.encodings_size(); ++column) {
    const WordFeatures words = TrainedFeaturesOfNullWords(spec, column);
    if (words == WordFeatures()) continue;
    if (spec.encodings(column).type() != pb::ColumnEncoding::LIST) {
      categories_.push_back({column, EmptyFeatureOf(spec, column), words, FewFeatures(words)});
      continue;
    }
    for (const Feature item : words) {
      if (item == 0) continue;
      items_.insert(item);
      may_be_item_.set(item % kFilterBits);
    }
  }
}

void NullWordCounter::Count(const Rows& rows, size_t first, Tallies& tallies) const {
  if (categories_.empty() && items_.empty()) return;
  tallies.Add({kNullWordRows, kAllCountedRows, rows.size() - first});
  for (const Category& category : categories_) {
    const auto features = std::span(rows.columns[category.column]).subspan(first);
    if (!category.searched.HasAnyOf(features)) continue;
    const auto count = [&](Feature feature) {
      return static_cast<uint64_t>(std::ranges::count(features, feature));
    };
    tallies.Add({.file = kNullWordRows,
                 .hash = category.empty,
                 .count = count(category.empty),
                 .sum = features.size()});
    for (const Feature word : category.words) {
      if (word != 0 && count(word) > 0) tallies.Add({kNullWordRows, word, count(word)});
    }
  }
  if (items_.empty()) return;
  for (const Feature item :
       std::span(rows.features).subspan(first == 0 ? 0 : rows.row_ends[first - 1])) {
    if (may_be_item_[item % kFilterBits] && items_.contains(item)) {
      tallies.Add({kNullWordRows, item, 1});
    }
  }
}

void NoteCountedNullWords(const Tallies& tallies, pb::InputSpec& spec) {
  constexpr double kGapsOfASlip = 10'000;
  absl::flat_hash_map<Feature, Tally> counts;
  for (const Tally& tally : tallies.Sorted()) {
    if (tally.file == kNullWordRows) counts[tally.hash] = tally;
  }
  for (int column = 0; column < spec.encodings_size(); ++column) {
    pb::ColumnEncoding& encoding = *spec.mutable_encodings(column);
    const WordFeatures words = TrainedFeaturesOfNullWords(spec, column);
    // A list has no such tally. All its rows count, since a request may pad any with such a word.
    const Tally empty = counts[EmptyFeatureOf(spec, column)];
    const double share_of_gaps =
        empty.sum == 0 ? 1 : static_cast<double>(empty.count) / static_cast<double>(empty.sum);
    const double gaps = share_of_gaps * static_cast<double>(counts[kAllCountedRows].count);
    for (size_t i = 0; i < words.size(); ++i) {
      const auto count = static_cast<double>(counts[words[i]].count);
      if (count == 0 || gaps > kGapsOfASlip * count) continue;
      encoding.set_seen_null_words(encoding.seen_null_words() | BitOfNullWord(kNullWords[i]));
    }
  }
}

}  // namespace nightjar
