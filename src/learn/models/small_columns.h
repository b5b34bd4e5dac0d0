// Looks up the values of columns with so few codes that those fit in two vector registers.
#pragma once

#include "learn/models/code_passes.h"

namespace nightjar {

size_t MostCodesInSmallColumn();  // It depends on the processor.

// Adds to each row the values of its codes.
void GatherSmallColumns(std::span<const CodedColumn> columns, const float* by_code,
                        std::span<float> by_row);

}  // namespace nightjar
