#include "cluster/store/etcd_transfer.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

TEST(EtcdReply, JsonOfAnotherShapeIsAnOutage) {
  for (const char* text :
       {R"({"code": "BadGateway"})", R"({"code": null, "message": {"en": "down"}})",
        R"({"error": {"grpc_code": [], "message": 5}})", R"({"header": "down"})",
        R"({"header": {"revision": 7}})", R"({"header": {}, "kvs": [null]})",
        R"({"header": {}, "responses": {}})", R"({"header": {}, "succeeded": "no"})",
        R"({"header": {}, "token": false})", R"({"header": {}, "leases": [{"ID": 1}]})", "[]",
        ""}) {
    for (const long http_code : {200, 503}) {
      EXPECT_TRUE(absl::IsUnavailable(ParseEtcdReply(text, http_code).status())) << text;
    }
  }
  EXPECT_TRUE(ParseEtcdReply(R"({"header": {"revision": "7"}, "succeeded": true})", 200).ok());
}

TEST(EtcdReply, AProxysNumberIsNotEtcdsCode) {
  const std::string text = R"({"code": 3, "message": "no"})";
  EXPECT_TRUE(absl::IsInvalidArgument(ParseEtcdReply(text, 400).status()));
  EXPECT_TRUE(absl::IsUnavailable(ParseEtcdReply(text, 502).status()));
}

}  // namespace
}  // namespace nightjar
