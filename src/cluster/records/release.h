// Tells one release's agents and commands from another's.
//
// A process passes over the fields of a job that its release does not know, and would then train
// something other than what was asked. So agents work only with those of their own release, and no
// release reads the records of a later one.
#pragma once

#include <cstdint>

namespace nightjar {

// The version of the records that this program writes to the store. Every release raises it.
// Version 1 had no signatures, and the master's whole state in every record. Releases 0.2.0 to
// 0.5.0 all wrote version 2.
uint32_t RecordVersion();

}  // namespace nightjar
