// How a job ends whose rows turn out, after training, to be in the model already.
#pragma once

namespace nightjar {

// The message of its publication's result, and then the explanation of its success. Unlike the
// verdict in --out, that stays for every command that follows the job.
inline constexpr char kAlreadyHeld[] = "the model already holds these rows, so it is unchanged";

}  // namespace nightjar
