// A *delivery* is the files that a writer makes for one span of time, such as the parts of an
// hour. --only-new judges each delivery by itself. Its files are judged together, since a part may
// hold only one region's rows, or only the clicks.
#pragma once

#include "io/blob/blob.h"

namespace nightjar {

using Delivery = std::vector<BlobInfo>;

// Goes by the files' names, and keeps their order. `trained` has the URLs of files that the model
// has had. They show which numbers count the parts of a delivery, and which count deliveries.
std::vector<Delivery> DivideIntoDeliveries(std::span<const BlobInfo> files,
                                           std::span<const std::string> trained);

}  // namespace nightjar
