// Moves embeddings from a step's distinct rows into a module's tensor, and their gradients back.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace nightjar {

struct EmbeddingLookup {
  uint32_t table = 0;
  size_t width = 0;
  size_t slot_count = 0;  // The vectors in the tensor.
  size_t first_row = 0;   // Of the batch. Each row from there on has `slots_of_row` vectors.
  size_t slots_of_row = 1;
  std::vector<uint32_t> ids;  // Of each use: its place among the step's distinct rows.
  // Of each use: the vector that it is added to. Empty if use i is all of vector i.
  std::vector<uint32_t> slots;
};

void GatherRows(const EmbeddingLookup& lookup, const float* rows, float* tensor);
void AddToRows(const EmbeddingLookup& lookup, const float* tensor, float* rows);

}  // namespace nightjar
