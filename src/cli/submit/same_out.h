// Jobs are told apart by the text of --out, which a link lets a user spell in several ways.
#pragma once

#include "cli/submit/option_table.h"
#include "cluster/store/job_store.h"

namespace nightjar {

// The store's current job. An unfinished job for the request's folder has the request's spelling in
// it. The request keeps its own, since the other job's link may be gone before a new job starts.
absl::StatusOr<Stored<pb::CurrentJob>> ReadCurrentAsSpeltBy(const JobRequest& request,
                                                            const JobStore& store);

// The options in `stored`. If the job may go on, they spell its folders as the request does.
std::map<std::string, std::string> OptionsAsSpeltBy(const JobRequest& request,
                                                    const pb::CurrentJob& job,
                                                    const pb::JobRecord& stored,
                                                    const JobStore& store);

}  // namespace nightjar
