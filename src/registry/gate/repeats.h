// Finds rows that are used twice: in two nights, in two files of one, or as held-out rows too.
// Before training only files can be compared. After it, the rows themselves are.
#pragma once

#include "cluster/records/records.pb.h"
#include "data/input/plan/planner.h"
#include "job/publication.pb.h"
#include "registry/gate/findings.h"
#include "registry/model_io/input_history.h"

namespace nightjar {

// Says which held-out file is a training file too, if one is.
std::optional<std::string> FindHeldOutFile(const InputSurvey& train, const InputSurvey& eval);

// Reads the first rows of the input by its --id, so that a wrong choice of columns is refused
// before training.
absl::Status CheckFirstIds(const InputSurvey& train, Findings& findings);

// The held-out input without the files that a model of this history was trained on.
InputSurvey HeldOutNewTo(const pb::InputHistory& history, const InputSurvey& eval);

inline constexpr char kPreviousSawHeldOut[] =
    "the previous model was trained on the held-out rows, so the new one cannot be compared with "
    "it";

// Decides whether a trained job may go on to the gate's other checks. If so, it completes the job's
// history, notes its checksum in `job`, and adds any accepted objection to input.gate. It drops a
// comparison that would favour the previous model. If not, it leaves its verdict for TakeVerdict.
// Blocks on storage. Any master of the job may call it, any number of times.
absl::StatusOr<std::optional<pb::RepeatVerdict>> JudgeRepeats(pb::JobSpec& job,
                                                              pb::InputPlan& input,
                                                              pb::Publication& publication);

// For a job that has ended. If a verdict kept it from making a version, removes its files.
// Nothing if the verdict is damaged: the job's outcome then says the same, in less detail.
std::optional<pb::RepeatVerdict> TakeVerdict(const pb::JobSpec& job);

// An InvalidArgument that explains a verdict other than `held`.
absl::Status RefusedRepeats(const pb::RepeatVerdict& verdict);

}  // namespace nightjar
