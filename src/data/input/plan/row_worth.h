// How much a weighted row tells about its label's mean.
//
// A row's *worth* is the number of unweighted rows that would tell as much. It is 1 if all rows
// weigh the same, however much that is. It is far above 1 in a thinned night, which has kept all
// its clicks and few other rows, and below 1 where a few rows hold much of the weight. The gate
// judges chance by a night's rows times their worth.
#pragma once

#include <span>

namespace nightjar {

// The mean over a sample of rows. Without weights it is 1.
double WorthOfRows(std::span<const float> labels, std::span<const float> weights);

}  // namespace nightjar
