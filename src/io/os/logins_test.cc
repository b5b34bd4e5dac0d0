#include "io/os/logins.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

TEST(LoginsTest, APasswordWithSeparatorsIsHiddenAndMayBeRotated) {
  for (const std::string password : {"a&b", "a;b", "a,b", "a|b", "a',b", "a\"]b", "1a&b"}) {
    const std::string url = "postgres://ads:" + password + "@db/clicks";
    EXPECT_EQ(HideLogins(url), "postgres://db/clicks");
    EXPECT_EQ(WithoutCredentials(url), "postgres://db/clicks");
  }
  EXPECT_EQ(HideLogins(R"({"db": "redis://:a',b@db"})"), R"({"db": "redis://db"})");
  EXPECT_EQ(HideLogins(R"({"db": "redis://:a\",b@db"})"), R"({"db": "redis://db"})");
}

TEST(LoginsTest, ATokenWithASlashIsHiddenButAVersionIsNot) {
  EXPECT_EQ(HideLogins("https://a+B/c/d==@hub.org/x@v1"), "https://hub.org/x@v1");
  EXPECT_EQ(HideLogins("--hub=http://a1/c@hub:8080"), "--hub=http://hub:8080");
  EXPECT_EQ(HideLogins("https://A/b%3D:x@10.0.0.1/c"), "https://10.0.0.1/c");
  for (const char* url :
       {"https://hub/large@v1/path", "http://hub/T5@v1.2", "http://hub/T5@sha256:abc",
        "http://hub/T5@v1 lr=0.1", "https://hub.org/large@v1.2/path",
        "http://hub/large,by=ads@example.com", "s3://logs/ads@example.com"}) {
    EXPECT_EQ(HideLogins(url), url);
  }
}

TEST(LoginsTest, OnlyAQuoteThatIsStillOpenEndsAUrl) {
  EXPECT_EQ(HideLogins("redis://:a',b@x,redis://:a',b@y"), "redis://x,redis://y");
  EXPECT_EQ(HideLogins("echo 'hi'; load redis://:a',b@x"), "echo 'hi'; load redis://x");
  EXPECT_EQ(HideLogins(R"(["it's", "redis://:a',b@x"])"), R"(["it's", "redis://x"])");
}

TEST(LoginsTest, NoApostropheHidesTheEndOfAQuotedUrl) {
  for (const std::string start : {"teams' '", "Q4's '", "the '90s '", "{u'db': u'", "it's '"}) {
    const std::string param = start + "redis://:pw@db', 'ads@mail'";
    EXPECT_EQ(HideLogins(param), start + "redis://db', 'ads@mail'");
    EXPECT_EQ(WithoutCredentials(param), HideLogins(param));
  }
}

TEST(LoginsTest, EscapedSlashesHideNoPassword) {
  const std::string param = R"({"db":"postgres:\/\/ads:a\/b@db:5432\/clicks","by":"ads@mail"})";
  const std::string hidden = R"({"db":"postgres:\/\/db:5432\/clicks","by":"ads@mail"})";
  EXPECT_EQ(HideLogins(param), hidden);
  EXPECT_EQ(WithoutCredentials(param), hidden);
  ImportLogins("secret", ExportLogins("secret", {{"escaped", param}}));
  EXPECT_EQ(WholeParam("escaped", hidden), param);
}

TEST(LoginsTest, TheTextBeforeAMailAddressIsNoPassword) {
  for (const char* text :
       {R"({"to":"http://tracker","rate":2,"by":"ads@mail"})",
        "{'to': 'http://tracker:$PORT', 'rate': 2, 'by': 'ads@mail'}", "http://tracker,2,ads@mail",
        "http://tracker:80;rate:2;ads@mail", "http://tracker:$PORT,rate=2,ads@mail",
        "http://tracker:$PORT 2 ads@mail", "http://tracker:$PORT/runs|2|ads@mail"}) {
    EXPECT_EQ(WithoutCredentials(text), text);
  }
}

}  // namespace
}  // namespace nightjar
