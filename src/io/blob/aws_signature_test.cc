#include "io/blob/aws_signature.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

// Two known answers, with AWS's example key. In tests/cluster/test_storage.py, a real server checks
// every kind of request.
std::string AuthorizationOf(const std::string& path, std::vector<std::string> headers) {
  HttpRequest request{.url = "https://examplebucket.s3.amazonaws.com:443" + path,
                      .headers = std::move(headers),
                      .aws_region = "us-east-1",
                      .aws_keys = {"EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}};
  constexpr char kHashOfNothing[] =
      "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
  const std::chrono::sys_days day = std::chrono::May / 24 / 2013;
  EXPECT_EQ(SignForS3(request, kHashOfNothing, day), absl::OkStatus());
  return request.headers.back();
}

TEST(AwsSignature, CoversThePathAndTheHeaders) {
  EXPECT_EQ(AuthorizationOf("/test.txt", {"Range: bytes=0-9"}),
            "Authorization: AWS4-HMAC-SHA256 Credential=EXAMPLE/20130524/us-east-1/s3/aws4_request,"
            " SignedHeaders=host;range;x-amz-content-sha256;x-amz-date,"
            " Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41");
}

TEST(AwsSignature, CoversTheQuery) {
  EXPECT_THAT(
      AuthorizationOf("/?max-keys=2&prefix=J", {}),
      testing::EndsWith("34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"));
}

}  // namespace
}  // namespace nightjar
