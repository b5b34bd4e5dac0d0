#include "cluster/status/output_status.h"

#include "job/carried.h"
#include "job/label_totals.h"
#include "job/outputs.h"

namespace nightjar {

std::vector<OutputStatus> OutputsIn(const pb::JobStatus& status) {
  const pb::LabelTotals totals = LabelsIn(status.counters());
  std::vector<OutputStatus> outputs;
  for (int place = 0; place < status.outputs_size(); ++place) {
    const auto output = Carried<pb::Output>(status.outputs(place));
    OutputStatus& shown = outputs.emplace_back(OutputStatus{output.label()});
    if (place >= totals.outputs_size() || totals.outputs(place).weight() <= 0) continue;
    const pb::OutputTotals& own = totals.outputs(place);
    shown.rows = static_cast<uint64_t>(own.rows());
    shown.mean = AmountAt(output, own.rates() / own.weight());
    shown.loss = own.loss() / own.weight();
  }
  return outputs;
}

}  // namespace nightjar
