// Signs values with the cluster's secret, since anyone who can reach etcd can write to it. Values
// that may have a token or quote the input are encrypted too.
//
// A signature also covers the key and the value's place in that key's history. So a signed value
// cannot be copied to another key or put back later, while a restored backup of etcd stays valid.
#pragma once

#include "cluster/store/store.h"

namespace nightjar {

// Entries are returned whoever wrote them, with `signer` set. `inner` must fill in `history`.
std::unique_ptr<Store> SignedStore(std::unique_ptr<Store> inner, std::string secret);

}  // namespace nightjar
